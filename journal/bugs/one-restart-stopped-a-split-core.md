# One restart stopped a split core

**Found by** an independent test of faults in split constellations.

**Symptom.** One satellite restarted for 20 s with its disk intact. Nothing committed for the remaining 52 h, and 14 contributions got no outcome.

**Cause.** The five replicas met only in threes, and each three had that satellite. A restarted replica has no vote until a quorum readmits it, and no quorum existed without it.

**Fix.** It [readmits itself](../self-readmission.md) over successive meetings.

**Test.** `tests/protocol/test_readmission.py`.
