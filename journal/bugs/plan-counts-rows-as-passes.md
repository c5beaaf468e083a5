# `plan` counted each row as a pass

## Found by

The independent test of the clients.

## Symptom

A plan whose rate changes within a pass showed 3,084 passes of 30 s, instead of 131 with a median of 744 s.

## Cause

The fix in adjacent-contacts-pass-window.md reached only W.

## Fix

The summary joins a link's adjacent rows too.

## Test

`tests/contacts/test_previewed_passes.py`.
