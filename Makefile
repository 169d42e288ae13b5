TOOL := go tool -modfile=tools/go.mod

# Tests run the code that ships, and share its build. With cgo, Pebble brings in C.
export CGO_ENABLED := 0

.PHONY: audit build compile test test-timed stalled test-slow test-tools test-open test-packages bench-packages demo chaos measure floor floor-capacity nosync race fuzz sim sim-long sim-flap sim-noisy sim-cuts sweep sim-mutants heuristics model lint lint-scripts lint-packages generate

build:
	go build -o bin/tideline ./cmd/tideline

YIELD := -exec '"$(CURDIR)/test/yield.sh"'
# SKIP is a pattern of tests that test, test-slow and race leave out.
export SKIP
test:
	go test -count=1 -timeout 30m -skip "$$SKIP" $(YIELD) ./...

# test-timed runs the tests that a late process can fail, one at a time, and then again under the race detector.
test-timed:
	go test -tags slow -count=1 -p 1 -parallel 1 -run "$$(test/timed.sh)" ./test ./internal/server
	@test/race.sh -p 1 -parallel 1 -run "$$(test/timed.sh)" ./test ./internal/server

# stalled runs the TESTS of PACKAGES COUNT times, and freezes them now and then for up to LONGEST.
COUNT ?= 30
LONGEST ?= 300ms
stalled:
	go build -o bin/ ./lab/cmd/tideline-stall
	go test -tags slow -count=$(COUNT) -timeout 0 -exec '"$(CURDIR)/bin/tideline-stall" -longest $(LONGEST)' -run '$(TESTS)' $(or $(PACKAGES),./test)

# compile fills Go's build cache for every kind of test, and runs none.
compile:
	go list -export -deps -test ./... >/dev/null
	go list -export -deps -test -tags slow,tools ./... >/dev/null
	CGO_ENABLED=1 go list -export -deps -test -race $(RACED) >/dev/null
	CGO_ENABLED=1 go list -export -deps ./examples/go/... >/dev/null
	$(TOOL) -n grpcurl >/dev/null
	$(TOOL) -n staticcheck >/dev/null

# test-slow runs the tests that take long or need root, or those in PACKAGES whose names match TESTS.
# They need the outside programs that .ci/run installs.
# The build tags slow and tools add these tests and those of test-tools. They are off so that
# `make test` is quick and needs only Go: use them before a change lands (journal/plain-switches.md).
test-slow:
	@test/slow.sh '$(TESTS)' $(PACKAGES)

# test-tools needs the outside programs that .ci/run installs.
test-tools:
	go test -tags tools -count=1 -timeout 20m -skip TestPackages ./test/tools

# test-open runs the scripts of the open BUGS, and wants each to fail. It needs root, and the programs of .ci/packages.yml.
test-open:
	@test/open/run.sh '$(BUGS)'

# test-packages builds, lints and installs the TypeScript and Python packages in a copy of the repository, and runs the
# conformance suite with them. bench-packages times their appends. Both need the programs of .ci/packages.yml.
test-packages:
	go test -tags tools -count=1 -timeout 30m -run TestPackages ./test/tools

bench-packages:
	go test -tags tools -run NONE -bench Packages -benchtime 1x ./test/tools

# race runs the tests of PACKAGES, and the nodes that they start, under the race
# detector, which needs a C compiler. By default that is every package but two. The
# simulator has one goroutine. The bench's tests hold it to a schedule, which a
# process that is several times slower can't keep.
RACED = $(shell go list ./... | grep -Ev '/lab/(sim(/.*)?|bench)$$')
race:
	@test/race.sh -timeout 30m -skip "$$SKIP" $(YIELD) $(or $(PACKAGES),$(RACED))

# fuzz runs every fuzzer whose name matches FUZZERS, FOR a while each.
FUZZERS ?= .
fuzz: FOR = 10s
fuzz:
	test/fuzz.sh $(FOR) '$(FUZZERS)'

# sim plays SEEDS new random scenarios, or those from FIRST on, or replays one SEED with a trace.
SEEDS ?= 10000
sim:
	go run ./lab/cmd/tideline-sim $(if $(SEED),-seed $(SEED),-seeds $(SEEDS)) $(if $(FIRST),-first $(FIRST))

# sim-long plays HOURS of steady load with occasional faults, and wants nothing to
# grow. sim-flap has one node fail every ten seconds, and wants the map to stay small.
HOURS ?= 4
sim-long:
	go run ./lab/cmd/tideline-sim -long $(HOURS)h $(if $(SEED),-seed $(SEED))

sim-flap:
	go run ./lab/cmd/tideline-sim -flap $(HOURS)h $(if $(SEED),-seed $(SEED))

# sim-noisy has every node stall now and then for HOURS, and wants the shards to keep
# their replicas and zones, the map to stay small, and a real crash to be cheap afterwards.
sim-noisy: HOURS = 1
sim-noisy:
	go run ./lab/cmd/tideline-sim -noisy $(HOURS)h $(if $(SEED),-seed $(SEED))

