.PHONY: build compare render test lint

# -mod=mod follows the parent module's requirements when they change.
build:
	$(MAKE) -C ../.. build
	CGO_ENABLED=0 go build -mod=mod -o ../../bin/rivals .

# compare takes under 8 minutes, and wants a quiet machine with many cores.
compare: build
	../../bin/rivals compare ../../workloads/harborline.json ../../docs $(FLAGS)

# render makes the tables and plots again from the saved results.
render: build
	../../bin/rivals render ../../docs

# test checks that every driver does what its system is credited with.
test: build
	go test -count=1 ./...

lint:
	go vet -mod=mod ./...
	go tool -modfile=../../tools/go.mod staticcheck ./...
