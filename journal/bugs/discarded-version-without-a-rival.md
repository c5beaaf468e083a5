# `recover` presented a discarded version that had no rival yet

## Found by

A review of the rule for valid copies.

## Symptom

An extension was interrupted before it had replaced its drain. Given `nodes/` alone, with one satellite's directory from before the extension, `recover` wrote the drain's version as committed.

## Cause

Those disks equal the disks of a job that did commit the version, and then had two holders replaced by older copies. Only `before-rewind/` told the two apart, and a complete job deletes that.

## Fix

Before a replay discards versions, it writes their digests to `discarded-digests` in five satellites' directories. Later replays keep the list. A listed version counts as one with a rival, so it needs three disks or the reader's log, and otherwise goes to `unconfirmed/`.

A generation number was rejected: a satellite that loses its disk would lose the number, and its later copies would look outdated. A list that excludes its versions outright was rejected too, because an extension can compute the same weights again.
The first version kept such a repeated digest in the list, and the independent checker found that a listing disk alone then no longer proved its versions. It is now removed once the drain is replaced.
An extension by an earlier release has no list, and still needs `before-rewind/`.

## Test

`test_disks_alone_expose_a_drain_that_an_extension_has_not_replaced` in `tests/experiment/test_outdated_disks.py`, and the tests of discarded digests in `tests/verify/test_recovered_chain.py`
