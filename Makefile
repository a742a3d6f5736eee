.PHONY: build package docs tools demo unit-test test fault-test bench bench-database bench-http bench-stall lint
.PHONY: simulation-test package-test scale-test lab-tests lab-test pgx-test trial-test newest-lab-test race-lab-test

GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := .tools/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint

# Tests wait for a free lab slot, so a package can take far longer than its own tests do. Below 6 cores there is one slot.
TEST_FLAGS := -timeout 4h

export PATH := $(PATH):$(CURDIR)/.tools/bin

build:
	CGO_ENABLED=0 go build -o bin/siteshift ./cmd/siteshift

# The static executable and the Debian package.
package:
	CGO_ENABLED=0 go build -trimpath -buildvcs=auto -o dist/siteshift ./cmd/siteshift
	packaging/build-deb dist/siteshift dist

docs:
	go test ./internal/cli -run TestManual -update
	go test ./test/manual -run TestManual

tools: build
	scripts/install-tools postgres redis

demo: tools
	bin/siteshift demo

# The packages that start no PostgreSQL, Redis or etcd, without the simulations. They mostly wait, so even two cores run 8 at a time.
SERVER_PACKAGES := /internal/(lab/testserver|lab/toolchain|lab/estate/estatetest)\b|/internal/control(/store)?:
SIMULATION_PACKAGES := /internal/(ownership|rollout/canary):
unit-test:
	go test -p 8 -skip Random $$(go list -f '{{.ImportPath}}: {{.TestImports}} {{.XTestImports}}' ./internal/... | grep -Ev '$(SERVER_PACKAGES)|$(SIMULATION_PACKAGES)' | cut -d: -f1)

# The simulations and the model check saturate every core, so the tests with servers and time limits run after them.
# The open-loop probes of bench/scale fall behind on a saturated host, so it runs alone.
CPU_BOUND_PACKAGES := /(internal/(ownership|planner|rollout)|spec)\b
# SPIN can be installed only as root. Without it the model check is skipped, except in CI.
test: tools
	-scripts/install-tools spin
	$(MAKE) --no-print-directory --jobs 1 simulation-test package-test scale-test lab-tests

simulation-test:
	GOGC=800 go test $(TEST_FLAGS) $$(go list ./internal/... ./spec/... | grep -E '$(CPU_BOUND_PACKAGES)')

# Each package runs as many tests at a time as there are cores, most with servers, so a package can use eight cores.
package-test: tools
	go test $(TEST_FLAGS) -p $$(($$(nproc) / 8 + 2)) $$(go list ./api/... ./cmd/... ./internal/... | grep -Ev '$(CPU_BOUND_PACKAGES)')

scale-test: tools
	go test $(TEST_FLAGS) ./bench/...

lab-tests:
	$(MAKE) --no-print-directory --jobs lab-test $(EXTRA_LAB_TESTS)

# These targets can run at once, because they share the lab slots, which bound their load.
lab-test: tools
	go test $(TEST_FLAGS) ./test/...

# This test of pgx commits 100,000 notifications in sequence, which takes many minutes with a wait for a standby after each.
pgx-test: tools
	GOFLAGS="$$(go env GOFLAGS) -skip=TestListenNotifyWhileBusyIsSafe" scripts/run-pgx-suite

trial-test: tools
	go test $(TEST_FLAGS) ./test/e2e -run TestBadBuildOfAPinnedOperation -analysis-rate 150

newest-lab-test: tools
	scripts/test-newest lab

race-lab-test: tools
	scripts/test-race lab

fault-test: tools
	go test -timeout 0 -count 1 -v ./test/fault -long $(FAULT_FLAGS)
	go test -timeout 0 -count 1 -v ./test/conformance -long -run 'Takeover|WaitsForBothSites'

bench: tools
	@go run ./bench --siteshift bin/siteshift

bench-database: tools
	scripts/install-tools pgbouncer
	@go run ./bench/database -siteshift bin/siteshift $(DATABASE_FLAGS)

bench-http: build
	scripts/install-tools haproxy
	@go run ./bench/http -siteshift bin/siteshift $(HTTP_FLAGS)

bench-stall: tools
	$(if $(findstring patroni,$(STALL_FLAGS))$(findstring logical,$(STALL_FLAGS)),scripts/install-tools stall-peer)
	@go run ./bench/stall -siteshift bin/siteshift $(STALL_FLAGS)

lint: $(GOLANGCI_LINT)
	$(GOLANGCI_LINT) run --allow-parallel-runners ./...
	go vet ./...

$(GOLANGCI_LINT):
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
