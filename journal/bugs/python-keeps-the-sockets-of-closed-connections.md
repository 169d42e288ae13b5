# A Python client kept the sockets of the connections that it had left

**Found by** a test of a slow link, in which three abandoned connections still took most of it.

**How it showed.** Each move to another node left a socket open, until the garbage collector next looked at old objects.

**Cause.** gRPC closes a channel's socket only once its calls are freed. The tracebacks of stored errors and of cancelled tasks kept them in cycles.

**Fix.** When a call is over, the package replaces gRPC's own part of it with an inert one. Breaking the cycles one by one was not tried, since some run through gRPC's frames and asyncio's.

**Cost.** It sets one private attribute of grpcio. If that is renamed, the sockets wait for the collector as before, and the test fails.

**Test.** `test_a_connection_that_is_left_closes_its_socket_without_the_garbage_collector`.
