# A large TypeScript append never got through a slow link

**How it showed.** In an independent test of the clients, an append of 4 MB at 10 Mbit/s timed out. Python's took 3.5 s.

**Cause.** Node's HTTP/2 stops reading its socket while a write is unfinished. So the client heard no pulse, left the node, and began the append again at the next.

**Fix.** HTTP/2 gets a stream over the socket whose writes finish at once. Flow control bounds what waits behind it. The append takes 3.5 s. To allow more silence during a write would have delayed leaving a frozen node.

**Cost.** Each packet passes through JavaScript: about 5% more CPU for a small append (15.3 to 16.0 µs, and 18.4 to 19.6, on busy cores).

**Test.** `TestPackages`, "node/slow uplink".
