"""The names of the files and directories of a run and of a sweep (docs/run-directory.md)."""

CHECKPOINT_DIRECTORY = "checkpoints"
CHECKPOINT_BLOB_DIRECTORY = f"{CHECKPOINT_DIRECTORY}/blobs"
