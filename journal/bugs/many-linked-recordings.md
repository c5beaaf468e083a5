# Over 1,000 symbolic links permitted their whole directories

## Symptom

Found by reading. With over 1,000 links under `data.root_path`, a factory could read any file beside their targets. No digest covers such a file, so an edit of it went unnoticed by a resume.

## Cause

The permitted paths were derived from the resolved files, and replaced by their directories to limit their number.

## Fix

The target of each link is permitted, whether it is a file or a directory.

The same scan now gives the names, sizes and links. The first digest of 50,000 small files fell from 32 to 1.8 CPU-s: each read had allocated a block of 32 MiB, in eight threads that waited for each other.

## Test

`tests/data/test_dataset_factory.py::test_links_permit_exactly_their_targets`.
