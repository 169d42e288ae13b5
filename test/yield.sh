#!/bin/sh
# Runs a test binary for `go test -exec`. The tests of the simulator and the models use every core
# that they can get, and read no clock. They give way to tests of real clusters, which fail when starved.
case $PWD/ in
*/lab/sim/* | */lab/model/*) exec nice -n 19 "$@" ;;
*) exec "$@" ;;
esac
