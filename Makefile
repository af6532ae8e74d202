PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
# The build needs the installed version of Numba, or the kernels that it compiles are ignored.
CONSTRAINTS := PIP_CONSTRAINT=constraints.txt PIP_BUILD_CONSTRAINT=constraints.txt
PIP_INSTALL := $(CONSTRAINTS) $(BIN)/pip install --quiet --disable-pip-version-check
# Tests and linters read the source tree, so they need no rebuild after an edit.
FROM_SOURCE := PYTHONPATH=$(CURDIR)/src
# Two workers per core, because the tests of paced runs mostly wait.
PYTEST := $(BIN)/pytest --quiet --numprocesses $$((2 * $$(nproc))) --maxprocesses 8
# These pass substitute objects, which the compiled modules do not accept.
SOURCE_ONLY_TESTS := $(patsubst %,tests/protocol/test_%.py,agent_pair class_plans range_queue)
INSTALLED_TESTS := tests/docs/test_readme.py \
	$(filter-out $(SOURCE_ONLY_TESTS),$(wildcard tests/emulator/test_*.py tests/protocol/test_*.py))
TUTORIAL_TEST := tests/docs/test_tutorial.py

.PHONY: install install-dev demo test test-installed test-lowest test-remaining lint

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

test: $(VENV)/.installed-dev
	$(FROM_SOURCE) $(PYTEST)

# The README's commands and the protocol tests, on the compiled modules.
test-installed: $(VENV)/.installed-dev install
	@$(PYTEST) $(INSTALLED_TESTS)

# The main job, on the lowest version of each dependency that pyproject.toml permits.
test-lowest: LOWEST := build/lowest
test-lowest:
	$(PYTHON) -m venv $(LOWEST)
	sed -n '/^dependencies/,/^]/s/^    "\(.*\)>=\(.*\)",$$/\1==\2/p' pyproject.toml > $(LOWEST)/constraints.txt
	$(LOWEST)/bin/pip install --quiet --disable-pip-version-check --no-compile 'setuptools>=77'
	LIGHTTIME_COMPILE=0 $(LOWEST)/bin/pip install --quiet --disable-pip-version-check --no-compile \
		--no-build-isolation \
		--constraint $(LOWEST)/constraints.txt . hypothesis pytest pytest-timeout pytest-xdist
	$(LOWEST)/bin/pytest --quiet $(TUTORIAL_TEST) tests/ledger tests/transport

# As `test`, without the tests of `test-installed` and the tutorial.
test-remaining: $(VENV)/.installed-dev
	@$(FROM_SOURCE) $(PYTEST) $(addprefix --ignore=,$(INSTALLED_TESTS) $(TUTORIAL_TEST))

lint: $(VENV)/.installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(FROM_SOURCE) $(BIN)/lint-imports
