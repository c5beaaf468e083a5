# Calibrating the estimates of `plan`

## Problem

The constants of `plan` were guesses, and a sweep admits jobs by the same memory model. The goal was a
factor of 2.

## Method

Each job ran on 8 cores of a shared AMD EPYC, once. Memory is the peak of the summed PSS of all processes,
sampled every second or more slowly, so short peaks are missed. The jobs are the default fleet on
wildlife30 with one change each. Each cell is: measured / first estimate / present estimate.

| Job (versions) | Memory, GiB | Wall time, s | Final disk, MiB |
|---|---|---|---|
| 6 relays, 40 satellites (50) | 0.4 / 0.8 / 0.7 | 9 / 6 / 10 | 4 / 3 / 4 |
| Default (12) | 4.1 / 4.1 / 3.9 | 23 / 31 / 26 | 51 / 154 / 49 |
| Default on 2 cores (3) | 3.9 / 4.1 / 3.9 | 20 and 29 / 22 / 19 | 28 / 131 / 27 |
| 256 hidden units (3) | 6.9 / 7.1 / 6.9 | 16 / 12 / 10 | 90 / 698 / 82 |
| 10 steps of batch 16 (3) | 5.2 / 4.1 / 4.7 | 13 / 29 / 19 | 29 / 133 / 29 |
| Batch 64 (2) | 7.5 / 4.1 / 9.0 | 17 / 28 / 16 | 22 / 129 / 24 |
| `examples/model.py`, in PyTorch (3) | 4.9 / 3.9 / 5.0 | 29 / 11 / 24 | 24 / 96 / 23 |
| The same, batch 32 (2) | 10.9 / 3.9 / 10.8 | 41 / 17 / 40 | 19 / 94 / 21 |
| Central (4) | 0.2 / 1.1 / 0.4 | 13 / 31 / 23 | 2 / 1 / 1 |
| Ten times the fleet (3) | 16.0 / 17.8 / 18.5 | 67 / 69 / 61 | 162 / 2,085 / 184 |
| Not fitted: MNIST, cut 2, 20 sensors, payloads (5) | 3.8 / - / 3.6 | 27 / - / 18 | 471 / - / 472 |
| Not fitted: 5x5 convolutions with GELU (2) | 3.5 / - / 4.7 | 16 / - / 16 | 23 / - / 25 |

## What was wrong

- Memory ignored activations. At batch 64 it was 12.7 GiB, and 25.3 GiB for the PyTorch model at batch 32,
  so a sweep could start six times too many jobs. Relays then began to release their heaps between rounds,
  and the memory column and the constants are from after that change.
- A model with one native layer counted as native. Any PyTorch stage now selects the slower rate.
- A tenth of all work counted as serial. Only the protocol has a serial part; arithmetic has none.
- One disk figure was between two real ones. Write-ahead logs make the running default job 11 times larger
  than its compacted directory (570 against 51 MiB at 12 versions), so `plan` prints both.

## Limits

The wall times above are from runs in which the cores were otherwise idle. With other programs on the same cores it was up to 4 times longer. Nothing
was measured above 8 cores. Over 200 versions in 32 processes, memory rose from 1.36 GiB at about a sixth of
the job to 1.59 GiB at its end.

## A model of the workload

Those estimates counted every relay in every version, and had one cost for each satellite and version. For 50 relays with sleeping sensors, of which ten contribute, the time was
that of neither. `workload.py` now forecasts the contributions from the duty cycles, and counts ticks. `benchmarks/calibrate_plan.py` fits the constants by their logarithms, with a pull towards their present values.

Six short jobs ran once on one core of a busy machine, so their CPU time stood for the wall time. After the fit, estimate / measurement was 0.97 to 1.17.
`SERIAL_FRACTION` is not determined by one core, and the memory constants were left, because sweeps admit jobs by them: they were 1.05 for the default fleet, and 1.7 to 1.9 in one process or with a wide model.

- The first fit diverged: the estimates are rounded to 0.1 s, so a step of 2% gave slopes of 0.
- With a cost for every relay's tick, the fit chose 1,300 GFLOP/s for the kernels to pay for the sleeping fleet. That cost now counts only idle relays, and the kernels' rate is not fitted.
- Eight new replicas a version overestimated a short job's disk 2.5 times. About one is new.
