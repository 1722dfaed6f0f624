"""Keeps Django's tests away from the cluster."""

import sys

from django.core.exceptions import ImproperlyConfigured
from django.db.backends.sqlite3 import creation

# Django's test runner replaces `NAME` with such a URI.
TEST_NAME_PREFIX = "file:memorydb_"


class DatabaseCreation(creation.DatabaseCreation):
    def _get_test_db_name(self) -> str:
        name = self.connection.settings_dict["TEST"]["NAME"]
        if name not in (None, ":memory:"):
            raise ImproperlyConfigured(
                f"remove the TEST NAME={name!r}: a cluster holds one database, so tests run in memory"
            )
        return f"{TEST_NAME_PREFIX}{self.connection.alias}?mode=memory&cache=shared"


def is_running_tests() -> bool:
    """Returns whether Django's test runner has set up its environment, which has no public flag."""
    if "django.test.runner" not in sys.modules:
        return False
    state = getattr(sys.modules.get("django.test.utils"), "_TestState", None)
    return hasattr(state, "saved_data")
