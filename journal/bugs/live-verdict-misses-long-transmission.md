# The live verdict missed an overload across a window's edge

## Found by

A review that planted two transmissions on an idle crosslink, each at 60% of its rate.

## Symptom

`verify` reported the violation of F2, but the follower's verdict, which the job saves, had none.

## Cause

The scan files a transmission under each window that it reaches, but a follower's plan has only the windows of the versions that it has read.
A transmission that started before a step's last version closed, and ended after the next window began, was absent from that window.

## Fix

The follower stops scanning a link log at the first frame with a transmission that ends after the step's last version. A later step reads it.
`test_follower_finds_an_overload_by_a_transmission_of_an_earlier_step` fails without that.
