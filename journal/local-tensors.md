# Results by region, and local tensors

## Problem

One global recall hides a region whose species are learned badly. Personalisation, such as a local classifier or FedBN, needs tensors that no version carries.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Keeping them out of versions and payloads | A new kind of tensor in the merge, or treat them as frozen | Frozen, for everything but training. The version format, the merge, the plug-ins and `verify` needed no change. |
| Where a relay keeps them | A new value on its disk, or the end of an algorithm's relay state | The relay state. An acknowledgement already promotes that, and crashes, checkpoints and forks already keep it. |
| How the researcher gets them | From the relay's disk, or with each version | With each version, in its file under `audit/`. A disk has only the latest, and can be lost. |
| Evaluating 200 models for each version | Each on the whole test set, or share the common layers | The layers before the first local tensor run once, and the rest on each relay's own species. |
| Speculation | Predict the relay states too, or turn it off | Off. A dry run's plans lack them. |
| The curve of a report | The version's recall, or the relays' | The relays'. The version's local tensors are untrained: on the lab's fleet its recall is 0.15. |

## Results

In `examples/personalization.toml`, the recall on the relays' own species is 0.744 with a shared classifier and 0.854 with local ones, over three seeds.

With a local classifier, 8 versions of the lab's fleet took 68.5 CPU seconds against 66.6, and 2 versions of tenfold.toml 145.2 against 122.6. These are single runs on four cores of a shared machine.
Without local tensors, the regions' metrics add 0.1 ms to a split's evaluation for 200 relays, and 1.2 ms for 2,000 (`add_holder_metrics` alone, the best of 50 calls).
They equalled scikit-learn's `recall_score` of each relay's loaded model to 1e-16, in 300 values of five jobs with BatchNorm, seasons, several labels, ground stations and satellites as clients.
