# Caching a frozen front

## Problem

A frozen front gives a clip the same activations in every step and every evaluation. The lab's job draws each of its 17,090 training clips about four times in each version, and evaluated all test clips through the front each time.

## Options

| Question | Options | Choice |
|---|---|---|
| Where | A dictionary in each worker; a file; anonymous memory that forked processes share | The last. With 32 private caches most draws of a short job would miss. A file needs a key, a limit on the disk and a deletion. The job therefore forks its own workers. |
| When | All clips at the start; on demand | On demand, so a short trial computes only what it uses |
| In which batch | The one that first needs the clip; alone; a fixed block of indices | A fixed block. PyTorch's operators can round a clip by its position, so the first would make digests depend on the workers' timing. Alone, each clip reads all weights. |
| If it does not fit | Evict; keep a part; keep nothing of that set | Nothing. A batch with one missing clip runs the front anyway. |

Only the chosen options were built. The sessions are unchanged: they get the clips' indices as images, and a front of one stage that looks them up.
Each use compares the front's buffers with version 0's, and runs the real front if they differ.

## Which fronts

The first rule required a fixed graph in training and in evaluation. DINOv2 then lost the cache, because its evaluation reads `os.environ`, and each version took 22 s to evaluate.
The rule is now behavioural: no branch on a value, no random draw, no changed tensor, and the same result for a clip at another position among clips that are 1,000 times as large.
A branch through `numpy()` that couples clips only at still larger values was missed, so such a read now [excludes the cache](bugs/rare-read-crosses-a-cut.md) too.

## Measurements

All are on three cores of a busy machine, with the lab's fleet and the faster links of the sweep of models.

| A round of the frozen MobileNetV3, in one process | Microseconds a clip |
|---|---|
| Without the cache | 112, 117, 114 |
| With it, once it is full | 31, 31 |
| Also comparing the buffers as one vector, not one by one | 25, 27 |
| The pool | 213 to 268 |

The payloads of 100 rounds had the same SHA-256 in the first three.

| 12 versions, alternately with the pool | The job's wall time, s | The pool's, from one round, s |
|---|---|---|
| Frozen MobileNetV3 | 29.7, 32.3, 30.0 | 60.7, 58.2, 54.6 |
| Frozen ResNet-18, with blocks of 8 clips | 56.0, 54.2 | 187, 194 |
| The same with blocks of 64, and no copies in the evaluation | 36.8, 38.1, 39.0 | 182, 185 |

Two changes lie between the last rows. By a profile, the evaluator had spent 10 CPU-s on copies of the frozen tensors, and filling the cache had taken 30 CPU-s, because each block of 8 read 45 MB of weights.

The rounds run at 8 to 10 times the pool's rate, but the MobileNet's whole job at only 1.8 to 2.0 times. About three quarters of its CPU time are outside the rounds: the start, and 312 processes that carry and store payloads of 400 kB.
ResNet-18 reaches 4.7 to 4.8 times, or 3.7 to 3.8 with the command's imports, verification and report. Its coordinator also reads five copies of the frozen tensors in each pass window.

Blocks cost most in a short job whose sensors hold few of the clips: it can compute up to 8 times the clips that it draws, though never more than the data set once.
A frozen DINOv2 on 6 relays, for 3 versions, still fell from 129 s to 71 s, since the test set passes its front only once. Those are single runs, and the first also compiled its imports.
