PYTHON ?= python3
BIN := .venv/bin
EXTRAS := dev,bench,s3,examples,ray,mpi,packages,docs,deploy
# Every test starts several worker processes of its own. So there are three jobs to four cores,
# and at most one to 4 GiB. journal/test-budget.md has the figures.
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemTotal/ { n = cores * 3 / 4; room = $$2 / 2^22; \
	n = n < room ? n : room; print n < 3 ? 3 : int(n) }' /proc/meminfo)
# The tests start thousands of processes. None should compile the source again, or start a BLAS
# thread for each core.
PYTEST := env -u PYTHONDONTWRITEBYTECODE OPENBLAS_NUM_THREADS=1 $(BIN)/pytest -q

.PHONY: setup demo lint rules movement recovery

setup: .venv/.installed

# pip would compile on one core. Like pip, we pass over any file that does not compile.
.venv/.installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-compile --constraint constraints.txt --editable ".[$(EXTRAS)]"
	rm -rf .venv/lib/*/site-packages/tests  # GCM-Filters installs its own, which would hide ours
	$(BIN)/python -W ignore -m compileall -qq -j $$(nproc) -x /tests/ .venv/lib src || true
	$(BIN)/python -c "import xclim"  # Tests that filled Numba's cache all at once could spoil it.
	touch $@

# The library alone, with none of the tools and peers that the tests need.
.venv/.library: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-compile --constraint constraints.txt --editable .
	touch $@

demo: .venv/.library
	$(BIN)/python benchmarks/main_job.py --size 16x4x96x200 --mesh 2x3 --machines 3

lint: setup
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo
	$(BIN)/python -m tests.limits

.PHONY: docs
docs: setup
	$(BIN)/python -m docs.write_rules
	$(BIN)/python -m docs.write_help

# An extra that only one target needs.
.venv/.extra-%: .venv/.installed
	$(BIN)/pip install --quiet --constraint constraints.txt --editable ".[$*]"
	touch $@

# Builds build/site/index.html, and runs every example in it. See docs/writing-docs.md.
.PHONY: site
site: setup
	rm -rf build/site build/doctrees
	$(BIN)/sphinx-build --quiet --fail-on-warning -c docs/tools -d build/doctrees . build/site
	$(PYTEST) -n 3 docs/tools

# What can be checked of the files in deploy/ without running them.
.PHONY: deploy
deploy: setup tools
	$(PYTEST) deploy/tests

# What to run before each merge. It leaves out the cases, the measured tests, and these folders of
# faults and campaigns. TESTS adds the whole of some paths, as in: make quick TESTS=tests/io/store
NOT_QUICK := chaos cluster driver/recovery fuzzing io/store net programs
.PHONY: quick quick-tests
quick:
	@$(MAKE) --no-print-directory -j2 lint quick-tests
	$(if $(TESTS),$(PYTEST) --isolate $(TESTS))
quick-tests: setup tools
	$(PYTEST) -n $(JOBS) -m "not measured" --ignore-glob "*/cases_*.py" $(NOT_QUICK:%=--ignore tests/%)

# Each file has a new process, and each test of faults or of time has cores of its own. It uses every
# core that taskset allows, and ignores JOBS. ALSO names more targets, which run beside the tests.
# Durations and failures are written to build/tests as it goes.
.PHONY: test
test:
	@$(MAKE) --no-print-directory -j2 setup tools
	$(PYTEST) --isolate --also "lint $(ALSO) newest" --durations 20

# A new test of faults or of time must give the same outcome 20 times under load, as in:
# make admit TESTS="tests/cluster/test_faults.py -k NAME"
.PHONY: admit
admit: setup tools
	$(subst pytest -q,python -m tests.admit,$(PYTEST)) $(TESTS)

# The built wheel in a new environment: on the newest Python here with no pins, or on the oldest with
# the lowest versions allowed. TESTS replaces the sample, as in: make oldest TESTS="tests -n 8"
.PHONY: newest oldest
newest oldest: setup
	$(BIN)/python -m tests.release.installed $@ $(TESTS)

