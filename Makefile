GOLANGCI_LINT_VERSION := v2.15.0
PROTOC_GEN_GO_GRPC_VERSION := v1.5.1
VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo dev)
MODULES := $(patsubst %/go.mod,%,$(wildcard ./go.mod ./test/*/go.mod))
# The simulator, the model of locks, the fault suite and the release test have targets of their own.
# The tests of internal/bench and test/overload offer fixed request rates, so no other package runs beside them.
QUICK_PACKAGES = $(shell go list ./... | grep -v -E '/test/(sim|lockmodel|fault|release|overload)(/|$$)|/internal/bench$$')
# Each test of these packages starts several processes. By default `go test` would run as many tests at once as the square of the core count.
# They start in this order, so the slowest are first.
PROCESS_PACKAGES = $(addprefix quorate/,test/clients test/e2e test/upgrade test/proxy internal/bench/command test/archive test/watch test/isolation test/differential test/unique)
# These tests of test/proxy limit the longest latency of a call, so no other package runs beside them.
LATENCY_TESTS := TestFirstWritesOfDistantClientsDelayNoOther|TestBurstOfDistantClientsDelaysNoOther

.PHONY: build check release test-release test-compat test test-sim test-fault test-known-issues test-mutation test-fuzz test-race test-race-state test-race-servers test-python test-python-newest test-python-oldest lint lint-python go-proto python-proto vet clean

build:
	go build -o bin/ ./cmd/...

# The checks to run between commits: lint, the unit tests, short simulations, and the end-to-end tests of a replica.
check: build vet lint lint-python bin/etcd bin/etcdctl bin/etcdutl
	go test -timeout 4m $(filter-out $(PROCESS_PACKAGES),$(QUICK_PACKAGES))
	go test -timeout 4m ./test/sim -seeds 100
	go test -timeout 4m -parallel $$(($$(nproc) / 4 + 2)) ./test/e2e ./test/differential

# The part of the module that the Go package and the examples import.
CLIENT_DIRECTORIES = $(patsubst quorate/%,%,$(filter quorate/%,$(shell go list -deps ./client ./examples/...)))
CLIENT_SOURCES = go.mod go.sum $(filter-out examples/% %_test.go,$(wildcard $(addsuffix /*.go,$(CLIENT_DIRECTORIES))))

# Static binaries with the deployment files, the manual, the examples and both packages, in dist/.
release:
	rm -rf dist
	set -e; for architecture in amd64 arm64; do \
		name=quorate-$(VERSION)-linux-$$architecture; \
		CGO_ENABLED=0 GOOS=linux GOARCH=$$architecture go build -trimpath \
			-ldflags '-s -w -X quorate/internal/platform/version.release=$(VERSION)' -o dist/$$name/ ./cmd/quorate; \
		cp -r --parents api/coordinationpb/coordination.proto deploy docs examples README.md CHANGELOG.md python/pyproject.toml $(wildcard python/src/quorate/*.* LICENSE) $(CLIENT_SOURCES) dist/$$name; \
		tar -C dist --sort=name --owner=0 --group=0 --remove-files -czf dist/$$name.tar.gz $$name; \
	done
	cd dist && sha256sum *.tar.gz > SHA256SUMS

# Builds the committed HEAD from a clone, and runs that binary and the released one.
test-release:
	go test -count=1 -timeout 20m ./test/release

# Unmodified etcd clients, Prometheus and Chromium against five replicas. It installs them.
test-compat:
	test/compat/run

# Unit tests and end-to-end tests with real processes.
test: bin/etcd bin/etcdctl bin/etcdutl bin/seaweedfs
	go test -timeout 30m $(filter-out $(PROCESS_PACKAGES),$(QUICK_PACKAGES))
	go test -timeout 30m -p $$(($$(nproc) / 8 + 1)) -parallel $$(($$(nproc) / 4 + 2)) -skip '$(LATENCY_TESTS)' $(PROCESS_PACKAGES)
	go test -run '$(LATENCY_TESTS)' ./test/proxy
	go test ./internal/bench
	go test ./test/overload

# The model of locks, and the simulator. For a long run: make test-sim SEEDS=100000
SEEDS ?= 2000
test-sim:
	go test -timeout 20m ./test/lockmodel
	go test -timeout 0 ./test/sim -seeds $(SEEDS)

# Real processes under faults; needs root. For a long run: make test-fault FAULT_FLAGS='-run Random -duration 1h -timeout 0'
test-fault: bin/python
	go test -count=1 ./test/fault/audit
	go test -count=1 -timeout 30m ./test/fault $(FAULT_FLAGS)

# The tests of known issues and limits, which are expected to fail. It prints the result of each.
test-known-issues: bin/etcd bin/etcdctl bin/etcdutl
	QUORATE_KNOWN_ISSUES=1 go test -json -count=1 -parallel $$(($$(nproc) / 2 + 1)) -run '^TestKnownIssue' \
		$$(grep -r -l --include='*_test.go' '^func TestKnownIssue' . | xargs -r dirname | sort -u) ./test/knownissues | go run ./test/knownissues/report

# Checks that the suites catch deliberate bugs.
test-mutation:
	go run ./test/mutation

# Every fuzz target, with one worker each. For a long run: make test-fuzz FUZZ_TIME=10m
# The default is a count, because Go's fuzzer sometimes reports the end of a duration as the failure "context deadline exceeded".
FUZZ_TIME ?= 2000x
test-fuzz:
	grep -r -o --include='*_test.go' '^func Fuzz[A-Za-z0-9_]*' . | sed -E 's|/[^/]*:func | |' | \
		xargs -n 2 -P "$$(nproc)" sh -c 'go test "$$0" -run "^$$" -fuzz "^$$1$$" -fuzztime $(FUZZ_TIME) -parallel 1'

# `make test` runs the tests that are omitted here. SEQUENTIAL_TESTS drive the store or a model from one goroutine, and take minutes under
# the race detector. It also cannot meet the request rates or memory limits of test/watch, test/isolation and the skipped bench tests.
SEQUENTIAL_TESTS := KeepInvariantsUnderOverlappingNamesAndWrites|TestLocksAgreeWithReferenceAndAmongReplicas|TestHashesDoNotDependOnSnapshotsOrProgressOfDeletions|TestMassExpiryDoesNotDelayShortLease|TestSharesAndGroupsAgreeWithReferenceAndAmongReplicas|TestRandomQueueLogsMatchTheReference|TestMemoryIsFlatAfterTenMinutesOfFleet|TestReadRangeEqualsFilteredHistory|TestPutsDuringPendingDeletionMatchModel|TestPrefetchChangesNoResult|TestOverloadKeepsGoodputAndEnds|TestOverloadOfIrregularBottleneck|TestSmallLeaseExpiresBeforeBacklogOfLargeLeases|TestQuotaUseIsExactAndIndependentOfLocalTiming
# The tests of these packages start no server, and the slowest use one core.
STATE_PACKAGES = $(filter quorate/internal/state/% quorate/internal/raft,$(QUICK_PACKAGES))
# Each of these tests starts a cluster whose processes use several cores. Instrumented, one bcrypt hash takes about a second.
PROCESS_RACE_FLAGS = -race -gcflags=golang.org/x/crypto/blowfish=-race=false -parallel $$(($$(nproc) / 3 + 1)) -timeout 30m
test-race: test-race-state test-race-servers

test-race-state:
	go test -race -timeout 30m -skip '$(SEQUENTIAL_TESTS)' $(STATE_PACKAGES)

# The packages run one at a time. `-p 1` would also compile on one core.
test-race-servers: bin/etcd bin/etcdctl
	go test -race -timeout 30m -skip '$(SEQUENTIAL_TESTS)' $(filter-out $(STATE_PACKAGES),$(filter quorate/internal/%,$(QUICK_PACKAGES)))
	printf './test/%s\n' e2e proxy clients unique | xargs -n 1 go test $(PROCESS_RACE_FLAGS)
	go test -race -skip 'TestEachCheckFailsOnItsFault|TestFleetScenariosPass/stalled-streams' ./internal/bench

# With the newest grpcio and protobuf, and with the oldest supported ones, which are Debian's.
test-python: test-python-newest test-python-oldest

test-python-newest: build bin/python bin/etcd bin/etcdctl
	cd python && PYTHONPATH=src ../bin/python/bin/pytest --quiet

test-python-oldest: build bin/etcd bin/etcdctl
	cd python && PYTHONPATH=src /usr/bin/python3 -m pytest --quiet --ignore tests/test_install.py

PYTHON_SOURCES := --config pyproject.toml . ../test/fault/testdata ../examples
lint-python: bin/python python-proto
	git diff --exit-code 'python/src/quorate/*_pb2.*'
	cd python && export PATH=$(CURDIR)/bin/python/bin && ruff check $(PYTHON_SOURCES) && ruff format --check $(PYTHON_SOURCES) && mypy

# The output of Debian's protoc 3.21 runs on every supported protobuf release. That of a newer one does not.
python-proto:
	cd python/src && /usr/bin/protoc --python_out . --pyi_out . quorate/_etcd.proto
	/usr/bin/protoc --python_out python/src --pyi_out python/src \
		--proto_path quorate/_coordination.proto=api/coordinationpb/coordination.proto quorate/_coordination.proto

go-proto: bin/protoc-gen-go bin/protoc-gen-go-grpc
	PATH=$(CURDIR)/bin /usr/bin/protoc --go_out . --go-grpc_out . --go_opt module=quorate --go-grpc_opt module=quorate \
		$$(git ls-files --cached --others --exclude-standard 'api/*.proto' 'internal/*.proto')

lint: bin/golangci-lint go-proto
	git diff --exit-code '*.pb.go'
	for module in $(MODULES); do (cd $$module && $(CURDIR)/bin/golangci-lint run) || exit 1; done

vet:
	for module in $(MODULES); do go -C $$module vet ./... || exit 1; done

clean:
	rm -rf bin dist

bin/golangci-lint:
	GOBIN=$(CURDIR)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

bin/protoc-gen-go: go.mod
	go build -o $@ google.golang.org/protobuf/cmd/protoc-gen-go

bin/protoc-gen-go-grpc:
	GOBIN=$(CURDIR)/bin go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@$(PROTOC_GEN_GO_GRPC_VERSION)

bin/python:
	micromamba create --quiet --yes --prefix $(CURDIR)/$@ --channel conda-forge python=3.11 grpcio protobuf types-protobuf mypy=2.3 ruff=0.16 pytest pip setuptools

# The S3 service of test/archive.
bin/seaweedfs:
	micromamba create --quiet --yes --prefix $(CURDIR)/$@ --channel conda-forge seaweedfs=4.18

bin/etcd: tools/go.mod
	go -C tools build -o ../$@ go.etcd.io/etcd/server/v3

bin/etcdutl: tools/go.mod
	go -C tools build -o ../$@ go.etcd.io/etcd/etcdutl/v3

bin/etcdctl: tools/go.mod
	go -C tools build -o ../$@ go.etcd.io/etcd/etcdctl/v3
