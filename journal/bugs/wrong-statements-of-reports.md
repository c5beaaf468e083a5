# Reports, a verdict's line and `plan` made wrong statements

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A setting was named the best although four of its five jobs had failed. | The ranking used only complete jobs, and failures spare the fastest seeds. | A failed job is infinitely slow in the median. A setting with as many failed as complete jobs does not compete, and the sentence names failures. | `test_best_setting_is_not_one_whose_jobs_mostly_failed` |
| A crash at 1,000 s had the commit gap of an outage at 4,000 s. | A long or permanent fault overlaps every later gap. | Only the gaps until the second commit after its start count. The first can be that of the round that was open. | `test_a_fault_that_the_job_has_survived_has_no_later_gap` |
| "3 violations in 5 jobs", of which one had any. | The line counted all jobs. | It says "in 1 of 5 jobs". | `tests/verify/test_sweeps.py` |
| `plan` gave 17 uploads a version for a job with 100. | A region queued for one satellite's budget. | It shares the budgets of the mean number of satellites in view. | `test_forecast_has_the_budget_of_each_satellite_in_view` |

Merged contributions in three versions, with a small budget:

| Relays | Satellites in view | Former forecast | Forecast | Job |
|---|---|---|---|---|
| 24 | 12 | 12 | 72 | 71 |
| 24, within 1,500 km | 15 | 12 | 72 | 71 |
| 40, with the downlink's budget | 15 | 12 | 120 | 113 |
| 30, on the default constellation | 2.5 | 22 | 52 | 49 |
