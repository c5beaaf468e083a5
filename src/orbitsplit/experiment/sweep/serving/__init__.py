"""`sweep --cluster` on a store: the command serves it, and each Dask worker starts one worker process."""
