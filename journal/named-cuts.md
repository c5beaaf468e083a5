# Cutting any module at a submodule

## Problem

A model had to be an `nn.Sequential`. timm's and Hugging Face's are not: their `forward` has code between the submodules, and owns tensors such as a class token.
The relay's batch joins ten sensors' batches, so it cannot continue a sensor's call of `forward`.

## Options

| Option | Outcome |
|---|---|
| Divide a graph from `torch.fx` or `torch.export` | Not built. It drops side effects and branches, and refuses models that train correctly. The executor records a graph later, where it can prove one. |
| Suspend `forward` at the cut, as a coroutine | Not built. Its variables, such as the batch size, would be those of one sensor. |
| Run the whole model on the relay, on zeros, and replace the output with a hook | It costs the front's forward pass on every merged batch, and updates the front's statistics. Only `export` does this, because ONNX drops the unused nodes. |
| **Stop `forward` at the cut on the sensor. On the relay, omit the front's submodules and run the code between them on placeholders.** | Chosen |

A placeholder is a tensor subclass without memory. An operator on placeholders is computed once for each shape, and then only looked up.
Calls are intercepted through the attribute that `nn.Module.compile` uses, since a hook cannot omit a call.

## What may cross

Four passes of 2 and 3 clips, in both modes, give each tensor's first and last use. A cut is valid if only its output lives across it. One trace judges all cuts:

| Model, at 32x32 | Valid cuts | Trace, s |
|---|---|---|
| timm ResNet-18 | 28 | 0.22 |
| timm EfficientNet-B0 | 130 | 0.31 |
| timm MobileNetV3-small | 102 | 0.19 |
| DINOv2-small, resized to 56x56 | 21 | 1.06 |
| ViT-base | 20 | 0.93 |

At each of those 301 cuts, the halves' logits in evaluation were within 1e-4 of the whole model's.

A trace sees only the branches that it takes, so two checks remain in the job.

- After the cut, any operator on a placeholder fails with its origin. The other half's tensors are placeholders too.
- If the model reads a value or draws from a Python generator, the sensor compares the live variables and operands of the `forward` frames with those that the relay would have.

Before the job, the reference's small step and its evaluation also run the undivided model.

A submodule that `forward` calls twice is no cut, because its name denotes two positions and `model.cut` has no index of the call. With parameters, the first position would also put one tensor on both nodes.
Taking the last call would guess, and the guess decides what the sensors compute and send. A second instance of a layer without parameters, such as `nn.ReLU`, gives that position its own name and changes no result.

## Wrong guesses

| Guess | Result |
|---|---|
| A placeholder can count as zeros. | `assert torch.isfinite(x).all()` failed, because the mask was zeros too. Each now carries its first element. |
| An output that a submodule returns is used. | The unused attention weights of a layer then crossed every cut within it. |
| A subclass that only overrides `__torch_dispatch__` is safe. | A function mode that disabled dispatch read its null pointer. It now has `__torch_function__` too, so such a mode sees its type. |
| A storage's address identifies a buffer. | A `forward` that replaced its buffer freed that address for another tensor, and valid cuts were refused at random. The trace now keeps the buffers alive. |
| The exporter accepts the sensor's exception. | Its stack of modules is not unwound, and it fails an assertion. |

## Freezing

`model.frozen` replaces `train` on the instance, so the class stays unchanged and the executor still sees standard layers. The frozen part of a version held only float32, which would have left
one payload word for each BatchNorm's counter. It now takes any type, in ascending order of size, which aligns them and keeps earlier files' bytes.
