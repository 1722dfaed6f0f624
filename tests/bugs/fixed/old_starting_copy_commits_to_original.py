"""As starting_copy_commits_to_original, for a copy that 0.4.0 marked."""

from old_copy_support import run_with_old_files

run_with_old_files("starting_copy_commits_to_original")
