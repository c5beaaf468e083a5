# `verify` overflowed a narrowed column

**Found by** a campaign of seeded trials (4577000007 and 4577000607), and then by reading the other users of narrowed columns.

**Symptom.** A job with `model.local` and at least 128 versions ended with `OverflowError` instead of a verdict. With exactly 128 steps in a round, the sensors' reported bytes lacked their returned layers.

**Cause.** Integer columns are stored in the smallest type that holds them. Version 128 has bases up to 127, so it did not fit their `int8`, and step 127 plus one wrapped around.

**Fix.** A manifest's columns are `int64`. The steps are compared without arithmetic on the column. No other user of such a column adds to it.

**Cost.** Computed: 3.5 MB for a week's manifests of 200 relays.

**Tests.** `test_version_above_127_with_bases_below_it_is_verified` and `test_report_counts_the_layers_after_128_steps`.
