# Loading a model and the caller's other threads disturbed each other's random values

## Found by

The independent test of the clients (`api-thread-resets-generators`).

## Symptom

While `evaluate_run` ran in one thread, another got 176 of 279 `np.random` values twice. A model with a random constant scored 0.4 to 0.725 instead of 0.725, without a message.

## Cause

The global generators are seeded and restored, under a lock that only this package's threads take. That also happened for the built-in model, which has nothing random.

## Fix

The built-in model no longer touches the generators. In a program with several threads, a user's model is built twice: if the generators end differently and a constant differs too, it is refused. That costs a second call of the factory.

**Still open:** a user's code has to be seeded, so another thread's values can repeat during that call. A prototype passed a private generator to each random operator, through a thread-local dispatch mode. It reproduced `nn.Linear` and `torch.randn`, but gave other constants than the job for a factory that calls `torch.manual_seed`, and `native_dropout` takes no generator. So it would break programs with one thread, and it covers neither NumPy nor `random`. Not built: a new interpreter cannot return `load_model`'s result or call a progress callback.

Seeding only at a pass's first draw was considered next. It needs a hook before each draw of the calling thread, which NumPy's methods do not offer, and it leaves the factory's call.
That call decides the matter: `load_model` returns an object of the caller's process, its constants must come from the job's seed, and each library has one generator for all threads. No fix exists within one process.

## Test

`tests/inference/test_drawing_threads.py`.
