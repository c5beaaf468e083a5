# A round's loop in native code, and a batch's repeated clips

## Problem

The week's sweep should take 8% less time without cohorts, and with the same digests. A change was to stay if it saved about 2% of the CPU time. **The target is missed.**

By samples of four field jobs of 4,800 s, the workers took 47.5%, the relays 20.4%, the satellites 18.1%, the coordinators 5.3%, the sensors' hosts 3.1% and the verifiers 2.2%.
Outside the kernels, only the socket calls have over 2%, and only the hashes and the logs' compression over 1%.

## Method

The machine's speed drifted by a third, so variants of a round took turns on one core, with the same 200 plans of the field job. Their ratios repeat within about 0.5%.
Variants of the hosts ran as two simultaneous sweeps on four cores, and are compared by the hosts' CPU time over the workers'.

## Rounds

| Change | A round's CPU time, in four runs of both cuts | Of a sweep | Kept |
|---|---|---|---|
| A clip that a batch repeats is computed once | 0.969, 0.970, 0.967, 0.969 | 1.4% | Yes |
| Built-in iterators make all of a round's calls, so that no bytecode runs between its steps | 0.964, 0.970, 0.965, 0.972 | 1.6% | No |
| Each half takes all its turns in one native call | 0.954, 0.942, 0.952, 0.952 | 2.4% | Yes |

**Repeats.** A front recognises a clip by its address. The relay's half hashes four cache lines of each activation, and compares a match whole. A convolution then copies the output and the mask.
It copies the input's gradient only if the output's gradient is equal too. The weights' gradient still adds each repeat, because one doubled term would round differently.
The change is below 2%, but it is a larger share of a cohort, and it removes arithmetic from kernels that are at their roofline.

**The loop.** A step evicts the interpreter from the caches. So the little Python of a round took 0.5 ms in each half. The iterators gained only two thirds of the loop's gain, because each native call still parsed its arguments with cold code.
`turns.h` parses once, and passes the turn through the pipes itself. The sensors' half still has its own process. Rounds of over 20 GFLOP keep the general loop, which reports each step to the watchdog.

The first version sent the request from Python. An error before the relay's first read would then have left an answer in the pipe, and the next round would have read unfinished activations.
The native call now sends the request after its checks, and a test fails a round at each stage.

## Hosts

| Option | Without | With |
|---|---|---|
| A dry run of 1,100 s before the hosts are forked, which specialises their bytecode | 1.230 | 1.229, and 3.3 CPU-s for itself |
| The interpreter's text in huge pages | 1.152 | 1.168 |
| The workers' heaps in huge pages, where a gain would raise the ratio | 1.405 | 1.409 |

None was kept. The warm-up had saved 4% of the hosts' time in shorter jobs, but a standing host specialises its code once for the whole sweep. With Python 3.11, each reference count also dirties the shared pages.

Not built, with their bounds from the profile: native packing and unpacking of payloads, 0.8%; a cheaper draw of the sensors' lost frames, 0.4%; a native poller, 1.5%, since the rest of the sockets' 9% is in Linux.

## Result

Four field jobs of 4,800 s, with both cuts, ran beside a5a638b3 on the same four vCPUs of a busy machine. They took 278.8, 280.0 and 298.9 CPU-s against its 286.1, 283.3 and 308.9, with equal digests.
That is 1.03, 1.01 and 1.03 times as fast, against the 1.04 that the two changes predict. The later commit, 27508bf6, also has every other change of the period.

## Wrong guesses

- The samples gave the interpreter 2% between the native calls, and the loop was nearly dropped. Timers showed 7% of a round, and the rest was in CPython's functions inside those calls.
- Freeing the fronts in their last turn, while they are in the cache, gained nothing.
