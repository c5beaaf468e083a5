"""A factory's modules are its own, whatever the process has imported before."""

import os
import pickle
import py_compile
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from tests.experiment.studies import write_files
from tests.user_code.factory_loading import load_factory

from orbitsplit.user_code.factories import Factory
from orbitsplit.user_code.module_copies import ModuleCopies

# The body of `create`, and the file that defines `VALUE`
LAYOUTS = {
    "module": ("import helper\nreturn helper.VALUE", "helper.py"),
    "package": ("from library import VALUE\nreturn VALUE", "library/values.py"),
    "namespace": ("import space.values\nreturn space.values.VALUE", "space/values.py"),
    "computed": (
        "import importlib\nreturn importlib.import_module('space.' + 'values').VALUE",
        "space/values.py",
    ),
    "own search path": (
        "import sys\nsys.path.insert(0, os.path.dirname(__file__) + '/vendor')\n"
        "import helper\nreturn helper.VALUE",
        "vendor/helper.py",
    ),
    "search path through a library": (
        "import site\nsite.addsitedir(os.path.dirname(__file__) + '/vendor')\n"
        "import helper\nreturn helper.VALUE",
        "vendor/helper.py",
    ),
    "module table": ("import helper, sys\nreturn sys.modules['helper'].VALUE", "helper.py"),
    "reload": ("import helper, importlib\nreturn importlib.reload(helper).VALUE", "helper.py"),
    "by a library": ("import pydoc\nreturn pydoc.locate('helper.VALUE')", "helper.py"),
    "thread": (
        "from concurrent.futures import ThreadPoolExecutor\n"
        "return ThreadPoolExecutor(1).submit(lambda: __import__('helper').VALUE).result()",
        "helper.py",
    ),
}


def write_factory(directory, layout, value):
    body, name = LAYOUTS[layout]
    source = "import os\ndef create():\n    " + body.replace("\n", "\n    ")
    files = {"main.py": source, "library/__init__.py": "from .values import *"}
    write_files(directory, files | {name: f"VALUE = {value}"})
    return f"{directory}/main.py:create"


def create_value(specification):
    return Factory("factory", specification, None).create_isolated_object(ModuleCopies())


@pytest.mark.parametrize("layout", LAYOUTS)
def test_modules_of_one_name_stay_apart(tmp_path, monkeypatch, layout):
    specifications = [write_factory(tmp_path / str(value), layout, value) for value in range(3)]
    monkeypatch.chdir(tmp_path / "0")
    monkeypatch.syspath_prepend(tmp_path / "0")
    search_path = list(sys.path)
    assert list(map(create_value, specifications)) == [0, 1, 2]
    assert [Factory("factory", item, None).create_object() for item in specifications] == [0, 1, 2]
    assert sys.path == search_path
    assert sys.modules.keys().isdisjoint({"helper", "library", "space", "main"})


@pytest.mark.parametrize("layout", LAYOUTS)
def test_edit_is_used_although_the_bytecode_seems_current(tmp_path, layout):
    specification, path = write_factory(tmp_path, layout, 1), tmp_path / LAYOUTS[layout][1]
    py_compile.compile(path)
    assert Factory("factory", specification, None).create_object() == 1
    time_ns = path.stat().st_mtime_ns
    path.write_text("VALUE = 2")
    os.utime(path, ns=(time_ns, time_ns))
    assert Factory("factory", specification, None).create_object() == 2


def test_callers_module_is_neither_used_nor_replaced(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "helper", own_module := type(sys)("helper"))
    assert load_factory(write_factory(tmp_path, "module", 1))() == 1
    assert sys.modules["helper"] is own_module


def test_working_directory_does_not_shadow_a_namespace_package(tmp_path, monkeypatch):
    write_files(tmp_path, {"space/__init__.py": "", "space/values.py": "VALUE = 0"})
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    assert create_value(write_factory(tmp_path / "study", "namespace", 1)) == 1


def test_threads_load_their_own_modules(tmp_path):
    barrier = threading.Barrier(4)

    def load_value(value):
        specification = write_factory(tmp_path / str(value), "package", value)
        barrier.wait()
        return create_value(specification)

    with ThreadPoolExecutor(4) as threads:
        assert list(threads.map(load_value, range(12))) == list(range(12))


def test_object_of_a_users_class_is_pickled_with_the_same_bytes_everywhere(tmp_path):
    files = {
        "main.py": """
            import pickle
            from rows import Row

            def create():
                return pickle.dumps(Row(1)), pickle.loads(pickle.dumps(Row(2))) == Row(2)
            """,
        "rows.py": """
            from __future__ import annotations
            import dataclasses

            @dataclasses.dataclass
            class Row:
                value: int
            """,
    }
    first, second = (
        create_value(f"{write_files(tmp_path / name, files)}/main.py:create") for name in "ab"
    )
    assert first == second
    assert first[1]
    row = load_factory(f"{tmp_path}/a/main.py:Row")(3)
    assert pickle.loads(pickle.dumps(row)) == row
