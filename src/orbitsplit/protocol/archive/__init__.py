"""The archive: three satellites in different domains each hold every committed version.

Versions are divided into shards, each with its own holders. So a lost satellite held only a small
part of a long job, and different shards are repaired in parallel. See journal/archive.md.
"""
