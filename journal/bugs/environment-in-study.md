# Every factory was refused if the command's environment was in the study

**Found by** an independent test of installations.

**Symptom.** `study/.venv/bin/orbitsplit run` exited with 2, and said that the factory reads `.venv`.

**Cause.** A console script's directory is on `sys.path`. The task searched the parents of its copy for installed packages, and so opened an omitted entry itself.

**Fix.** An import directory below an omitted entry is replaced by an absent one, as one that is omitted already was.

**Cost.** One `lstat` for each parent of an import directory.

**Test.** `test_environment_of_the_command_may_be_in_the_study` in `tests/user_code/test_software_paths.py`.
