"""Rewrites the parts of an exported graph that ONNX Runtime would refuse."""

import onnx_ir
from onnx_ir.passes import common

# ONNX Runtime has no float64 kernel for these.
_FLOAT32_OPERATORS = {
    "Acos", "Acosh", "Asin", "Asinh", "Atan", "Atanh", "AveragePool", "Celu", "Col2Im", "Conv",
    "ConvTranspose", "Cosh", "Det", "Elu", "Erf", "GlobalAveragePool", "GlobalMaxPool",
    "GridSample", "GRU", "HardSigmoid", "HardSwish", "InstanceNormalization", "LeakyRelu", "LSTM",
    "Mish", "PRelu", "Resize", "RNN", "Selu", "Sinh", "Softplus", "Softsign", "Tan",
}  # fmt: skip
_DOUBLE, _FLOAT = onnx_ir.DataType.DOUBLE, onnx_ir.DataType.FLOAT


def narrow_operators(model: onnx_ir.Model) -> None:
    """Compute `_FLOAT32_OPERATORS` in float32. All other operators keep float64."""
    if not any(value.dtype == _DOUBLE for node in model.graph for value in node.outputs):
        return
    common.ShapeInferencePass(check_type=False, strict_mode=False)(model)  # for the inner types
    for node in list(model.graph):
        inputs = {
            i: value for i, value in enumerate(node.inputs) if value and value.dtype == _DOUBLE
        }
        if node.op_type not in _FLOAT32_OPERATORS or not inputs:
            continue
        for index, value in inputs.items():
            node.prepend(cast := _create_cast(value, _FLOAT, f"{node.name}_input_{index}"))
            node.replace_input_with(index, cast.outputs[0])
        for index, value in enumerate(node.outputs):
            uses, value.dtype = value.uses(), _FLOAT
            if uses:
                node.append(cast := _create_cast(value, _DOUBLE, f"{node.name}_output_{index}"))
            for user, input_index in uses:
                user.replace_input_with(input_index, cast.outputs[0])


def pin_pooling_shapes(model: onnx_ir.Model) -> None:
    """With `ceil_mode`, ONNX's shape inference counts a last window that the kernels omit."""
    for node in list(model.graph):
        if not node.attributes.get_int("ceil_mode") or (shape := node.outputs[0].shape) is None:
            continue
        sizes = onnx_ir.tensor([size if isinstance(size, int) else 0 for size in shape])
        constant = onnx_ir.node("Constant", [], {"value": sizes})
        reshape = onnx_ir.node("Reshape", [node.outputs[0], constant.outputs[0]])
        for user, index in node.outputs[0].uses():
            if user is not reshape:
                user.replace_input_with(index, reshape.outputs[0])
        node.append([constant, reshape])


def _create_cast(value: onnx_ir.Value, dtype: onnx_ir.DataType, name: str) -> onnx_ir.Node:
    output = onnx_ir.Value(name=name, type=onnx_ir.TensorType(dtype))
    return onnx_ir.node("Cast", [value], {"to": int(dtype)}, outputs=[output], name=name)
