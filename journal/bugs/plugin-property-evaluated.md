# Listing a plug-in's methods evaluated its properties

## Found by

The independent test of the clients.

## Symptom

A codec with a ratio as a property failed with `ZeroDivisionError` before its first call.

## Cause

`list_methods` called `getattr` for every name.

## Fix

It skips properties, unless they have a hook's name. No cost.

## Test

`test_property_is_not_evaluated` in tests/plugins/test_ordinary_code.py.
