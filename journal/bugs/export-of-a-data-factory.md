# `export` traced a run of `data.factory` on the built-in clips

A run whose clips came from a PyTorch data set was exported with a sample of the synthetic calls, which are 1 x 32 x 32.
A model with a linear layer after `flatten` ended with a traceback. One with global pooling was exported with exit 0, for inputs of the wrong shape.
With clips of that shape, the files were compared with PyTorch on values of another scale.

`export` took an absent `data.path` for the synthetic calls, and only `evaluate` knew of the factory. Both now read a split through `read_run_split`.
The same test for "no path" was in the fine-tuning of a run of format 1 or 2, and now excludes a factory too.

The test is `test_export_takes_the_clips_of_the_data_set_even_if_its_files_are_gone`.
