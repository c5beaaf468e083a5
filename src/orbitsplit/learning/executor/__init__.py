"""Runs a half of a user's model as loops over cache-sized tiles of its batch.

`recording` lists PyTorch's operators in one pass. `lowering` turns them into the differentiable
operations of a `Graph`, which emit instructions. `scheduling` groups those into loops, `encoding`
assigns their memory, and `stage` runs the resulting `Program`. See journal/tile-executor.md.
"""
