# A Python client stopped for good if its loop took 30 ms a turn

**Found by** an independent test of the clients.

**How it showed.** With 200 idle watches, no append was acknowledged from second 14 on.

**Cause.** grpc.aio's poller writes a byte to a socket for each completed operation, and the loop reads one byte in a turn. At about 278 unread bytes its thread blocks, until three quarters have been read. All watches then fell silent and dialled, and their operations kept the socket full. Besides, a call yields one message in over two turns, so a slow loop fell ever further behind a node that sends each outcome as it comes.

**Fix.** The package replaces the poller's reader with one that empties the socket (`_poller.py`). And while the loop lags by over 25 ms, a read or write waits a moment for its operation without yielding, so a backlog of messages is read in one turn.

| other way | why not |
| --- | --- |
| Threads that read with the blocking API | [Tried before](busy-python-loop-cannot-append.md). Programs crashed as they exited. |
| grpc.aio on a thread and loop of its own | Reasoned. Every call would cross threads twice, and a program that uses grpc.aio itself would still fill the socket. |

The first form called gRPC's handler until that raised for an empty socket. With grpcio 1.83 it doesn't raise, and 4,200 watches then took minutes to start. The reader now counts the bytes first.

**Cost.** It uses two private names of grpcio, and does nothing if it can't find them. The tests then fail. A slow loop is held up by a fiftieth of its lag, at most 5 ms, for each read that finds nothing.

**Tests.** `test_a_slow_loop_does_not_stop_when_many_operations_complete_in_one_turn` and `test_a_slow_loop_reads_many_messages_in_one_turn`.
