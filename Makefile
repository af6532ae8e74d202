PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
# The build needs the installed version of Numba, or the kernels that it compiles are ignored.
CONSTRAINTS := PIP_CONSTRAINT=constraints.txt PIP_BUILD_CONSTRAINT=constraints.txt
PIP_INSTALL := $(CONSTRAINTS) $(BIN)/pip install --quiet --disable-pip-version-check
FROM_SOURCE := PYTHONPATH=$(CURDIR)/src
# Two workers per core, because the tests of paced runs mostly wait.
PYTEST := $(BIN)/pytest --quiet --numprocesses $$((2 * $$(nproc))) --maxprocesses 8
# These replace functions or pass substitute objects, which the compiled modules ignore or reject.
SOURCE_TESTS := tests/ltp tests/store $(patsubst %,tests/%.py,analysis/test_audit_broken_nodes \
	cluster/test_payload_evidence protocol/test_agent_pair protocol/test_class_plans \
	protocol/test_range_queue report/test_causes solvers/test_quotas verification/test_call_graph \
	verification/test_fault_simulation emulator/test_tentative_releases protocol/test_long_lists)
SOURCE_CASES := tests/cluster/test_control.py::test_no_admission_time_exceeds_the_time_of_a_hold \
	tests/protocol/test_incomplete_products.py::test_fast_link_into_a_full_relay_does_not_repeat_the_selection

.PHONY: install install-dev demo test test-fast test-lowest lint

install: $(VENV)/.installed

install-dev: $(VENV)/.installed-dev

$(BIN)/pip:
	$(PYTHON) -m venv $(VENV)

$(VENV)/.installed: pyproject.toml constraints.txt $(shell find src -name '*.py') | $(BIN)/pip
	@echo "Installing; with a C compiler, the build takes a few minutes."
	$(PIP_INSTALL) .
	touch $@

$(VENV)/.installed-dev: pyproject.toml constraints.txt | $(BIN)/pip
	$(PIP_INSTALL) ".[dev]"
	touch $@ $(VENV)/.installed

demo: DEMO := runs/demo-$(shell date +%Y%m%d-%H%M%S)
demo: install
	$(BIN)/lighttime generate halcyon --out $(DEMO)/halcyon
	$(BIN)/lighttime run $(DEMO)/halcyon --duration 1d --require-delivery --out $(DEMO)/run
	$(BIN)/lighttime report $(DEMO)/run

test: $(VENV)/.installed-dev install
	$(PYTEST) $(addprefix --ignore=,$(SOURCE_TESTS)) $(addprefix --deselect=,$(SOURCE_CASES))
	$(FROM_SOURCE) $(PYTEST) $(SOURCE_TESTS) $(SOURCE_CASES)

# Runs on the source tree, so an edit needs no new installation. `TESTS=tests` selects all tests.
test-fast: TESTS := $(addprefix tests/,ledger ltp plan protocol scenario solvers store)
test-fast: $(VENV)/.installed-dev
	$(FROM_SOURCE) $(PYTEST) $(TESTS)

# The main job, on the lowest version of each dependency that pyproject.toml permits.
test-lowest: LOWEST := build/lowest
test-lowest:
	$(PYTHON) -m venv $(LOWEST)
	sed -n '/^dependencies/,/^]/s/^    "\(.*\)>=\(.*\)",$$/\1==\2/p' pyproject.toml > $(LOWEST)/constraints.txt
	$(LOWEST)/bin/pip install --quiet --disable-pip-version-check --no-compile 'setuptools>=77'
	LIGHTTIME_COMPILE=0 $(LOWEST)/bin/pip install --quiet --disable-pip-version-check --no-compile \
		--no-build-isolation \
		--constraint $(LOWEST)/constraints.txt . hypothesis pytest pytest-timeout pytest-xdist
	$(LOWEST)/bin/pytest --quiet tests/docs/test_tutorial.py tests/ledger tests/transport

lint: $(VENV)/.installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(FROM_SOURCE) $(BIN)/lint-imports
