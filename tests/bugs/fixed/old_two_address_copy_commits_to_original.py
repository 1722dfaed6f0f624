"""As two_address_copy_commits_to_original, for a copy that 0.4.0 marked."""

from old_copy_support import run_with_old_files

run_with_old_files("two_address_copy_commits_to_original")
