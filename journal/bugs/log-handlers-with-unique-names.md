# A plug-in's log handlers with unique file names accumulated

Found by a test of ordinary idioms in plug-ins.

**Symptom.** A handler whose file name had a time or a UUID was added again for each round's object, until the job ran out of file descriptors.

**Cause.** Only a handler with the same file name counted as a duplicate.

**Fix.** One with the class and level of a handler from an earlier call of the same factory is a duplicate too, and is closed. Its empty file remains. One that a method has added is removed when the next object is created, if an earlier one has its class, level and file. A method that adds another file each time still accumulates them.

**Test.** `test_log_handlers_with_unique_file_names_do_not_accumulate` and `test_log_handlers_of_a_method_do_not_accumulate` in `tests/plugins/test_object_lifetimes.py`.
