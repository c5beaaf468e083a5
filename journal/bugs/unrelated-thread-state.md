# The state check refused a model that reaches a background thread

## Symptom

A frozen DINOv2 from `transformers` was refused: "a class attribute or global variable of layer 0 depends on earlier steps".

## Cause

The check followed a layer's `config` to its class, its methods and their global variables, and so to the monitor thread of `tqdm`. It attributed every change to the passes.

## Fix

The search no longer enters installed packages' classes and global variables. Instead, a step must give the same results before and after 8 others.

That alone is not enough, because the user's own module may start the thread. If a value has changed and other threads exist, the check repeats the passes and then idles for twice their total time.
A value counts only if it changed in both series of passes and not while idle. A thread whose period fits both series also acts in the idle interval. A model without a changed value does not wait.

A list that grows had no entry that changed twice, so it was missed beside a thread. A new entry now counts as a change of its attribute.

The check ignores only the queues that a thread can reach. At first it ignored every queue beside a thread, and an independent test of models ended with exit 0 although a layer counted its steps in one.

Judging results alone was rejected: a counter that first acts at step 1,000 changes no result in the check, and a worker that runs fewer steps would never show it.

`plan` on tests/scenarios/tiny.toml, with the architecture of DINOv2-small (22 million parameters, random weights, 28x28 inputs, transformers 5.27.1), on a busy machine:

| Version | Result |
|---|---|
| 15c6c52e, one core | Refused after 110 s (109 s of CPU time) |
| With the fix, two cores | Accepted after 13 s (13 s of CPU time) |

Its job of two versions takes 35 s, and `evaluate` reproduces its loss to 7 digits.

## Test

`tests/learning/test_background_threads.py`, and `test_state_of_a_library_is_judged_by_the_results` in `tests/experiment/test_unobserved_effects.py`.
