"""Threads may list a factory's files at once, as concurrent calls of `evaluate_run` do."""

import sys
from concurrent.futures import ThreadPoolExecutor

from orbitsplit.user_code.imports import list_source_files


def test_another_thread_may_invalidate_the_import_caches_meanwhile(tmp_path, monkeypatch):
    (path := tmp_path / "model.py").write_text("")

    class InterruptingFinder:
        def invalidate_caches(self):
            del sys.path_importer_cache["/first"]
            with ThreadPoolExecutor(1) as pool:
                pool.submit(list_source_files, str(path)).result()

    # Python deletes each entry without a finder, and both threads have listed this one.
    caches = {"/first": InterruptingFinder(), "/missing": None}
    monkeypatch.setattr(sys, "path_importer_cache", caches)
    assert list_source_files(str(path)) == {"model.py": path}
