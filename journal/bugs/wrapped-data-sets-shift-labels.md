# The classes within `random_split` or `ConcatDataset` were not compared

Found by an independent test of data factories.

**Symptom.** A training set without one species numbered its classes otherwise than the test set. After `random_split` the job was accepted, and its recall was 0.

**Cause.** Only the outermost data set was asked for `classes`.

**Fix.** The search enters `Subset`, `ConcatDataset` and the user's wrappers. A wrapper of equal length counts if 32 labels equal its source's. One of another length may renumber labels, so it counts unless the factory gives `class_names`, and never supplies the names.
A stored job keeps its reading.

**Test.** `tests/data/test_dataset_classes.py`.
