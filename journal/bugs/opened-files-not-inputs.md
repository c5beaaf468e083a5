# Files that a factory opens or imports indirectly were no inputs

## Found by

The independent tests of the cluster and of the operator's tools, and the code review.

## Symptom

A sweep copied one variant's result to another whose equal `model.py` read other settings. A worker read its own stale file. A new optional module mixed two versions of the code
in a sweep, and a factory in a package did not reach the workers.

## Cause

Inputs came only from the scenario and from `import` statements, a new module never counted, and only top-level modules were sent.

## Fix

A `trace` task builds one world for each distinct set of factories under an audit hook, before jobs are compared or sent. A job logs what it opens later. Workers get the
files in a mirror of the launcher's paths. Files that the code writes are excluded, because logs and caches would refuse every resume.

Recording only in the job was rejected: the files must be known before they travel, and only a new trace shows an optional file that has appeared. Two wrong assumptions were
corrected: that a relative path is relative to the launcher's directory (`os.chdir`), and that the seed chooses no file. Three more cases followed. `torch.save` writes
without an audit event, so a file that is modified while the code runs counts as written. An unrecorded file that is newer than the command stops the job, because earlier rounds
ran without it. The mirror recreates symbolic links, so that `Path(__file__).resolve()` leads to the same files.

The cost is one more build of the world before a job with factories. For 20 versions of the tests' tiny scenario, in three alternating runs on a loaded machine, CPU time rose from
6.7-7.4 s to 8.3-8.7 s with `examples/model.py`, and from 3.4-3.9 s to 4.0-4.2 s with `examples/strategy.py`. Those figures include other changes since the release.

native-reads.md and late-files-on-workers.md cover the reads that this fix left out.

## Test

`tests/experiment/test_opened_files.py` and `tests/cluster/test_sent_inputs.py`.
