# A second seed's model gets the first one's cached constant

## Found by

A review of the fix that lets a program load two seeds of a model whose top level runs only once.

## Symptom

With `torch.set_num_interop_threads` and a seeded constant in a global dictionary, the second loaded model had a gain of 1.003788, and 1.003073 when loaded alone. The digests of a sweep were equal locally and on a cluster.

## Cause

`load_shared_copies` returns the first copy of the module if its top level fails when repeated. The check of the logits tolerates 1%.

## Fix

No two calls with different seeds or arguments share modules any more. The repeated top level runs with each of its plain calls guarded (`user_code/repeated_statements.py`).
One that fails is skipped, and its variable, such as a `torch.library.Library`, gets the first copy's value. If the call names a function, class or container of the user, the load is refused,
because the library would keep the first copy's object and so its global variables.

A model that cannot be copied away from its module's globals makes the next load execute the file again. That load forgot the earlier copy, and so failed on such a call. Only the used copies are now retired (`test_runs_load_if_the_top_level_can_run_only_once` in `tests/inference/test_module_state.py`).

| Rejected, without a trial | Why |
|---|---|
| Share the modules unless the factory has changed their state | It refuses a cached backbone, which loads correctly today. |
| Compare the logits with a new interpreter, bit for bit | It takes seconds, and misses a second factory that overwrites what the first model reads. |
| Remove the failed statement and execute the file again | The failed attempt has already drawn from the seeded generators. |

## Test

`tests/inference/test_shared_top_level.py`.
