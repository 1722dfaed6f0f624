"""As copy_redirects_embedded_compute, for a copy that 0.4.0 marked."""

from old_copy_support import run_with_old_files

run_with_old_files("copy_redirects_embedded_compute")
