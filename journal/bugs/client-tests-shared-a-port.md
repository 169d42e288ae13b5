# The client's tests sometimes lost a port

**How it showed.** `make test` failed once, as a node of the client's tests could not listen: "address already in use".

**Cause.** Parallel tests each asked the kernel for free ports on one host, and closed them before their nodes started. In between, nothing kept a port from another test. The collision was not reproduced.

**Fix.** Each node has a loopback host of its own, and a fixed port below those that the kernel hands out.

**Tests.** `TestNoTwoNodesOfTheTestsShareAnAddress`. Asked one at a time, the kernel gives a port out twice within 2,000 tries.
