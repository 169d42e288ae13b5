# Large services are sent in pages of one state

## The problem

Growing one service at a time showed five walls.

- One token could register about 21,000 instances in a shard.
- Any change made the next look-up encode the whole service inside a turn: about 9 ms for 20,000.
- A stock gRPC client could not list 15,000.
- HAProxy got nothing from DNS for 29.
- One node served all of a name's watchers.

## Lists

A service is now chunks of up to 32 KiB, in order of name, which are copied on write. A snapshot is a pointer to each, and a page is encoded when its connection has room for it. One change and the first page of a look-up of 100,000 take 22 µs (`BenchmarkALookUpAfterAChange`). Checkpoints use the same pointers.

| option | verdict |
| --- | --- |
| Page by name, with each page from the present state | Not one state. Not built. |
| Page tokens that name a state which the node holds | The next call may reach another node, and abandoned states need a timer. Not built. |
| **Push the pages as answers to one request** | Chosen, for sessions and, as `DiscoverPages`, for gRPC. The state lives as long as the call. |

The last page carries the offset and the staleness, aged by the time that the pages took. So a client that has no last page has nothing, and asks again. Pages are opt-in on the wire, since an older client would take one for the whole list.

A look-up's hedge is adopted when the new route arrives, which can be between two pages. My first version dropped the earlier pages there, and would have given a short list. The first story for it missed that, as its mutant showed.

## Subsets

| option | verdict |
| --- | --- |
| Slice i of n, by hash | A watch needs only a filter, but the caller must know the service's size, and a slice can be empty. Not built. |
| Rendezvous hashing | It visits every instance for each caller. Not built. |
| **The first k after the caller's point on a ring** | Chosen. It costs log n + k. |

When a member leaves, one that no record is about takes its place. So a subset's watcher gets snapshots and no records. It falls behind at a change, and the existing pace of catching up sends the snapshot. The simulator's checker found that my first version never called that path.

## Changes since a cursor

The node reads them from the log, and gives the whole list if that fails for any reason. So callers have no error to handle.

## Crowded watches

The writer turns the 257th watcher of a name away, and that one picks a replica at random. Clients know no zones, so there is no nearest one.

I had guessed that this was all. A story then showed that a watcher at a lost follower waited over a second, since only a lost writer brings new routes. Such a watcher now pings after 300 ms of silence. A follower that is 700 ms stale sends its crowd back to the writer. A quiet, crowded name therefore costs three pings a second for each client at a follower.

## A change of writer

The first run of `workloads/scale/large-service.json` showed turns of 40 to 80 ms in which a new writer listed its leases, or took over their timers. Those are taken for silence, so the shard moved again and again.

| step, for 64,000 leases (`BenchmarkNewWriter`) | before | after |
| --- | --- | --- |
| A new writer starts the timers | 18 ms | 0.5 ms. Every replica keeps the list, at about 200 bytes a lease |
| The old writer reads them | 2 ms | the same |
| They are sent and adopted | in one turn at each end | 8,192 in a turn |

With both changes, the longest wait in a planned stop fell from 1.92 s to 98 ms. That is one run each, with a tenth of the file's clients, on three shared cores. They were not measured apart. The list's growth then showed as turns of 30 ms, so it now lies in blocks.

A sweep still visits every lease, in about 30 ns each with the search for crowds (`BenchmarkSweep`). Spreading it over turns would change how doubt is accounted for, and was not tried.

## DNS

| question | choice |
| --- | --- |
| Which records, when not all fit? | Random ones would make HAProxy replace its servers every second. Fixed ones would send all the clients of a resolver to the same few. So the source address and port pick an arc: HAProxy keeps its socket, and resolvers take a new port for each query. |
| Is the answer marked truncated? | Yes, except for addresses to a query that offers 512 or 8,192 bytes with EDNS, as HAProxy's do, since it drops those. At first no list of addresses was marked. Resolvers then got 29 to 253 of them, where TCP used to give them all ([the review](reviews/packages-and-large-services.md)). |
| What is shared? | A copy of each service of 64 or more, which is brought up to date with the changes since its cursor. A `client.View` would not do: its marks come every 2 s, and DNS promises 1 s. |

With `accepted_payload_size 8192`, HAProxy found 100 of 100 instances, where it found none.
