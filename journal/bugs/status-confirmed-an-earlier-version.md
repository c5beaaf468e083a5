# A status of a later version confirmed an earlier one

## Found by

An independent test of further attempts with carriers, on a contact plan built from the code.

## Symptom

A sensor that had moved and restarted adopted version 0 after version 1, against P1. Without the restart, a sweep's job failed with "sensors have refuted a submitted plan", and `runtime.cell_lookahead` changed the result.

## Cause

A relay kept the time of its last answered nonce, and applied it to whichever version it next trained on. That relied on `_minimum_version` to exclude versions below the one that the reply had named.
A further attempt after a refusal from an older status lowers that minimum again.

## Fix

The reply itself confirms the held version, and only if it names no later one. The only other use of that time is a download, which is never below `_adoptable_version`, and that never falls.

## Cost

A status that arrives during a training no longer confirms that training's base for a further attempt. Nothing changes without carriers, where no reply arrives then.

## Test

`test_status_of_a_later_version_does_not_confirm_the_base_of_an_attempt`
