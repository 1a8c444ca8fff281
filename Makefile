PYTHON ?= python3
BIN := .venv/bin
BUILD_INPUTS := pyproject.toml $(wildcard src/gpsl/*/*.c src/gpsl/replica/trainer/cpu/*.[ch])
# One test worker for every three cores, and at least three: an end-to-end test starts about ten processes, which mostly wait.
WORKERS ?= $(shell $(PYTHON) -c "import os; print(max(3, min(12, len(os.sched_getaffinity(0)) // 3)))")

.PHONY: install install-xray demo bytecode test test-slow test-all test-xray test-known-issues test-wheel test-lowest-versions lint

install: .venv/installed

# timm imports torchvision, which must come from the same index as PyTorch, so it gets its own environment.
install-xray: .venv-xray/installed

.venv/installed: constraints.txt $(BUILD_INPUTS)
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint constraints.txt --editable ".[dev]"
	touch $@

.venv-xray/installed: constraints-xray.txt $(BUILD_INPUTS)
	$(PYTHON) -m venv .venv-xray
	.venv-xray/bin/pip install --quiet --constraint constraints-xray.txt --editable ".[dev,xray]"
	touch $@

demo: install
	$(BIN)/gpsl simulate --output-dir runs/demo-$$(date +%Y%m%d-%H%M%S)

# The tests start hundreds of processes. With PYTHONDONTWRITEBYTECODE, each would compile gpsl again.
bytecode: install
	$(BIN)/python -m compileall -q src

test: bytecode
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal

test-slow: bytecode
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal -m "slow and not timm"

test-all: bytecode
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal -m "not timm and not known_issue"

test-known-issues: bytecode
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal -m known_issue

# One at a time: each of these clusters holds several copies of a full-size model.
test-xray: install-xray
	.venv-xray/bin/pytest -m timm

# The development environment has every extra and the source tree, so it hides what a plain installation lacks.
test-wheel:
	PYTHON=$(PYTHON) .ci/check-wheel

test-lowest-versions: install
	.ci/check-lowest-versions

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-cache
