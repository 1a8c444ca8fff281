PYTHON ?= python3
BIN := .venv/bin
# One test worker for every four cores: an end-to-end test starts about ten processes.
WORKERS ?= $(shell $(PYTHON) -c "import os; print(max(2, min(8, len(os.sched_getaffinity(0)) // 4)))")

.PHONY: install demo test test-all lint

install: .venv/installed

.venv/installed: pyproject.toml constraints.txt $(wildcard src/gpsl/trainer/*.[ch])
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint constraints.txt --editable ".[dev]"
	touch $@

demo: install
	$(BIN)/gpsl simulate --output-dir runs/demo-$$(date +%Y%m%d-%H%M%S)

test: install
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal

test-all: install
	$(BIN)/pytest --numprocesses $(WORKERS) --dist worksteal -m "slow or not slow"

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-cache
