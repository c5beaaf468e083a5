PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
PIP_INSTALL := $(BIN)/python -m pip install --quiet --no-compile --constraint constraints.txt
NATIVE_SOURCES := $(wildcard src/orbitsplit/learning/kernels/native/*.[ch])
# Compiling these on every start would add seconds to each command where Python writes no bytecode.
PRECOMPILED_MODULES := orbitsplit.cli.main, orbitsplit.cli.progress, orbitsplit.experiment.tasks, \
	orbitsplit.experiment.report, matplotlib.backends.backend_pdf

.PHONY: run test lint benchmark docs install

run: install
	$(BIN)/orbitsplit sweep examples/demo/sweep.toml --output runs/demo-$$(date +%Y%m%d-%H%M%S)-$$$$

test: install
	$(BIN)/python -m pytest --numprocesses=$$(nproc) --maxprocesses=8 --dist=worksteal $(PYTEST_ARGUMENTS)

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

benchmark: install
	$(BIN)/python benchmarks/run_benchmark.py $(BENCHMARK_ARGUMENTS)

docs: install
	$(BIN)/python -m orbitsplit.scenario.reference docs/scenario.md

install: $(INSTALLED)

# The editable installation also compiles the C extension, if there is a compiler.
$(INSTALLED): pyproject.toml setup.py constraints.txt $(NATIVE_SOURCES)
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11 or newer is required; try make PYTHON=python3.11")'
	@echo "Installing orbitsplit and its pinned dependencies into .venv"
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(PIP_INSTALL) setuptools
	$(PIP_INSTALL) --no-build-isolation --editable '.[cluster,tensorboard,dev]'
	env -u PYTHONDONTWRITEBYTECODE $(BIN)/python -c 'import $(PRECOMPILED_MODULES)'
	touch $@
