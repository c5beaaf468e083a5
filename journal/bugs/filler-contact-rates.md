# Filler contacts replaced the rates of a plan file

## Found by

A job with `links.always_connected` on a sampled contact plan.

## Symptom

Relays with continuous coverage got filler contacts. The verdict reported a link at 2082% of its rate.

## Cause

Each boundary between adjacent rows counted as a gap. A filler is also merged with the rows of its link that it overlaps, at the rate of the first. The likely cause of the violation, not confirmed, is that rows with equal starts are sorted differently in two blocks.

## Fix

Adjacent rows of one link are joined before the search for gaps, except in jobs of former formats. The merged rate at a real gap has [a later fix](filler-replaces-rate.md).

## Test

`test_rate_steps_need_no_filler_contacts` in `tests/contacts/test_sampled_rows.py`, and `test_filler_contact_keeps_the_planned_rates`.
