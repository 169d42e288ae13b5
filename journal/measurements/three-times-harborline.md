# Three times Harborline, on eight machines

## The question

The log and the registry together have carried only one Harborline. One machine of 32 threads can't play more, since the clients alone take 13 cores for each.

**Do eight nodes of 8 cores carry `tenfold.json` at scale 0.3, with TLS and tokens, through a silent node? If not, what gives out first: a protocol thread, the test network's packets, or the clients?** The smallest cluster that answers it has those eight, and eight machines of 8 cores for the clients.
