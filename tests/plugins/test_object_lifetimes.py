"""Code that works in a plain loop, although a job creates, forks and calls its objects otherwise."""

import logging
import threading

import numpy as np
import pytest
from tests.experiment.studies import MODEL_SETTINGS, format_model, run_study, write_study

from orbitsplit.errors import InputError
from orbitsplit.learning.plugins.algorithm import load_algorithm
from orbitsplit.learning.plugins.witness_pool import create_plugin
from orbitsplit.user_code.factories import Factory

EXTRAS_ALGORITHM = """
class Plugin:
    {default}

    def create_broadcast(self, parameters):
        return dict(norm=np.float32(0))

    def {method}

    def compute_extras(self, change, context):
        return dict(norm=self.norm)

    def update_broadcast(self, broadcast, mean_extras, summary):
        return mean_extras
"""
EARLIER_METHODS = {
    "correct_change": """correct_change(self, change, context):
        self.norm = sum(float(np.linalg.norm(value)) for value in change.values())
        return {name: min(1, 0.5 / self.norm) * value for name, value in change.items()}""",
    "correct_gradient": """correct_gradient(self, name, gradient, parameter, context):
        self.norm = np.linalg.norm(gradient)
        return gradient""",
    "compute_loss": """compute_loss(self, logits, targets, context):
        self.norm = logits.norm().item()
        return logits.square().mean()""",
}
LAZY_LAYER_ALGORITHM = """
import torch

class Plugin:
    blur = None

    def augment_batch(self, clips, targets, context):
        if self.blur is None:
            self.blur = torch.nn.Conv2d(1, 1, 3, padding=1, bias=False).requires_grad_(False)
            self.blur.weight.fill_(1 / 9)
        return self.blur(clips) + 0.1 * torch.randn_like(clips), targets
"""
SERIALIZING_CODEC = """
import io, math, pickle, torch

class Plugin:
    def count_bytes(self, shape):
        return 4 * math.prod(shape) + 4096

    def encode_tensor(self, tensor):
        self.tensor, stream = torch.tensor(tensor), io.BytesIO()
        {save}(self.tensor, stream)
        return stream.getvalue()

    def decode_tensor(self, data, shape):
        return {load}(io.BytesIO(data))
"""


@pytest.fixture
def logger():
    logger = logging.getLogger("plugin_log")
    yield logger
    for handler in list(logger.handlers):
        logger.removeHandler(handler)
        handler.close()


def create_logging_plugins(write_plugin, directory, file_name_expression):
    source = f"""
        import logging, uuid

        logger = logging.getLogger("plugin_log")
        logger.addHandler(logging.FileHandler("{directory}/module.log"))

        class Plugin:
            def __init__(self):
                logger.addHandler(logging.FileHandler("{directory}/" + {file_name_expression}))
        """
    factory = Factory("factory", write_plugin(source), None)
    for _ in range(5):
        create_plugin(factory)


def write_extras_algorithm(write_plugin, method_name, default=""):
    source = EXTRAS_ALGORITHM.format(method=EARLIER_METHODS[method_name], default=default)
    return {"training.algorithm_factory": write_plugin(source), "stop.max_versions": 2}


def test_log_handlers_do_not_accumulate(write_plugin, tmp_path, logger):
    logger.addHandler(logging.FileHandler(tmp_path / "caller.log"))
    create_logging_plugins(write_plugin, tmp_path, "'object.log'")
    logger.warning("record")
    assert len(logger.handlers) == 3
    assert [path.read_text() for path in tmp_path.glob("*.log")] == ["record\n"] * 3


def test_log_handlers_with_unique_file_names_do_not_accumulate(write_plugin, tmp_path, logger):
    create_logging_plugins(write_plugin, tmp_path, "uuid.uuid4().hex")
    assert len(logger.handlers) == 2


def test_log_handlers_of_a_method_do_not_accumulate(write_plugin, tmp_path, logger):
    source = f"""
        import logging

        class Plugin:
            def open_log(self):
                logging.getLogger("plugin_log").addHandler(logging.FileHandler("{tmp_path}/log"))
        """
    factory = Factory("factory", write_plugin(source), None)
    for _ in range(5):
        create_plugin(factory).open_log()
    assert len(logger.handlers) <= 2


