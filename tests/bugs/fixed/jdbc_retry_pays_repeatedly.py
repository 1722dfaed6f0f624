"""After a failover, JDBC's retry of a payment commits once, and reports it (SQ1, SQ10).

The driver's `rollback()` is `ROLLBACK` and `BEGIN`. If the first fails, the connection stays in autocommit
mode. `--control` does not restart the primary.
"""

import functools

import driver_support
import sqlite_support

create_command = functools.partial(driver_support.create_java_command, "Payments.java")
sqlite_support.run_main(lambda: driver_support.check_payment_program(create_command))
