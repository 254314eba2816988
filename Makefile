# `make help` lists the targets. Each one first installs the Debian packages that it lacks.

BUILD ?= build
PREFIX ?= /usr/local
PYTHON ?= /usr/bin/python3
FUZZ_SECONDS ?= 20
UPGRADE_TESTS ?= upgrade
# A compiler can take 1.5 GB, so memory may allow fewer than there are cores.
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemAvailable/ { bytes = $$2 * 1024 } \
  END { getline cap < "/sys/fs/cgroup/memory.max"; if (cap + 0 > 0 && cap < bytes) bytes = cap; \
        jobs = int(bytes / 1.5e9); print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)

compile = cmake --build $(1) --parallel $(JOBS)
# Simulations may fill the machine. Some other tests run several processes each, in real time.
SIMULATIONS = ^(budget|check|control|failures|handoff|learn|sim|stage)_test$$
ctest = ctest --test-dir $(1) --output-on-failure --timeout 1200
simulations = $(ctest) --parallel $(JOBS) --label-regex '$(SIMULATIONS)'
other_tests = $(ctest) --parallel $$(( $(JOBS) / 2 + 1 )) --label-exclude '$(SIMULATIONS)'
# These start whole fleets, so each gets this many cores.
FLEET_CORES = 8
pytest = TARIFF_BIN_DIR=$(abspath $(BUILD))/bin $(PYTHON) -m pytest tests/e2e --numprocesses $$(( $$(nproc) / $(FLEET_CORES) ))
python_tests = TARIFF_BIN_DIR=$(abspath $(BUILD))/bin $(PYTHON) -m pytest tests/python

.PHONY: programs onnx onnx-runtime tuned everything run test test-python test-faults test-install test-upgrade test-asan test-tsan fuzz lint format bench deb wheel install \
  results packages dev-packages clean help
.NOTPARALLEL:

programs: $(BUILD)/build.ninja ## Build build/bin/tariff and build/bin/tariff-host (the default)
	$(call compile,$(BUILD)) --target tariff tariff-host

onnx: onnx-runtime programs ## Build them with ONNX Runtime, so that a host can serve model files

onnx-runtime: $(BUILD)/build.ninja
	@tools/install-onnxruntime $(BUILD)/onnxruntime
	cmake $(BUILD)

tuned: programs ## Build a faster tariff-host into build-tuned/bin, from the profile of a short run
	cmake -S . -B $(BUILD)-tuned -G Ninja -DTARIFF_TESTS=OFF -DTARIFF_PROFILE=generate
	$(call compile,$(BUILD)-tuned) --target tariff-host
	cp $(BUILD)/bin/tariff $(BUILD)-tuned/bin
	rm -rf $(BUILD)-tuned/run && find $(BUILD)-tuned -name '*.gcda' -delete
	$(BUILD)-tuned/bin/tariff lab run scenarios/steady.toml --hosts 0.4 --traffic 0.4 --duration 20 --out $(BUILD)-tuned/run
	cmake $(BUILD)-tuned -DTARIFF_PROFILE=use
	$(call compile,$(BUILD)-tuned) --target tariff-host

everything: $(BUILD)/build.ninja
	$(call compile,$(BUILD))

run: programs ## Run a four-region fleet with traffic on this machine, until Ctrl-C
	@exec $(BUILD)/bin/tariff demo

test: everything ## Run the unit, simulation and end-to-end tests
	$(call simulations,$(BUILD))
	$(call other_tests,$(BUILD))
	$(pytest) -m 'not faults and not install and not upgrade' --dist loadfile
	$(python_tests) --ignore tests/python/test_torch.py --ignore tests/python/test_empty_tensors.py

test-python: PYTHON = $(BUILD)/pytorch/bin/python
test-python: everything ## Test the Python package with PyTorch, and with newer libraries than Debian's, from conda-forge
	@tools/install-pytorch $(BUILD)/pytorch
	$(python_tests) --ignore tests/python/test_fleet.py

test-faults: programs ## Run the fault scenarios on real processes; wants 8 idle cores
	$(pytest) -m faults

test-install: deb ## Install from the package and from a git URL, and run each outside the checkout; and the Helm chart
	@tools/install-kubernetes $(BUILD)/kubernetes
	$(pytest) -m install

