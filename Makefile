.PHONY: build package docs tools demo test fault-test bench bench-database bench-http bench-stall lint

GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := .tools/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint

# Tests wait for a free lab slot, so a package can take far longer than its own tests do.
TEST_FLAGS := -timeout 80m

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

test: tools
	go test $(TEST_FLAGS) ./...

fault-test: tools
	go test -timeout 0 -count 1 -v ./test/fault -long $(FAULT_FLAGS)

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
