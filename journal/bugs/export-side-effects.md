# `export` failed on layers with side effects

## Found by

The independent test of the clients.

## Symptom

A back half that began with `SiLU(inplace=True)` was refused. A cached constant gave a traceback, and `self.weight.data = ...` a segmentation fault.

## Cause

The comparison gave ONNX Runtime the input that the model had modified. One instance was traced and then run, although a trace leaves fake tensors in caches.
PyTorch's exporter cannot follow `.data`, and crashes inside the trace.

## Fix

Each pass gets a copy of its input. Each trace has its own instance, which first runs once to fill its caches. If that pass uses `.data`, the trace sees `detach` and `copy_` instead.
Separate instances alone did not prevent the crash, nor did replacing only the assignment.

Cost: the factory is called three more times.

## Test

`tests/inference/test_export_side_effects.py`.
