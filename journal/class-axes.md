# Finding the tensors that have an entry for each class

## Problem

Initial weights follow the classes by name, so every axis that is indexed by class must be reordered. The first rule rotated the last tensors with as many rows as classes, on untrained weights, until the logits rotated within 1%.
An untrained attention head is almost uniform, so it stayed in its former order, and recall fell from 1 to 0.56. A head behind a gate of zero and a buffer of counts have no effect at all, so no tolerance finds them.

## Options

| Option | Result |
|---|---|
| Probe the trained weights, with a tolerance of 1e-4 | It finds the attention head, but nothing that does not affect the logits in evaluation. |
| Call the factory with one more class, and take each axis whose size changes | It finds all of them, also columns and square matrices. It includes a hidden layer whose width is the class count, and fails for a factory with a constant count. |
| Both | Chosen. The shapes give the candidates, or equal sizes do if the factory has no other count. The shortest set from the last layer that rotates the logits is taken, and then each candidate whose rotation changes nothing. |

With a constant count, the first version grew the set by rows and columns together, and so also permuted a hidden layer of the same width. That keeps the function, but a new class would have replaced a feature. Rows alone are now tried first.

If a constant count also equals a hidden width, an axis without effect is ambiguous. Taking all of them permuted the input features of an auxiliary head, so only rows are taken then.

An axis with several entries for each class has no known layout, and is refused. So is a submodule for each class. The cost is one more call of the factory and one pass of two clips for each candidate, only if the class lists differ.

## A version that is copied out of its run

Its file has no class names.

| Option | Decision |
|---|---|
| Names in the file's metadata | The only complete fix. The file is what the links carry and what the digest covers, so it would change every job's transfer sizes and digests, and it does nothing for stored runs. Not built. |
| An extended attribute, or an index of digests in the user's cache | `cp` and `scp` drop the first. With the second, one scenario gives other results on another machine. |
| Refuse each file without class names | Chosen in the end. Foreign weights then need one line: their classes, a new output layer, or `match_initial_weights = false`. The built-in data set has one order, so it is exempt. |
| Evaluate the file | Built first, and removed, because it missed weak, frozen and local output layers. It is refused if an output has an F1 score of 0.7 for another class, and at most 0.2 for its own, on up to 12 test clips of each of the first 64 classes. |

Only predictions with a probability above 0.7 count, because an untrained head can separate distinct classes by chance. A job with `model.initial_weights_exclude` is not tested. So barely trained weights, and weights from another domain, are still loaded by index.

The assumption that an untrained head is not confident was wrong: on pretrained features it is. No threshold on predictions can tell it from a trained head in another order, because with two classes a quarter of all random heads swap them.
But a new head's values are exchangeable, and a trained head's are not. So the head must also put the classes' mean logits 1.5 times as far apart as each of 24 shuffles of its values does, and most classes must be detected.
The shuffles run only if the job would otherwise be refused. A frozen or local head cannot be replaced in that pass, so it is no longer refused.

Refusals of small convolutional networks with 32 to 288 features, on 2, 4, 10 and 30 well separated classes:

| Initial weights | Count | Predictions alone | With the shuffles |
|---|---|---|---|
| Pretrained backbone, new head (PyTorch's default, or Xavier) | 960 | 74 | 0 |
| Untrained, Kaiming | 480 | 4 | 0 |
| 5 to 15 steps, or fully trained, in the right order | 192 | 0 | 0 |
| Trained on unrelated classes of the same count | 480 | 10 | 4, all with two classes |
| Trained, in another order (must be refused) | 48 | 48 | 44 |

The four with unrelated classes detect both classes, swapped, so nothing tells them from the last row. Such a file is also refused if it has its class names.
