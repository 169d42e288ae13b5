# A Python client can't append while its event loop is busy for over about 30 ms a turn

**Open.** Rank 321: A Python client can't append while its event loop is busy for over about 30 ms a turn. Its appends time out as unknown.

**How it showed.** An independent test of the three clients showed it on real nodes, with [this script](../../test/open/testdata/clients/busy-python-loop-cannot-append.py).

**Cause.** grpc.aio yields one message of the pipeline in about 2.5 turns, and an idle node sends 13 pulses a second, so outcomes queue behind pulses. Counting the watchdog's late ticks as a quarter didn't help. Left to try: read the pipeline in a thread, or pace the pulses by the reader.

**Test.** `make test-open BUGS=busy-python-loop-cannot-append` expects the script to fail.
