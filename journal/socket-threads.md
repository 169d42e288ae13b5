# Socket threads around a protocol thread

At b18acb5 up to three goroutines each carried a round from the sockets, through the turn, and back. One lock covered all reading and another the turn,
so a node stopped growing at three cores, and a rush of clients stood between a peer's heartbeat and its answer. While rounds were paced, the node's timers ran only with the next round.

Now the protocol thread has the turns and the links that commits and heartbeats wait on, and socket threads have the clients. Their number follows the load, from none to three quarters of the CPUs.
