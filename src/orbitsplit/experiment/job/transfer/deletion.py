"""Deletes a job's objects. Manifests go first, so that none outlasts a pack that it names."""

from collections.abc import Collection, Iterable

from orbitsplit.experiment.job.transfer.keys import (
    Epoch,
    format_job_prefix,
    format_result_key,
    is_manifest_key,
    parse_job_key,
    read_optional_manifest,
)
from orbitsplit.experiment.store import Store, read_manifest
from orbitsplit.experiment.store.concurrency import call_concurrently


def delete_job_objects(store: Store, job_name: str, last_epoch: int, kept_key: str = "") -> None:
    """Delete the objects up to `last_epoch`, whose complete result is verified.

    Without `kept_key`, that result is installed and synced. Otherwise the result `kept_key`, its packs
    and all artifacts stay, and so does every pack that a later epoch's manifest names.
    """
    keys = store.list_keys(format_job_prefix(job_name))
    old_keys = {key for key in keys if parse_job_key(key)[1] <= last_epoch}
    if kept_key:
        old_keys -= {kept_key, *read_manifest(store, kept_key).list_pack_keys()}
        old_keys = {key for key in old_keys if key.split("/")[3] != "artifacts"}
    for key in keys:
        if is_manifest_key(key) and parse_job_key(key)[1] > last_epoch:
            old_keys -= read_optional_manifest(store, key).list_pack_keys()
    _delete_objects(store, old_keys)


def delete_superseded_objects(
    store: Store, epoch: Epoch, keys: Iterable[str], kept_keys: Collection[str]
) -> None:
    """Delete those of the epoch's `keys` that neither the manifests `kept_keys` nor its result need."""
    old_keys = set(keys).difference(kept_keys)
    for key in (*kept_keys, format_result_key(epoch.job_name, epoch.number)):
        if old_keys:
            old_keys -= read_optional_manifest(store, key).list_pack_keys()
    _delete_objects(store, old_keys)


def _delete_objects(store: Store, keys: set[str]) -> None:
    manifest_keys = set(filter(is_manifest_key, keys))
    for batch in (manifest_keys, keys - manifest_keys):
        call_concurrently(store.delete_object, batch)
