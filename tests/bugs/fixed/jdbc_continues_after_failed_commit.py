"""If JDBC repeats a payment after a failed `commit()` with no `rollback()`, each statement commits alone (SQ1).

The failed COMMIT has ended the transaction, and the driver still assumes one. `--control` does not restart the primary.
"""

import functools
import os

import driver_support
import sqlite_support

create_command = functools.partial(driver_support.create_java_command, "Payments.java")
environment = os.environ | {"SKIPS_ROLLBACK": "1"}
sqlite_support.run_main(lambda: driver_support.check_payment_program(create_command, environment))
