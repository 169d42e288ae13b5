TOOL := go tool -modfile=tools/go.mod

.PHONY: build test sim sim-mutants lint generate

build:
	CGO_ENABLED=0 go build -o bin/tideline ./cmd/tideline

test:
	go test ./...

# sim plays SEEDS new random scenarios, or replays one SEED with a trace.
SEEDS ?= 10000
sim:
	go run ./cmd/tideline-sim $(if $(SEED),-seed $(SEED),-seeds $(SEEDS))

lint:
	test -z "$$(gofmt -l . | tee /dev/stderr)"
	go vet ./...
	$(TOOL) staticcheck ./...

generate:
	$(TOOL) buf generate
