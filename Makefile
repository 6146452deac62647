# Each target first installs the Debian packages that it lacks, with sudo unless run as root.
#   make build     build/release/touchline
#   make demo      rehearse the final at a size that fits this machine
#   make test      every test, and then a list of those that this host made skip
#   make sanitize  the tests under AddressSanitizer and UBSan
#   make races     the threaded code under ThreadSanitizer
#   make fuzz      every parser, briefly and from a fixed seed
#   make lint      formats and static checks
#   make format    format every source file
#   make bench     viewers per core, against h2o, nginx and Varnish; its parts are bench-hd, bench-small and bench-cores
#   make bench-pixels  overlays in the picture, against encoding each with ffmpeg
#   make package   a .deb in build/release
#   make player    the player module as an npm package, in build
#   make install   into PREFIX

JOBS ?= $(shell scripts/jobs)
PREFIX ?= /usr/local
RELEASE := build/release
OTHER_BUILDS := build
SANITIZE := $(OTHER_BUILDS)/sanitize
RACES := $(OTHER_BUILDS)/races
FUZZ := $(OTHER_BUILDS)/fuzz
LINT := $(OTHER_BUILDS)/lint
RUN_TESTS := $(RELEASE)/with_sparse_logs scripts/run-tests

.PHONY: build everything demo test sanitize races fuzz lint format bench bench-hd bench-small bench-pixels package player install clean
.PHONY: configure test-tools sanitize-build races-build fuzz-build bench-build
.NOTPARALLEL:

build: configure
	cmake --build $(RELEASE) --parallel $(JOBS) --target touchline

everything: configure
	cmake --build $(RELEASE) --parallel $(JOBS)

demo: build
	scripts/demo $(RELEASE)/touchline --report build/demo.json

test: test-tools everything
	$(RUN_TESTS) $(RELEASE)
	@grep -ah -B1 -E '^\[  SKIPPED \] .*ms\)$$|\(skipped=' $(RELEASE)/queues/*/Testing/Temporary/LastTest.log || true

sanitize: test-tools sanitize-build
	scripts/fail-on-reports $(RUN_TESTS) $(SANITIZE)

sanitize-build: configure
	cmake -S . -B $(SANITIZE) -G Ninja -DCMAKE_BUILD_TYPE=Sanitize
	cmake --build $(SANITIZE) --parallel $(JOBS)

races: test-tools races-build
	$(RELEASE)/with_sparse_logs scripts/find-races $(RACES)

races-build: configure
	cmake -S . -B $(RACES) -G Ninja -DCMAKE_BUILD_TYPE=Races
	cmake --build $(RACES) --parallel $(JOBS) --target io_tests http_tests store_tests cluster_processes_tests

fuzz: fuzz-build
	FUZZ=$(FUZZ) tests/fuzz/run

fuzz-build:
	scripts/install-packages build clang
	cmake -S . -B $(FUZZ) -G Ninja -DCMAKE_BUILD_TYPE=Fuzz -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19
	cmake --build $(FUZZ) --parallel $(JOBS) --target fuzzers

lint: test-tools
	scripts/install-packages lint
	cmake -S . -B $(LINT) -G Ninja -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON -DTOUCHLINE_UNITY=OFF --log-level=WARNING
	cmake --build $(LINT) --target touchline_generated
	scripts/lint $(LINT)

format: test-tools
	scripts/install-packages lint
	scripts/format

.PHONY: bench-cores
bench: bench-hd bench-small bench-cores

bench-cores: bench-build
	bench/cores/compare.py $(RELEASE)

bench-hd: bench-build
	$(RELEASE)/touchline_bench --hd --cores 1 --out build/bench-hd-1.json
	$(RELEASE)/touchline_bench --hd --cores 1 --line-mbit 50 --trials 0 --out build/bench-hd-1-lines.json
	$(RELEASE)/touchline_bench --hd --cores 4 --out build/bench-hd-4.json
	$(RELEASE)/touchline_bench --hd --cores 4 --line-mbit 50 --trials 0 --out build/bench-hd-4-lines.json

bench-small: bench-build
	$(RELEASE)/touchline_bench --out build/bench.json

bench-build: build
	scripts/install-packages bench
	cmake --build $(RELEASE) --parallel $(JOBS) --target touchline_bench

bench-pixels: configure
	cmake --build $(RELEASE) --parallel $(JOBS) --target touchline_pixel_bench
	$(RELEASE)/touchline_pixel_bench

package: build
	scripts/install-packages package
	cd $(RELEASE) && cpack

player: test-tools
	scripts/pack-player build

install: build
	cmake --install $(RELEASE) --prefix $(PREFIX)

clean:
	rm -rf $(RELEASE) $(SANITIZE) $(RACES) $(FUZZ) $(LINT) node_modules

configure:
	@scripts/install-packages build
	@test -f $(RELEASE)/build.ninja || cmake -S . -B $(RELEASE) -G Ninja -DCMAKE_BUILD_TYPE=Release

test-tools: configure
	@scripts/install-packages test
	@cmake --build $(RELEASE) --target with_sparse_logs
	@test node_modules/.package-lock.json -nt package-lock.json || npm ci --ignore-scripts --no-audit --no-fund
