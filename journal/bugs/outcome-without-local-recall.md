# A job with local tensors printed only the shared version's recall

**Symptom.** In the guide's sweep over `model.local`, the command's lines gave a macro recall of 0.121 for the local classifiers and 0.539 for the shared one. On the relays' own species, they have 0.671 and 0.539.

**Cause.** The line is built from `summary.json`, which did not say that the job has local tensors. The version keeps their initial values, so its recall says little.

**Fix.** The summary has `has_local_tensors`, and the line then starts with the recall of the relays' own models.

**Test.** `test_outcome_has_the_local_recall_only_with_local_tensors` in `tests/experiment/test_results.py`.
