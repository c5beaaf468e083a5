"""Uses a trained version: evaluation, detections in recordings, and ONNX export."""
