GOLANGCI_LINT_VERSION := v2.15.0
MODULES := $(patsubst %/go.mod,%,$(wildcard ./go.mod ./test/*/go.mod))
# The simulator and the fault suite have targets of their own.
QUICK_PACKAGES = $(shell go list ./... | grep -v -E '/test/(sim|fault)(/|$$)')

.PHONY: build test test-race lint vet clean

build:
	go build -o bin/ ./cmd/...

# Unit tests and end-to-end tests with real processes.
test: bin/etcdctl
	go test $(QUICK_PACKAGES)

test-race:
	go test -race ./internal/...

lint: bin/golangci-lint
	for module in $(MODULES); do (cd $$module && $(CURDIR)/bin/golangci-lint run) || exit 1; done

vet:
	for module in $(MODULES); do go -C $$module vet ./... || exit 1; done

clean:
	rm -rf bin dist

bin/golangci-lint:
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

bin/etcd: tools/go.mod
	go -C tools build -o ../$@ go.etcd.io/etcd/server/v3

bin/etcdctl: tools/go.mod
	go -C tools build -o ../$@ go.etcd.io/etcd/etcdctl/v3