test-upgrade: programs ## Upgrade serving fleets of 0.6.0, built from the git history; wants 4 idle cores
	BUILD=$(BUILD) JOBS=$(JOBS) tools/build-releases
	$(pytest) -m '$(UPGRADE_TESTS)'
test-upgrade: FLEET_CORES = 4

test-asan test-tsan: test-%: $(BUILD)-%/build.ninja ## Run the C++ tests under the address and undefined, or the thread, sanitizer
	$(call compile,$(BUILD)-$*)
	$(SANITIZER_OPTIONS) $(call simulations,$(BUILD)-$*) $(SKIP_$*)
	$(SANITIZER_OPTIONS) $(call other_tests,$(BUILD)-$*)

fuzz: $(BUILD)-fuzz/build.ninja ## Run each fuzzer for FUZZ_SECONDS
	$(SANITIZER_OPTIONS) FUZZ_SECONDS=$(FUZZ_SECONDS) $(call compile,$(BUILD)-fuzz) --target fuzz

lint: dev-packages everything ## Run every linter
	BUILD=$(BUILD) JOBS=$(JOBS) tools/lint

format: dev-packages ## Format the C++ code
	git ls-files '*.cc' '*.h' | xargs clang-format-16 -i

bench: $(BUILD)/build.ninja ## Run the microbenchmarks
	$(call compile,$(BUILD)) --target tariff-bench
	$(BUILD)/bin/tariff-bench

results: dev-packages programs ## Simulate the scenarios and rivals again, for docs/results.md
	$(PYTHON) tools/results --program $(BUILD)/bin/tariff

deb: programs ## Build the Debian package into build/
	@tools/install-packages deploy/debian/packages.txt
	cpack --config $(BUILD)/CPackConfig.cmake -B $(BUILD)

wheel: packages ## Build the Python package into build/
	rm -rf python/build
	$(PYTHON) -m pip wheel --no-index --no-deps --no-build-isolation --wheel-dir $(BUILD) ./python

install: programs ## Install the programs and libraries under PREFIX (default /usr/local)
	for component in programs libraries onnx; do \
	  cmake --install $(BUILD) --prefix "$(PREFIX)" --component $$component --strip || exit; done

packages:
	@tools/install-packages packages.txt

dev-packages:
	@tools/install-packages packages.txt .ci/packages.txt

clean: ## Remove all that was built
	rm -rf $(BUILD) $(BUILD)-asan $(BUILD)-tsan $(BUILD)-fuzz $(BUILD)-tuned $(BUILD)-0.*

help:
	@sed -n 's/^\([a-z -]*\):.*## /\1\t/p' Makefile | expand --tabs=22

$(BUILD)/build.ninja: | packages
	cmake -S . -B $(BUILD) -G Ninja

# Debian's libraries are not instrumented, so the sanitizers must not judge what happens inside them.
SANITIZER_OPTIONS = ASAN_OPTIONS=detect_container_overflow=0 UBSAN_OPTIONS=print_stacktrace=1 \
  TSAN_OPTIONS="halt_on_error=1 ignore_noninstrumented_modules=1 suppressions=$(CURDIR)/tests/tsan-suppressions.txt"
# These long simulations run on one thread.
SKIP_tsan = --label-exclude 'control_test|failures_test' --exclude-regex '^(Naive|Rivals|StoppedRouters|StalePrices)\.|RegainTheirLiftOverSeeds'
# These repeat one simulation on many seeds, for ten minutes each.
SKIP_asan = --exclude-regex 'HostsThatBeginToStall|BaselinesThatAlmostFillADividedBudget|ASoundRequestThatMeetsThreeHosts|ThatTheyHadSentAbroad|RegainTheirLiftOverSeeds'
SANITIZE_asan = address,undefined
SANITIZE_tsan = thread
SANITIZE_fuzz = address,undefined,fuzzer-no-link

$(BUILD)-%/build.ninja: | dev-packages
	CC=clang-16 CXX=clang++-16 cmake -S . -B $(BUILD)-$* -G Ninja -DTARIFF_SANITIZE=$(SANITIZE_$*)
