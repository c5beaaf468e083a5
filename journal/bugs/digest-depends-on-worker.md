# A digest depended on its worker, without a notice

**Symptom.** A sweep on AVX-512 and AVX2 workers gave other digests when they swapped jobs. A failover overwrote `machine.json`.

**Cause.** Machines were compared only within one job, and only once it had a `run.json`. A job that started again had none.

**Fix.** [A sweep records its platform](../instruction-sets.md). `machine.json` only gains machines, and outlasts a restart after a lost one.

**Test.** `tests/cluster/test_mixed_instruction_sets.py`, `tests/experiment/test_instruction_sets.py`.