# sim-cuts cuts the links of NODES for good, in each of PATTERNS ways. It wants the shards that
# can to serve, and their epochs to come to rest. LANES=bulk, for one, cuts only that lane.
NODES ?= 4
PATTERNS ?= 4096
LANES ?= all
sim-cuts:
	go test -count=1 -timeout 0 ./lab/sim/stories -run UnderAnyLastingCuts -cuts.nodes $(NODES) -cuts.patterns $(PATTERNS) -cuts.lanes $(LANES) $(if $(SEED),-seed $(SEED))

# sweep plays each cell whose name matches CELLS with the default settings and with a
# control that reacts only to a second of silence, and wants the default to be no worse.
CELLS ?= .
sweep:
	go run ./lab/cmd/tideline-sim -sweep '$(CELLS)' $(if $(SEED),-seed $(SEED))

# sim-mutants breaks each rule of the protocol in turn, and wants a seed or a story to fail.
RULES ?= .*
sim-mutants:
	go run ./lab/cmd/tideline-sim -mutants '$(RULES)' -seeds $(SEEDS)

# heuristics switches off each heuristic whose name matches NAMES, and wants its test to fail.
NAMES ?= .*
heuristics:
	go run ./lab/cmd/tideline-sim -heuristics '$(NAMES)'

# model visits every state of small models of the protocol, in each search whose name matches SEARCHES.
SEARCHES ?= .*
model:
	go run ./lab/cmd/tideline-model '$(SEARCHES)'

# demo freezes a writer of a real cluster under a small load, and checks every promise.
demo: build
	bin/tideline bench workloads/demo.json

# chaos runs random schedules of faults on real processes FOR a while, PARALLEL at
# a time. `make chaos SEED=n FOR=0` repeats one schedule.
FOR ?= 5m
PARALLEL ?= 1
chaos: build
	go run ./lab/chaos -for $(FOR) -parallel $(PARALLEL) $(if $(SEED),-seed $(SEED))

# audit checks the promises from outside, on real processes that suffer each kind
# of fault once, in an order that SEED decides, then lose two disks. See lab/audit/README.md.
audit: build
	go run ./lab/audit run -binary bin/tideline $(if $(SEED),-seed $(SEED))
	go run ./lab/audit run -binary bin/tideline -loss $(if $(SEED),-seed $(SEED))

# measure times WHAT no workload can: lone, callers, operations, idle, churn, history, day, epochs or checkpoint. See lab/measure.
measure: build
	go run ./lab/measure $(if $(GB),-gb $(GB)) $(WHAT)

# floor plays the calm traffic of LOADS on the floor and on real nodes, through thin clients, and prints
# both. At full scale it wants 32 quiet cores: give FLAGS='-scale 0.05' on fewer. See workloads/README.md.
LOADS ?= workloads/failover.json
floor: build
	go run ./lab/cmd/tideline-floor $(FLAGS) $(LOADS)

# floor-capacity does the same for the most that three nodes take, with their logs in memory.
floor-capacity: build
	go build -o bin/tideline-floor ./lab/cmd/tideline-floor
	TMPDIR=/dev/shm bin/tideline-floor $(FLAGS) workloads/capacity/*.json

# nosync shows that a build which skips fsync fails the power cut test.
# That build loses acknowledged writes, so it exists only here: run this after changing how
# the log syncs or how a power cut is staged. The gain wasn't measured
# (journal/faults-without-root.md).
nosync:
	test/nosync.sh

lint:
	test -z "$$(gofmt -l . | tee /dev/stderr)"
	go vet -tags tools,slow ./...
	$(TOOL) staticcheck -tags tools,slow ./...
	$(MAKE) -C lab/rivals lint

# lint-scripts needs ruff and shellcheck, which .ci/run installs.
lint-scripts:
	ruff check --no-cache --config clients/python/pyproject.toml clients/python examples/python test/open
	ruff format --no-cache --config clients/python/pyproject.toml --diff clients/python examples/python test/open
	shellcheck .ci/run $$(git ls-files '*.sh')

# lint-packages needs mypy, and the code that building the packages generates. test-packages runs it.
lint-packages:
	npm run lint
	mypy --config-file clients/python/pyproject.toml --python-executable python3 --cache-dir /dev/null clients/python/src examples/python

# The generated decoders let a map's key or value run on past its entry. See api/generated_test.go.
generate:
	$(TOOL) buf generate
	for file in api/*_vtproto.pb.go; do \
		sed -E 's/(if post(StringIndexmap(key|value)|bytesIndex)) > l /\1 > postIndex /' $$file >$$file.new && mv $$file.new $$file; \
	done
	$(TOOL) buf build api/tideline.proto --as-file-descriptor-set -o - | go run ./lab/cmd/openapi >api/openapi.json.new && mv api/openapi.json.new api/openapi.json
	go test ./internal/cli -run TestTheReference -update
