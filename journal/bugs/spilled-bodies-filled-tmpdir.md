# Packet bodies filled TMPDIR between two checkpoints

Found by an independent test of contact faults.

## Symptom

With a long `runtime.checkpoint_interval_s`, the spill files grew by 15 MB for each version of a 1.5 MB model, and the job failed on a TMPDIR of 128 MB.

## Cause

Under contact faults a body stays for a second copy of its packet. Only a checkpoint frees it, and a span between those has 48 versions or more.

## Fix

Hosts report what they spill. A checkpoint is due after 64 MiB, or 32 times a version's size if that is more. A body that a checkpoint has retained does not count again, so packets on slow links cause no series of checkpoints.

A timeout was rejected, because none proves that a packet is lost. Attaching the bodies under contact faults would send them along every hop again.

## Cost

One checkpoint for each such amount. Its time was not measured.

## Test

`tests/simulation/test_host_resources.py::test_spilled_bodies_are_bounded_whatever_the_checkpoint_interval`
