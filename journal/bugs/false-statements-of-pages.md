# The pages showed violations, faults and versions wrongly

## Found by

An independent test of the operator's pages.

| Symptom | Cause | Fix |
|---|---|---|
| The live page showed a job with violations as a green "finished". | It never read the verdict. | It names the violated promises, for a job and for its sweep. A job without a verdict is not green. |
| A sweep's report had no notice of violations at its top, and a job's listed three without saying that there were more. | Omitted | Both say so. |
| The map drew crashed satellites and cut-off relays as in contact. | It used `contacts.csv` alone, and its test expected that. | It also uses the faults. |
| The live page paired one version's number with another's recall and time. | The number was the newest version's, the recall the evaluated one's, and the time the clock's. | It shows the evaluated version, with its own time beside the clock. |
| In a total outage, the status and the failure's reason said "uploading". | They counted the relays with a result, and knew no fault. | They name the nodes that are down or cut off, by tier. |
| The map's labels were cut off at its edge, and its insets used the regions' colours for inclusions. At 400 px a long job name covered the last column. | Layout | Labels move inside, inclusions have their own hue, and the first column wraps. |

## Test

`tests/experiment/report/test_true_statements.py` and `tests/simulation/test_outage_wait.py`. The insets' colours have no test.
