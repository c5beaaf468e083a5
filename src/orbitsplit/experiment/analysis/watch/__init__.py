"""`orbitsplit watch`: pages of a run or sweep that update while it works."""
