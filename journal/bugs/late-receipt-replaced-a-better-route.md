# A delayed receipt replaced a better route

## Found by

An independent campaign with late messages on the relays' links.

## Symptom

An outcome arrived 748 s after rule 5's deadline.

## Cause

An upload was delayed beyond its carrier's departure, and the relay had begun to wait for another pass. The first carrier's receipt then named an arrival 40 minutes later, and the relay took it as the end of its upload.
It rejected such a receipt only from the carrier of its current request.

## Fix

It ignores any receipt whose arrival is over W after the deadline of its current choice.

## Cost

A second upload of that payload.

## Test

`test_late_receipt_of_an_abandoned_carrier_does_not_end_the_upload`
