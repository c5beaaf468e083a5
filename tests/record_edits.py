"""Changes a run's files as if their writer had, so that no checksum reports the change."""

import json

from orbitsplit.records.checksums import replace_record
from orbitsplit.records.record_reader import strip_checksum


def read_embedded_json(path):
    """Return the object without its checksum, so that it is read as it is once written again."""
    return json.loads(strip_checksum(path.read_bytes()))


def write_run_info(directory, info):
    replace_record(directory, "run.json", json.dumps(info).encode())
