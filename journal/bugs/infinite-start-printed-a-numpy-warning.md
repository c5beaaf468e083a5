# An infinite start printed a NumPy warning

**Found by** an independent test of the [exact download bounds](download-bound-started-on-a-grid.md).

**Symptom.** With carriers, losses and a download in parts, `run` and `verify` printed a `RuntimeWarning`. The verdict was right.

**Cause.** A part without a transfer has an infinite start, which was divided into bins of losses.

**Fix.** A start is limited to the end of its pass, where no transfer fits either.

**Test.** `test_lossy_download_in_parts_gives_no_numpy_warning`.
