# Each target installs the Debian packages that it lacks (scripts/packages.txt). None starts a
# server or removes a package.

BUILD ?= build
JOBS ?= $(shell nproc)
CMAKE_FLAGS ?=
CTEST_FLAGS ?=
export JOBS

NEED = scripts/install-packages
UNPACK = scripts/unpack-program $(BUILD)/tools
# Eight files are compiled as one, which reads and instantiates each header far less often. Two files
# of a target that use the same private name then clash: rename one.
CMAKE = cmake -G Ninja -S . --log-level=WARNING -DCMAKE_UNITY_BUILD=ON $(CMAKE_FLAGS)
UNTRAINED = -DHEARSAY_PROFILE=
CONFIGURE = $(CMAKE) -B $(BUILD) $(UNTRAINED)
COMPILE = cmake --build $(BUILD) --parallel $(JOBS)
CTEST = scripts/isolated ctest --parallel $(JOBS) --output-on-failure --no-tests=error --timeout 600

.PHONY: build build-quick build-all test test-cost check-path test-bugs test-install test-systems test-upgrade demo chaos compare package format lint clean
.NOTPARALLEL:

# The program, at build/bin/hearsay, and the libraries, optimised by a profile that is made first.
build:
	@$(NEED) build
	$(CMAKE) -B $(BUILD)/training -DHEARSAY_BUILD_TESTS=OFF -DHEARSAY_PROFILE=record
	cmake --build $(BUILD)/training --parallel $(JOBS) --target profile
	$(CMAKE) -B $(BUILD) -DHEARSAY_BUILD_TESTS=OFF -DHEARSAY_PROFILE=$(abspath $(BUILD))/training
	$(COMPILE)

# The same without a profile, which takes half as long, and works with any compiler.
build-quick:
	@$(NEED) build
	$(CONFIGURE) -DHEARSAY_BUILD_TESTS=OFF
	$(COMPILE)

# That, with the tests and examples.
build-all:
	@$(NEED) build test python
	$(CONFIGURE) -DHEARSAY_BUILD_TESTS=ON
	$(COMPILE)

test: build-all
	@$(UNPACK) promtool promtool prometheus
	@$(UNPACK) prometheus prometheus
	$(CTEST) --test-dir $(BUILD) $(CTEST_FLAGS)

# The instructions that a message costs, against the recorded figure.
test-cost: build-all
	scripts/isolated tests/cost/run $(BUILD)

# What a change to the message path must pass.
check-path: test-cost
	$(CTEST) --test-dir $(BUILD)/tests/formats
	$(CTEST) --test-dir $(BUILD) --label-regex simulated
	scripts/isolated tests/chaos/run $(BUILD) grid requests

# The open bugs, each of which is expected to show.
test-bugs: build-all
	@$(NEED) bugs
	tests/bugs/run $(BUILD)

# Each way of installing, and the programs in the README and the docs.
test-install: build-all
	@$(NEED) package install
	scripts/isolated tests/install/run $(BUILD)

# The other supported release of Debian, and the other architecture.
test-systems:
	@$(NEED) systems
	tests/systems/run $(BUILD)

# A loaded fleet of the last release takes this one, and this one a stand-in for the next.
test-upgrade: build-all
	tests/upgrade/make-last $(BUILD)/last
	tests/upgrade/make-next $(BUILD)/next
	scripts/isolated tests/upgrade/run $(BUILD)/last $(BUILD)
	scripts/isolated tests/upgrade/run $(BUILD) $(BUILD)/next

demo: build-quick
	$(BUILD)/bin/hearsay demo

# Real processes under faults, with every promise checked.
chaos: build-all
	scripts/isolated tests/chaos/run $(BUILD)

# The same load through Hearsay and through other libraries.
compare: build
	@$(NEED) compare
	@$(UNPACK) nats-server nats-server
	@$(UNPACK) serf serf
	$(COMPILE) --target hearsay-compare
	PATH="$(abspath $(BUILD))/tools:$$PATH" $(BUILD)/bin/hearsay-compare

# A .deb in dist/.
package: build
	@$(NEED) package
	cpack --config $(BUILD)/CPackConfig.cmake -B dist

format:
	@$(NEED) format
	scripts/format

# scripts/tidy says why it has this name.
LINTED = $(BUILD)/UnifiedSource
lint:
	@$(NEED) build test python format lint
	$(CMAKE) -B $(LINTED) $(UNTRAINED) -DHEARSAY_BUILD_TESTS=ON
	status=0; for check in 'format --check' lint 'vet $(LINTED)' 'tidy $(LINTED)'; do \
	  scripts/$$check || status=1; \
	done; exit $$status

clean:
	rm -rf $(BUILD) dist
