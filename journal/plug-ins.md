# Plug-ins

## Problem

A user could replace the model, the server's step and three policies, and none took an argument. SCAFFOLD, error feedback, mixup
and a learned codec all need code inside a round. That code runs in any worker, possibly twice, and with the sensors' half in
the relay's process or in another. It must not be able to make a result depend on that.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Hidden state | Search the user's objects for changes, as the model's check does. Or discard them. | Discard: each node's round executes the user's modules again. A search finds only state that changes in the trial, and a warm-up counter does not. The cost is their top level, once for each sensor and round, unless [an object is provably unchanged](plug-in-speed.md). |
| A generator in an attribute | Discarding makes `default_rng(0)` repeat its values in every round, which is deterministic and wrong. | Refused, by its type. The global generators are seeded before each call. |
| Policies and `get_weight` | They are called for each option, so executing a file is too slow, and a new instance would silently disable a policy's memory. | Called twice. Two values end the job. |
| The broadcast | The strategy's state, the version's metadata, or the version's tensors | Tensors. Only versions reach relays, and the digest, the archive, `recover` and the links' sizes then need no code. Readers of the `state_dict` omit the prefix. |
| The extras' shapes | A `create_extras` method, or a call with a zero change | The call: one method fewer. |
| The size of an update | Measured on a trial round, or declared | A declared bound. The closing of rounds plans with that size (the verdict does not), so an estimate that is too low could miss P4, and a measured one would make times depend on computed values. The links carry the real size. |
| Error feedback | One hook that returns change, extras and state | It needs what the codec dropped, and a random codec cannot be run twice. So `update_relay_state` comes after the codec and gets `sent_change`. It then works with any codec, and with `update_bits = 8`. |
| A decoder that is not a function | `verify` would report the merge as wrong. | The payload starts with the checksums of its decoded words, 16 bytes. The aggregator ends the job before it adds other words. |
| The relay state | A pending key beside the contribution | A field of the stored contribution, so that both are intact or neither is. The acknowledgement's commit copies it and deletes the contribution. |

Buffers and extras bypass the user's update codec: top-k on a step counter, or on SCAFFOLD's variates, is never what is meant.

## Checks

`tests/plugins/test_papers.py` gives each relay one sensor with one batch, so that a round is plain gradient descent, and replays the manifests in
PyTorch. Each of five versions' steps agrees within 2e-5 for SCAFFOLD (also with stale contributions), top-k and mixup. FedBuff needs 1e-4, because
weights are multiples of 1/256. SCAFFOLD's formulas were compared with a published summary of the paper, and FedBuff's buffer with its abstract.

The factor 1 / sqrt(1 + staleness), mixup's batch formula and the residual of error feedback were compared with several public implementations, not with the papers.

## Review

A second reader wrote plug-ins from the manual alone. Each of these had a verdict without a violation.

| Finding | Change |
|---|---|
| A counter in an imported module of the user's outlasted the round, so 1 and 6 processes gave different records. | The copies of the user's file have their own `__import__`, which copies the user's other modules too. Swapping `sys.modules` would miss an import inside a method, and is not thread-safe. |
| The encoder and the decoder were constructed with different seeds, so a random projection from `__init__` decoded to noise. A policy's constructor was not seeded at all. | Every object is constructed with seed 0. |
| Error feedback as most libraries write it, with `self.residual`, ran without any feedback. So did FedDyn, and a strategy's momentum in an attribute. Discarding state was deterministic, but not what the author of the plug-in meant. | Two trial rounds on one object must agree. Comparing the attributes instead would refuse caches. |
| A policy with a running maximum gives the same value twice, and depends on its process's earlier calls. | A new object repeats a call whenever the call count has grown by a quarter. One for every call would execute the file for each option. |
| Central training ignored SCAFFOLD's methods, and a method `augment` beside `compute_loss` was never called. | Both are refused. |
| P4's cycle used the codec's declared bound. With 1 MiB for each tensor, no interval was eligible. | Both checkers use the largest merged payload. A cycle that never ran has no size of its own. |
| That hid real misses: with `round.duration_s = 6000` and W = 809 s, the aggregator saw no eligible interval either, and kept the long rounds. | It finds eligible intervals with an upload of one byte. A codec of constant size can therefore get shorter rounds than P4 needs. |
| `verify` took a payload's size from its last part, so a shorter last part passed, and so did a false `wrong_shape`. | `contribution_sent` records the size. |
| The independent checker believed a relay that had no sensor after any depletion. | Every sensor whose own rows place it there must be depleted. |

## Limits

- State in an installed package persists. It is found only if it changes the trial round.
- State that had no effect in two trial rounds was discarded without a message, until [witnesses](bugs/plugin-hidden-state.md) replaced that check.
- A relay's disk is not replicated, so SCAFFOLD's c drifts from the mean of the c_i when one is lost. Replicating it would put a model's size for each relay into the record.
- A job with a plug-in forks its own hosts, like one with a policy.
- A loose `count_bytes` makes the gateways' schedules and the forecast of a round's first merge assume larger uploads than there are.
