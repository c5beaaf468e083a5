# From annotations to detections

## Problem

Annotations could not be imported, the test split stopped training, and a trained version could not be used.

## Decisions

**Recall with several labels.** The usual threshold of 0.5 was rejected without a trial: initial logits are near 0, and a
model that says yes to everything has recall 1, so the default target could be met at version 2. A label is recalled if it
is among the clip's k highest scores. With one label that is the former recall.

**Labels on the link** are one bit a class, as one opaque NumPy item a clip. The native front copies items of any size, so
it still runs fused. The back takes the per-layer path, and the native code is unchanged.

**Logit adjustment for sigmoids** is the log odds of the class in the batch, over those of 1 in C. Without the divisor,
a score of 0.5 would assume that half of all clips hold the class. On 30 synthetic classes, with 40% of the clips overlaid by
a second one, 30 relays of 6 species and 15 versions (one seed):

| `logit_adjustment` | Macro average precision | Macro recall | Worst recall |
|---|---|---|---|
| 0 | 0.712 | 0.688 | 0.329 |
| 1 | 0.715 | 0.689 | 0.447 |

A larger gain was expected. It stays on, so that the key means the same for both losses.

**Partitions.** A clip with several labels joins the pool of its most exclusive, then rarest label. The rarest alone would
let a second label carry an exclusive species into another region.

**Short calls.** Padding with silence is safe where the rest of a file is unknown, but `predict` never sees padding. So a call
gets its real surroundings only when `--no-call-class` declares the annotations complete. The trial used 16 one-minute
mixtures of calls of 0.6 s from nine field recordings of three species, and a new mixture of 300 s from the same calls:

| Import | Calls found, of 75 | Rows that touch no call of their species |
|---|---|---|
| Padded | 74 | 24 of 170 |
| `--no-call-class` | 74 | 19 of 184 |

The difference is small here, where the background is white noise and both sets are multi-label.

**Average precision and AUROC** take two sorts and three binary searches a class. All metrics of 1,800 clips and 30 classes
cost 2.2 ms of CPU time, and equal scikit-learn's within 2e-16, with ties. Scores are ranked by their float64 logarithms,
because float32 probabilities saturate and tie.

**The stop split** is recorded in `run.json`, not in the scenario. A run without the entry continues on the test split.

**ONNX Runtime** is only a test dependency: its Linux wheel contains a telemetry address, which the tests disable. The exporter
is the one built on `torch.export`, which refuses a branch on a value where tracing would record one side of it.
