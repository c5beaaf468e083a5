# Unlabelled clips: a filter in the partition, and views as one batch

## The problem

The lab's sensors label nothing. The label -1 was refused, and `augment_batch` could not return two views. With 3% of the labels, zero rows as a substitute gave a macro recall of 0.08, and the labelled clips alone 0.43.

## Who holds which clip

| Option | Result |
|---|---|
| A masked copy of the data set | Not built. A sweep's jobs share one data set and its workers, but each has its own fraction and seed. |
| Keep all clips, and let each sampler skip | Not built. Selection, step counts, batteries, availability and both checkers read a sensor's clip count, and each would need a second one. |
| The partition has the flags, and omits what the job never draws | Chosen. A sensor without a labelled clip is a sensor without clips, which the protocol and the checkers already knew. None of them changed, and the rounds stay fused. |

The price is that a fork cannot change `uses_unlabelled_clips`, because the partition is common to its phases. Such a fork is refused.

A hidden label must change no result under `iid`. It could still do so in three ways: through a season, through a Zipf weight or an exclusive species, and through a class that has no clip left.
So under `iid` and `partition_path`, the labels are erased before the partition is drawn. Clips without a class are divided in proportion to the labelled ones. Equal shares would fill a rare class's pool with unlabelled clips, and make it rarer.

## Views

A sensor concatenates its views, so the kernels, codecs and crossings see only a larger batch, as in FixMatch's own code. The view count comes from one call before the job, because no size may depend on a value.
The flags cross between the halves as a further column of the targets. The links charge no byte for them: a label's two bytes, and a target's sign, have room.

A context keeps its identity for a round, since algorithms reset their state by it. The values of a step are therefore in one object that the context and its witness's copy share.

## A model's other outputs

| Option | Result |
|---|---|
| Pack all outputs into one wide row of logits | Not built. It would stay on the planned kernels. But a head that no loss reads would get a zero gradient, and so weight decay, and each check of a model assumes the class count. |
| Keep the pass's tensors, and start the backward pass from each | Chosen. Any shape and container works, and an unread head stays unchanged. The back then runs in PyTorch. |

That happens only if the algorithm's code names `outputs` and a training pass returns more than a tensor. An evaluation cannot tell, because an auxiliary head may exist only in training.

## Measurements

The lab's fleet ran on 4 cores of a busy machine. The rates are from `benchmarks/job_benchmark.py --versions 6`, in alternating runs. The recalls are from one seed.

| Job | Clips a second | For each view, of the plain rate | Macro recall at versions 10, 20 and 30 |
|---|---|---|---|
| All labels | 36,992; 32,702; 36,148 | | 0.589, 0.595, 0.611 |
| 10% of the labels; 712 sensors have none | not run; 41,972; 44,398 | 128%, 123% | 0.526, 0.528, 0.530 |
| 10% of the labels, with FixMatch's two views | 17,509; 16,432; 21,577 | 95%, 100%, 119% | 0.556, 0.571, 0.592 |

A second view adds arithmetic but no message, so the protocol's share of a view halves. FixMatch's gain includes that of its shifts, which no run separated from that of the unlabelled clips.

The plain loop's contributions differ by under 1e-6 of their norm, and by up to 2.3e-5 with 8 bits. The oracle's pairs of features now include omitted clips and two views.

434 seeded trials ran with and without the feature, a quarter of them with sensor types. None violated P1, P2, P3, P5 or F3. The same four failed either way: 3,000,000,167 and 4,000,000,174 missed P4, 13,000,000,140 missed F2, and
14,000,000,112 committed nothing, because both of its types' steps take as long as its `round.step_timeout_s`.
