# Any cold start excused the missing payloads of any version

**Symptom.** With a robust aggregation, a version whose file under `audit/` had no payloads gave an omission instead of a violation, if the job had a cold start at any time.

**Cause.** The replicas drop a version's payloads once it is published. A job that is interrupted before it saves that version gets it back from the disks without them. `verify` checked only that a cold start existed.

**Fix.** The version must be the latest at a cold start, and `history/reader.log` must have no earlier row of it.

**Test.** `test_cold_start_explains_only_the_payloads_of_the_version_that_it_saves` in `tests/plugins/test_corrupt_relays.py`.
