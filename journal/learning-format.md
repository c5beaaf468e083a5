# Which jobs keep an earlier format's rules of learning

## The problem

Four fixes of format 6 would change a stored job: frozen buffers, wrapped data sets, the order of initial outputs, and the columns of `[stop]` with local tensors.
Three followed `runtime.reader_format`, so they were off in a job that was added to an earlier sweep. The fourth followed `run.json`, so it was on in a fork.

## Options

| Option | Assessment |
|---|---|
| Give an added job `reader_format = 6` | It would read the sweep's files differently from the jobs beside it, or refuse them. |
| Take all four from `run.json` | Hosts, pools and a repeated `scenario.toml` have no `run.json`. |
| Another kept default | A sweep finds a job's kept defaults by settings without paths and factories, so an added variant with another model would inherit it. |
| A key that the scheduler takes from the job's own directory | Chosen |

`runtime.learning_format` is set where the scheduler decides that a job does not start anew, and where a fork is created.
A run's `scenario.toml` carries it, so that file repeats the run. The loader resets it once another file or an override changes the job.