@pytest.mark.parametrize("method_name", ["correct_change", "correct_gradient"])
def test_extras_read_an_attribute_of_their_round(run_tiny, write_plugin, tmp_path, method_name):
    versions = []
    for name, default in (("actual", ""), ("expected", "norm = 0")):
        run = run_tiny(name, write_extras_algorithm(write_plugin, method_name, default))
        assert run.summary["status"] == "finished"
        paths = sorted((tmp_path / name / "versions").glob("*.safetensors"))
        versions.append([path.read_bytes() for path in paths])
    assert len(versions[0]) >= 3 and versions[0] == versions[1]


@pytest.mark.xfail(strict=True, raises=InputError, reason="the shapes are needed without a batch")
def test_extras_read_an_attribute_of_the_loss(run_tiny, write_plugin):
    run = run_tiny("run", write_extras_algorithm(write_plugin, "compute_loss"))
    assert run.summary["status"] == "finished"


def test_refusal_of_extras_explains_the_first_call(load_tiny, write_plugin):
    scenario = load_tiny(write_extras_algorithm(write_plugin, "compute_loss"))
    with pytest.raises(InputError, match=r"no attribute 'norm'.*compute_loss"):
        load_algorithm(scenario, {"weight": np.ones(3, np.float32)}, ())


@pytest.mark.xfail(strict=True, raises=InputError, reason="the constructor draws random values")
def test_random_augmentation_caches_a_layer(run_tiny, write_plugin):
    run = run_tiny("run", {"training.algorithm_factory": write_plugin(LAZY_LAYER_ALGORITHM)})
    assert run.summary["status"] == "finished"


def test_refusal_of_a_pickled_tensor_names_a_working_alternative(run_tiny, write_plugin):
    def run_codec(save, load):
        factory = write_plugin(SERIALIZING_CODEC.format(save=save, load=load))
        return run_tiny(save, {"training.update_codec_factory": factory, "stop.max_versions": 2})

    with pytest.raises(InputError, match=r"memory address.*torch\.save"):
        run_codec("pickle.dump", "pickle.load")
    assert run_codec("torch.save", "torch.load").summary["status"] == "finished"


def test_no_layer_is_called_without_its_thread(tmp_path, monkeypatch, request):
    """TensorBoard's `SummaryWriter` deadlocks in a process that lacks its thread."""
    test_finished = threading.Event()
    monkeypatch.setattr("sys.test_finished", test_finished, raising=False)
    request.addfinalizer(test_finished.set)
    header = f"""
        import sys, threading

        test_finished = getattr(sys, "test_finished", threading.Event())
        thread = threading.Thread(target=test_finished.wait, daemon=True)
        thread.start()

        def record_thread_state():
            with open("{tmp_path}/states.txt", "a") as stream:
                print(thread.is_alive(), file=stream)
            return 1
        """
    source = format_model(header, gain="1", factor="record_thread_state()")
    write_study(tmp_path, MODEL_SETTINGS, {"model.py": source})
    run_study(tmp_path, process_limit=4)
    assert set((tmp_path / "states.txt").read_text().split()) == {"True"}


@pytest.mark.parametrize(
    "header",
    [
        """
        import concurrent.futures

        executor = concurrent.futures.ThreadPoolExecutor(1)

        def compute_factor():
            return executor.submit(int, 1).result(timeout=120)
        """,
        """
        import queue, threading

        class Writer(threading.Thread):
            def run(self):
                while True:
                    requests.get().put(1)

        requests, writer = queue.Queue(1), Writer(daemon=True)
        writer.start()

        def compute_factor():
            requests.put(reply := queue.Queue(), timeout=120)
            return reply.get(timeout=120) * bool(writer)
        """,
    ],
    ids=["executor", "queue"],
)
def test_layer_gets_an_answer_from_its_thread(tmp_path, header):
    source = format_model(header, gain="1", factor="compute_factor()")
    write_study(tmp_path, MODEL_SETTINGS, {"model.py": source})
    assert run_study(tmp_path, process_limit=4).summary["status"] == "finished"
