# Plug-ins that cost little

## Problem

A lab round with mixup, masking or SCAFFOLD ran at a quarter of the plain rate. Each of its 11 nodes executed the user's modules again, a witness repeated every call,
and the step left the fused kernels. The target was 70% of a plain job's rate, with the checks of hidden state kept.

## Objects

| Option | Decision |
|---|---|
| Keep new objects, and sample the witness | Rejected without a trial: it leaves the modules' execution, and a counter that acts in one round of 100 is then missed. |
| One long-lived object, with a sample of new ones | Rejected without a trial: hidden state that the sample misses would make a result depend on the processes. |
| Reuse an object only while it is provably unchanged | Chosen. The result equals a new object's, and the first change turns every check on again. |

The proof needs no rule for libraries. Two new objects are walked in step through `gc.get_referents`, and whatever they share by identity is skipped, because a new object would not reset it either.
The rest is one list of references, which a check compares by identity, and a checksum of each array, tensor or other native value. That takes 15 to 40 us after each node's round.
The changed object stays in the pool as a witness, so state that is first written in a late round is still refused in the next.

One session in 127 keeps the witness, for state in installed packages. Code that names a clock or a generator always does.
A plug-in that fills a cache lazily stays on the slow path. Accepting a stable change would admit a value that one round stores and a much later one reads.

Four mistakes were found before or soon after the change:

| Mistake | Fix |
|---|---|
| A generator object has `object.__new__`, so it passed as an ordinary instance. | A native class is also recognised by its immutability flag. |
| `with open(...) as file` at the top level left a value that cannot be pickled, which disabled the reuse. | A closed file is a constant. |
| A witness skipped its catch-up until a change had been seen, so a new process missed a strategy's counter at its first commit. | It always catches up. |
| `torch.from_numpy` saved a copy, but gave the reused object another alignment than the witness's clone. MKL's rounding can depend on that. | Both get copies. No differing result had been seen. |

## Kernels and the order of calls

`forward_pass` and `backward_pass` run a whole chain in one native call each, and return the gradient to Python. So one path serves augmentations, losses, corrections, codecs, clipping and all optimisers.

A wrong guess was that the remaining cost was the number of calls. Mixup takes 40 us in a loop, but took about 200 us between two kernel calls, which evict its code and data from the caches.
Sensors therefore prepare several steps' batches at once, and a group of them takes each part of a step together. A sensor's own calls keep their order, and so their seeds.

## Results

The rate of a lab round against a plain one's 33 to 36 us a clip, in one process on one core of a busy machine: medians of six alternating blocks of 32 rounds. Every payload has the same digest as before.

| After | Mixup | Masking | SCAFFOLD | An augmentation that does nothing | A custom loss |
|---|---|---|---|---|---|
| Nothing | 0.23 | 0.25 | 0.27 | 0.30 | 0.41 |
| Reused objects | 0.35 | 0.38 | 0.45 | 0.48 | 0.53 |
| Native passes and grouped calls, which were timed together | 0.48 | 0.51 | 0.53 | 0.68 | 0.63 |
| Native checksums, a smaller check, and aligned copies | 0.47 | 0.51 | 0.53 | | |

Whole sweeps of three lab jobs of four versions, on three cores, from a cold start. The machine's load was over 100, and the cores' busy time includes other programs.

| Job | CPU us a clip, two runs | Against plain |
|---|---|---|
| Plain | 110; 113 | |
| Mixup | 176; 177 | 0.62; 0.64 |
| Masking | 152; 172 | 0.72; 0.66 |
| SCAFFOLD | 208; 162 | 0.53; 0.70 |

So the target is missed. An earlier single run of eight versions gave only 0.50, 0.48 and 0.46, while the load was rising, so these need an idle machine.

## What is left

| Cost, us a clip | Mixup or masking | SCAFFOLD |
|---|---|---|
| The user's own code | about 11 | about 2 |
| Seeding, copies and conversions around its calls | 6 | 9 |
| Sessions and batches in Python | 8 | 7 |
| The loss and the payload in NumPy | 3 | 6 |

The user's code alone limits a round to about 0.75. SCAFFOLD also doubles each version and payload, which about doubled the nodes' CPU time in one run; that is its real traffic.

Not built: a native loss for soft targets with the native payload, and a native front on prepared batches. They would save about 9 us, but change the digests by rounding and add a second path.
Seeding only the generators that a method draws from would need a call to be repeated when that guess is wrong.
