# A model's background thread is absent from the workers

## Found by

Testing of ordinary PyTorch idioms in plug-ins and models.

## Symptom

A job whose `forward` calls a global `SummaryWriter` hangs after version 1, also in release 8374605. With the writer in an attribute, the model is now refused as stateful.

## Cause

Workers inherit the model by a fork, without the thread that empties the bounded queue of the writer.

## Fix

Open, not attempted: each worker would have to import and build the model itself. A writer that `forward` opens and closes works.

## Test

`tests/plugins/test_object_lifetimes.py`: `test_no_layer_is_called_without_its_thread`, an expected failure.
