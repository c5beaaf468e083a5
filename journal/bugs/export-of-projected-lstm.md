# `export` refused an LSTM with `proj_size`

Found by a test of PyTorch's layers in `export`.

**Symptom.** ONNX Runtime rejected the file, because the cell state had another width than the hidden state.

**Cause.** ONNX's LSTM has no projection, and PyTorch's exporter uses that operator regardless.

**Fix.** Such a layer is exported through PyTorch's decomposition, so the file grows with the number of time steps. TorchScript and `FakeQuantize` are still refused: the exporter captures neither.

**Test.** `test_lstm_with_projections_is_exported` in `tests/inference/test_export_operators.py`.
