# Admission at the compute
