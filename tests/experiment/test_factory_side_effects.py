"""Factories that keep caches and logs, or load code through a library."""

import copy
import pickle
import subprocess
import sys

import pytest
import torch
from tests.experiment.studies import (
    MODEL_SETTINGS,
    format_model,
    run_study,
    write_files,
    write_study,
)
from tests.user_code.factory_loading import load_factory

from orbitsplit import InputError

EXTENSION = {"resume": True, "overrides": {"stop.max_versions": 3}}
TABLE = "class Table:\n    gain = 2\n"
PICKLE_CACHE = """
import pickle
PATH = Path(__file__).with_name("cache.pkl")
if not PATH.exists():
    PATH.write_bytes(pickle.dumps(Table()))
GAIN = pickle.loads(PATH.read_bytes()).gain
"""
SQLITE_LOG = """
import sqlite3
def log_call():
    with sqlite3.connect(Path(__file__).with_name("log.db")) as database:
        database.execute("create table if not exists calls(value)")
        database.execute("insert into calls values (1)")
    return 1
"""


@pytest.mark.parametrize("header", [TABLE, "from tables import Table\n"])
def test_pickled_class_loads_after_an_edit_of_the_factory(tmp_path, header):
    source = format_model(header + PICKLE_CACHE)
    write_study(tmp_path, MODEL_SETTINGS, {"model.py": source, "tables.py": TABLE})
    run_study(tmp_path, "first")
    write_files(tmp_path, {"model.py": f"{source}# another version\n"})
    assert run_study(tmp_path, "second").load_model()[0][0].gain == 2


def test_class_that_an_earlier_release_pickled_loads(tmp_path):
    source = format_model(TABLE + PICKLE_CACHE)
    write_files(tmp_path, {"model.py": source})
    (tmp_path / "cache.pkl").write_bytes(b"corbitsplit_factory_0123456789abcdef\nTable\n)R.")
    assert load_factory(f"{tmp_path}/model.py:create")((1, 12, 12), 4)[0][0].gain == 2


@pytest.mark.parametrize("imports", ["", "import tables\n"])
def test_module_of_a_hub_repository_loads_and_is_an_input(tmp_path, imports):
    gain = "torch.hub.load(str(Path(__file__).with_name('repository')), 'gain', source='local')"
    files = {
        "model.py": format_model(gain=gain),
        "tables.py": TABLE,
        "repository/hubconf.py": f"{imports}from gains import GAIN\ndef gain():\n    return GAIN",
        "repository/gains.py": "GAIN = 2",
    }
    run, search_path = run_study(write_study(tmp_path, MODEL_SETTINGS, files)), list(sys.path)
    assert run.load_model()[0][0].gain == 2
    assert sys.path == search_path
    write_files(tmp_path, {"repository/gains.py": "GAIN = 3"})
    with pytest.raises(InputError, match=r"gains\.py"):
        run_study(tmp_path, **EXTENSION)
    assert run.load_model()[0][0].gain == 2


def test_database_that_the_factory_logs_to_is_no_input(tmp_path):
    write_study(
        tmp_path, MODEL_SETTINGS, {"model.py": format_model(f"{SQLITE_LOG}GAIN = log_call()")}
    )
    for name in ("first", "second"):
        assert run_study(tmp_path, name).summary["status"] == "finished"
    run = run_study(tmp_path, "first", **EXTENSION)
    assert run.summary["status"] == "finished"
    assert run.load_model()[0][0].gain == 1


PICKLED_LAYERS = """
import dataclasses, enum, functools

class Mode(enum.Enum):
    FAST = 3

@dataclasses.dataclass
class Options:
    mode: Mode
    functions: list

def scale(value, factor):
    return value * factor

def add_one(module, inputs, output):
    return output + 1

GAIN = Options(Mode.FAST, [functools.partial(scale, factor=2), Options])
"""
LOAD_PICKLES = """
import pickle, sys, torch
from library import layers
clips = torch.ones(2, 1, 12, 12)
for model in (torch.load("model.pt", weights_only=False), pickle.load(open("model.pkl", "rb"))):
    assert type(model[0][0]) is layers.Gain and model[0][0].gain.mode is layers.Mode.FAST
    assert torch.equal(model(clips), torch.load("logits.pt"))
assert not [name for name in sys.modules if name.startswith("orbitsplit")]
"""


def test_pickle_of_a_loaded_model_loads_in_another_program(tmp_path):
    source = format_model(PICKLED_LAYERS, factor="self.gain.functions[0](self.gain.mode.value)")
    hook = "front[1].register_forward_hook(add_one)\n    return nn.Sequential(front"
    files = {
        "model.py": "from library.layers import create",
        "library/__init__.py": "",
        "library/layers.py": source.replace("return nn.Sequential(front", hook),
    }
    model = run_study(write_study(tmp_path, MODEL_SETTINGS, files)).load_model()
    torch.save(model(torch.ones(2, 1, 12, 12)), tmp_path / "logits.pt")
    torch.save(model, tmp_path / "model.pt")
    (tmp_path / "model.pkl").write_bytes(pickle.dumps(copy.deepcopy(model)))
    subprocess.run([sys.executable, "-c", LOAD_PICKLES], cwd=tmp_path, check=True)
    # This process cannot import `library`, and may have loaded another study's.
    for layer in (pickle.loads(pickle.dumps(model))[0][0], copy.copy(model[0][0])):
        assert type(layer) is type(model[0][0])
        assert layer.gain.functions[1] is type(model[0][0].gain)
