# A layer with a pydantic attribute crashed the model's check

## Found by

The independent test of the clients.

## Symptom

The command exited with 1 and a traceback that ended in PydanticUserError.

## Cause

The search for hidden state read `__dict__` of a placeholder whose `__getattr__` raises another error than AttributeError.

## Fix

That read is inside the block whose failure falls back to the garbage collector's references.

## Test

`tests/learning/test_opaque_attributes.py`.
