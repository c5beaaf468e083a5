# `checker/` reported false violations with `training.update_bits = 8`

**Symptom.** No saved payload matched its digest.

**Cause.** The checker encoded each payload as int32 words. `payloads/` held only the decoded changes, from which the steps cannot be recovered: with a step of 10, a peak of 1,144 becomes 1,140, whose step would be 9.

**Fix.** `payloads/` also has the encoded bytes, as with a user's codec. The checker decodes them by the documented format, and compares the result with the saved changes.

**Test.** `tests/checker/test_int8_updates.py`.
