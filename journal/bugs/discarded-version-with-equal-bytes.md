# An old disk kept a discarded version with its replacement's weights

**Found by** an independent test of extensions, with real kills and old disks.

**Symptom.** Two satellites restarted with directories from before an extension. The job finished with two copies of one version, and violated P3.

**Cause.** The extension had merged the drain's contributions again, so the new version had the same digest and another time. The chain counts evidence by digest, so the old disks' records broke the tie. The holder then reported the discarded entry as its copy.

**Fix.** Between entries with one digest, the saved manifest decides, if an archive has its entry too. So a damaged manifest still deletes nothing. `recover` has no such rule: from disks that no job has booted since, it can give that version the discarded time.

**Test.** `test_discarded_version_with_the_same_weights_is_deleted` in `tests/experiment/test_outdated_disks.py`.
