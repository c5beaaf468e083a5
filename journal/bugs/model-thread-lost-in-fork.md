# A model's background thread is absent from the workers

## Found by

Testing of ordinary PyTorch idioms in plug-ins and models.

## Symptom

A job whose `forward` calls a global `SummaryWriter` hangs after version 1, also in release 8374605. With the writer in an attribute, the model is now refused as stateful.

## Cause

Workers inherit the model by a fork, without the thread that empties the bounded queue of the writer.

## Fix

Each worker could import and build the model itself, but that repeats the start of every job. Instead, a forked process starts each thread that the model's code refers to again, at its first pass.
It also resets their conditions, since a lost thread can hold one or be first in its queue. Other threads of the process, such as a Dask worker's, are not reachable from the model and stay absent.

With that alone, a real `SummaryWriter` was refused in 1 of 3 jobs, because the start-up check saw its queue half emptied. Queues and a library's thread are now no state of a layer that also refers to a thread. 12 of 12 jobs then finished.
A thread that the model does not refer to, or that native code has started, is still absent.

## Test

`tests/plugins/test_object_lifetimes.py`: `test_no_layer_is_called_without_its_thread` and `test_layer_gets_an_answer_from_its_thread`.
