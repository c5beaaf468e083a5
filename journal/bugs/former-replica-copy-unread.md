# P3 counted a copy that `recover` did not read

Found by an independent test of the verdict.

## Symptom

Slow links delayed a repair by 8,000 s and P3 passed, but after two more losses `recover` lacked version 0.

## Cause

The check of repairs counted the version in a former replica's record. `recover` read only the archives and the highest record.

## Fix

Such a copy is real, so `recover`, a repair's sources and the final count of copies now all use it.

## Test

`tests/verify/test_recovered_chain.py::test_former_replicas_record_is_a_copy`
