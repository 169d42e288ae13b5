#!/bin/sh
# Runs a test binary for `go test -exec`. The tests of the simulator and the models use every core
# that they can get, and read no clock. They give way to tests of real clusters, which fail when starved.
# At nice 19 they would themselves starve on a busy machine, until go test's timeout.
case $PWD/ in
*/lab/sim/* | */lab/model/*) exec nice -n 10 "$@" ;;
*) exec "$@" ;;
esac