# Earlier releases' stores and examples, the wheel with no pins, and `make demo` in a fresh clone.
.PHONY: upgrading
upgrading: setup
	$(BIN)/python -m tests.release.upgrading

.PHONY: hooks
hooks: .venv/.extra-release
	$(BIN)/pre-commit install

# The tests again, counting the lines run in every process. It fails below the floor in pyproject.toml.
.PHONY: coverage
coverage: .venv/.extra-release tools
	rm -rf build/coverage
	$(subst $(BIN)/pytest,$(BIN)/coverage run -m pytest,$(PYTEST)) -n $(JOBS) $(TESTS)
	$(BIN)/coverage combine --quiet
	rm -f build/coverage/data.*  # those left half written by processes that the tests killed
	$(BIN)/coverage report

.PHONY: release
release: test site oldest upgrading coverage
	rm -rf dist
	$(BIN)/python -m build

# Other packages' examples on our arrays, and then the tests that they ship.
SUITES ?= xarray numpy scipy sklearn
.PHONY: suites
suites: setup
	$(PYTEST) -n $(JOBS) --thorough tests/compat
	for suite in $(SUITES); do $(BIN)/python -m tests.suites.on_a_mesh $$suite -n $(JOBS) || exit; done

# The long form of every test, and the random programs. It takes hours. Its parts are below.
.PHONY: thorough
thorough: setup tools
	$(PYTEST) -n $(JOBS) --thorough --timeout 3600
	$(MAKE) programs

# The tests open pages in Chromium, and cut networks with `ip`. As root, they also run Slurm,
# and containers on it, and make file systems, and `make deploy` has systemd check our units.
SLURM := slurmctld slurmd slurm-client munge charliecloud-runtime
MKFS := btrfs-progs xfsprogs
MISSING = $(strip \
	$(if $(shell command -v chromium || command -v chromium-browser || command -v google-chrome),,chromium) \
	$(if $(shell command -v ip || true),,iproute2) \
	$(if $(shell command -v strace || true),,strace) \
	$(shell [ "$$(id -u)" != 0 ] || command -v systemd-analyze >/dev/null || echo systemd) \
	$(shell [ "$$(id -u)" != 0 ] || dpkg -s $(MKFS) >/dev/null 2>&1 || echo $(MKFS)) \
	$(shell [ "$$(id -u)" != 0 ] || dpkg -s $(SLURM) >/dev/null 2>&1 || echo $(SLURM)))
.PHONY: tools
tools:
	@[ -z "$(MISSING)" ] || { [ "$$(id -u)" = 0 ] && apt-get update -qq && \
		DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $(MISSING) >/dev/null; } || \
		{ echo "The tests need more of the system: apt install $(MISSING)"; exit 1; }

# Random programs and the main job, with many more workers killed and paused.
recovery: setup
	$(PYTEST) -n $(JOBS) --thorough --timeout 3600 tests/driver/recovery tests/cluster/test_finishing.py

# Failover in the simulator, on many more seeds and on large meshes. See tests/cluster/simulator/README.md.
.PHONY: failover
failover: setup
	$(BIN)/python -m tests.cluster.simulator --jobs $(JOBS) --first=-2000 --seeds 12000
	$(BIN)/python -m tests.cluster.simulator --jobs $(JOBS) --first=1000000 --seeds 2000
	$(BIN)/python -m tests.cluster.simulator --jobs $(JOBS) --first=2000000 --seeds 2000
	$(BIN)/python -m tests.cluster.simulator --jobs $(JOBS) --seeds 24 --machines 1000

# The rule checker's long form.
rules: setup
	$(PYTEST) -n $(JOBS) --thorough --timeout 3600 tests/ops/rules

# Every parser of a socket or a disk, on many more inputs.
.PHONY: fuzz
fuzz: setup
	$(PYTEST) -n $(JOBS) --thorough --timeout 3600 tests/fuzzing

