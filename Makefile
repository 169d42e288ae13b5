TOOL := go tool -modfile=tools/go.mod

.PHONY: build test lint generate

build:
	CGO_ENABLED=0 go build -o bin/tideline ./cmd/tideline

test:
	go test ./...

lint:
	test -z "$$(gofmt -l . | tee /dev/stderr)"
	go vet ./...
	$(TOOL) staticcheck ./...

generate:
	$(TOOL) buf generate
