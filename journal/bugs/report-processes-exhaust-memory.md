# A report's processes exhausted the memory

## Found by

The campaign of random jobs under memory limits, seed 535.

## Symptom

Under 296 MiB, a job with 307 classes finished, and its report failed with `out of memory`.

## Cause

The report started one process for each 70 MiB that were free. Two took over 145 MiB, with the figure of 60 species and the inherited pages that they copied.

## Fix

It starts one for each 110 MiB. The command finishes under each of seven limits from 250 to 500 MiB. In one process, its peak is 239 MiB.

Resampling the image before its colour map saved nothing, and freeing each figure saved 5 of 70 MiB, so neither was kept.

## Cost

With less than 1.3 GiB free, a report may use fewer processes.

## Test

`tests/experiment/report/test_parallel.py::test_free_memory_limits_the_processes`
