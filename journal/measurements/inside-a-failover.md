# Inside a failover

At efe5c02 a silent node cost 415 to 500 ms in good runs and seconds in bad ones, and a planned stop cost as much as a crash.
Nobody had looked at where the time went. We logged each step with its time, on every node and in the clients, and ran
failover.json with shorter faults. Each figure here is from one such run, and the table is of 2729451. The alternating runs are in
[final-checks.md](final-checks.md).

| ms after the node was cut off | |
| --- | --- |
| 230 to 240 | the others suspect it, seal, and decide most ends |
| 260 | 36 of its 52 shards serve again |
| 280 to 380 | the other 16 do, a few at a time |
| 450 | the last waiting append is acknowledged |

**The protocol took 25 ms, and the rush after it took 200.** New routes go to 1,500 clients, which resend 12,000 appends and
move thousands of watches. That pushes the machine over [the cliff](../rounds.md), where a hop takes 15 ms and not 2. The
shards that came late were those whose tails had to be copied, the busiest among them, and each of their steps fell into
the rush that the early ones had started.

## What we changed

- **Closes wait up to 20 ms for each other**, so that a node's recoveries finish before the rush and clients get fewer pushes.
- News from the detector is acted on within a millisecond, not at the next 10 ms tick. A failover waited for two such ticks.
- Raft's leader sends entries while it syncs them.
- A turn takes up to 768 KiB of waiting appends. At 256 KiB, the node that inherited the busiest shard barely gained on its backlog.
- Clients back off from a dead node faster. Their redials had cost a core, just when it was needed.
- Planned moves go half as fast, and replacing a failed follower is now paced like them. It had been done for 100 shards at
  once, and cost 130 to 200 ms by itself. The price is that the last of those shards has only two live copies for about a
  second longer.
- Peers' sockets get high descriptors. Linux closes a killed process's from the top down, and it took 40 to 100 ms to reach
  theirs, behind 1,500 clients'. In two runs afterwards it took under 60 and under 40.

These went in together, in three commits (85a7e6d, fdcdc79, 92b0fc5), so we can't say what each gave.

## What we didn't

We guessed that decoding routes in the clients was the rush's main cost, and planned to pack them. The profile had it at a
quarter of a CPU-second in all, with seven CPUs idle, so they were left alone.

Carrying the uncertain tail in the seal and its answer would save the copy's five hops. Gathering the closes made that copy
cheap enough, without touching the rules.

The suspicion timeout is now more than half of the wait. We left it at 250 ms, since healthy nodes had
turns of up to 80 ms in these runs, and one false alarm adds 125 ms to that node's next real failure.
Later it came to [follow the jitter](../suspicion-timeout.md#a-timeout-that-follows-the-jitter).
