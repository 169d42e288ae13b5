# A client behind one address keeps links to two nodes

**Problem.** With one node frozen behind HAProxy, a Go client's longest append wait was 4.5 to 9.7 s, against 0.11 to 0.15 s for one that reached the nodes directly. It had one connection, kept it through 3 s of silence, and could then be sent to the same node again.

## Options

| option | verdict |
| --- | --- |
| Drop a silent link sooner, and dial again | Not built. The new connection may reach the frozen node again, whose kernel still accepts it, and a slow cluster would be sent a herd of handshakes. |
| Two links, and the usual 500 ms before one is suspect | Not built. It can't meet 250 ms. |
| **Two links, compared by pings** | Chosen. After the session's learnt patience both are pinged. Work moves after three times that, if only the twin has answered. A dead target leaves both pings answered, and a slow cluster neither, so those move nothing. |

A Hello's answer now names its node, so that a link which finds its twin's node can dial again. After eight such finds in a row it slows down, to one dial in 15 to 30 s, since the address may be a tunnel to one node.

## What went wrong first

`TestClientsBehindABalancerRideThroughTheLossOfAnyNode` sends each connection to a random node, dead or alive. It found three faults:

| wait | cause |
| --- | --- |
| 5 s | With `OnlyAddrs` the twin was never dialled, because it was not among the seeds. |
| 508 ms | Without `OnlyAddrs`, the client gave a direct dial of the new writer half a second before it asked for forwarding. It also forgot that it was behind a balancer when its only detour broke. |
| 291 ms | Each failed direct dial counted as a false alarm, and raised the patience to 96 ms. |

The story's waits are now 2 to 80 ms. On real processes, `tideline bench workloads/silent.json --scale 0.04` on four cores, with logs in memory, gave these longest waits in turn. Full load was not measured.

| | append, ms | delivery, ms |
| --- | --- | --- |
| direct | 49, 49, 50 | 32, 49, 53 |
| `--balancer` | 72, 67, 74 | 87, 69, 79 |

## Stopping, and the shipped set-ups

A stopping node fails its probes at once. `--stop-delay` is 0 by default: it would lengthen every restart, and both shipped set-ups try another node after a refused connection. Its gain was not measured.

The bench's `--balancer` is no proxy. It sends each connection to a random node, so the bench's firewalls still work. It leaves out a real balancer's hop, and its health checks too.
