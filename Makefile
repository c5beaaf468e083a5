PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
PIP_INSTALL := $(BIN)/python -m pip install --quiet --no-compile --constraint constraints.txt
NATIVE_SOURCES := $(wildcard src/orbitsplit/learning/kernels/native/*.[ch])
PYTEST := $(BIN)/python -m pytest --numprocesses=$$(nproc) --maxprocesses=32 --dist=worksteal

.PHONY: run test test-quick lint benchmark docs install

run: install
	$(BIN)/orbitsplit sweep examples/demo/sweep.toml --output runs/demo-$$(date +%Y%m%d-%H%M%S)-$$$$

test: install
	$(PYTEST) $(PYTEST_ARGUMENTS)

test-quick: install
	$(PYTEST) --quick $(PYTEST_ARGUMENTS)

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

benchmark: install
	$(BIN)/python benchmarks/run_benchmark.py $(BENCHMARK_ARGUMENTS)

docs: install
	$(BIN)/python -m orbitsplit.scenario.reference docs/reference/scenario.md

install: $(INSTALLED)

# The editable installation also compiles the C extension, if there is a compiler. pip would compile
# the bytecode on one core, and without it each command takes seconds longer where Python writes none.
$(INSTALLED): pyproject.toml setup.py constraints.txt $(NATIVE_SOURCES)
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11 or newer is required; try make PYTHON=python3.11")'
	@echo "Installing orbitsplit and its pinned dependencies into .venv"
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(PIP_INSTALL) setuptools
	$(PIP_INSTALL) --no-build-isolation --editable '.[bucket,cluster,privacy,tensorboard,dev]'
	$(BIN)/python -m compileall -qq -j0 .venv/lib src || true  # Some libraries hold files for other Python versions.
	touch $@