# Random programs against NumPy, each also rerun for the same bits.
# FIRST is the first seed.
PROGRAMS ?= 10000
FIRST ?= 0
.PHONY: programs
programs: setup
	$(BIN)/python -m tests.programs.campaign --count $(PROGRAMS) --first $(FIRST)

# The memory bound for every pair of placements, a piece of over 2 GiB, and long loops.
movement: setup
	$(PYTEST) -n 2 --thorough --timeout 3600 tests/plan

# The main job against NumPy on 512 workers, and at "small" on 32.
.PHONY: main-job
main-job: setup
	$(PYTEST) --thorough --timeout 1800 tests/test_main_job.py tests/test_processes.py

# The commit protocol's larger models, a power cut at every sync, and every harm to every disk.
.PHONY: store
store: setup
	$(PYTEST) -n 4 --thorough --timeout 3600 tests/io/store

# Every fault at the default deadline, and Ray clusters in network namespaces.
.PHONY: faults
faults: setup
	$(PYTEST) -n 4 --thorough --timeout 900 tests/cluster tests/net

# The standard's own suite, on a mesh. SUITE is a checkout; see tests/api/array_api/README.md.
.PHONY: array-api
array-api: setup
	@[ -d "$(SUITE)/array_api_tests" ] || { echo "Give SUITE=<a checkout of array-api-tests>"; exit 1; }
	$(BIN)/pip install --quiet --constraint constraints.txt ndindex pytest-json-report
	cd $(SUITE) && PYTHONPATH=$(CURDIR)/tests/api/array_api ARRAY_API_TESTS_MODULE=skerry_on_a_mesh \
		ARRAY_API_TESTS_VERSION=2024.12 OPENBLAS_NUM_THREADS=1 $(CURDIR)/$(BIN)/python -m pytest -q \
		-n $(JOBS) --tb=short -W ignore --disable-deadline --derandomize -o xfail_strict=true \
		--xfails-file=$(CURDIR)/tests/api/array_api/expected_failures.txt --rootdir=. \
		--skips-file=$(CURDIR)/tests/api/array_api/left_to_chance.txt array_api_tests $(TESTS)

# The main job beside its peers, and a chart of that. About half an hour on 32 cores, with
# 128 GiB of memory. For a quick look: make bench TRIALS=small ROUNDS=1 GIB=0.25
ROUNDS ?= 3
GIB ?= 8
.PHONY: bench bench-main-job
bench: bench-main-job bench-analyses
bench-main-job: setup .venv-peers/.installed
	$(BIN)/python benchmarks/compare.py $(TRIALS) --rounds $(ROUNDS)
	$(BIN)/python benchmarks/chart.py

.venv-peers/.installed: benchmarks/peers/requirements.txt
	$(PYTHON) -m venv .venv-peers
	.venv-peers/bin/pip install --quiet --requirement $<
	touch $@

# Sixteen analyses against xarray with Dask. It needs about five times GIB of memory and of disk.
.PHONY: bench-analyses
bench-analyses: setup
	$(BIN)/python benchmarks/archive.py --gib $(GIB)

# Every promise under faults. It needs two cores for each of its 21 lanes; see tests/chaos/README.md.
.PHONY: chaos
chaos: setup
	$(BIN)/python -m tests.chaos.campaign

# A second check of the promises, which shares no code with that one. It needs root, and about
# 75 cores unless HISTORY chooses fewer worlds, as in: make history HISTORY="--worlds folder"
.PHONY: history
history: setup tools
	$(BIN)/python -m tests.history.run $(HISTORY)

# Writers, readers and the folder store on Linux's NFS client, in a guest that it makes from Debian's
# packages. It takes about three minutes.
.PHONY: nfs
nfs: setup
	$(BIN)/python -m tests.nfs.guest -m pytest -q -p no:cacheprovider tests/nfs $(TESTS)
