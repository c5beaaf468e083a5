# A sweep's intervals compared untrained layers

With `model.local`, the report's first sentence ranked the settings by the relays' own models. "Results by setting" and "Can the settings be told apart?" still used the shared version's macro recall,
in which the local layers are untrained. So the table with the confidence intervals could call the best setting significantly worse, and only a notice explained that.

All three now take their column from `select_recall_column`. `evaluate` without `--relay` scored the same untrained layers silently, and now warns.
The tests are in `plugins/test_local_tensors.py`.
