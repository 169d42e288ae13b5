# All bulk flows share one budget, and give way before appends are rationed

## The problem

A review replayed another system's production report. On links of 10 Mbit/s, appends used a third, and twelve readers then fetched old events. Appends fell from 60 a second to 11, and waited up to 20 s. Only appends gave way to a full link: rationing cut them, the readers took what that freed, and it cut them again.

There were four paces. Reads had none. Watches that were behind followed only late turns. Groups' backlogs had a bound on reads under way. Repair and followers followed the network, and took jitter for a queue.

## What was built

`flow.Budget` replaces them. A flow asks for a page, waits in a line, and says afterwards what it used. A place in line is a closure, and nothing polls.

- **Shares.** A flow is one tenant's work of one kind, and those that wait get equal bytes. A crowd of a thousand gets what one reader gets.
- **Two rates.** One is for the CPU, and is the watches' old pace. The other is for the links, and goes by the detector's pings.
- **Whose link.** A node heeds its own link, unless it has lately fetched or answered through another node. Then it heeds the worst partner's. So a forwarder needs no budget of its own.
- **A read is paced by its answer.** Only the page shows whether a read is small, so it is read first. A whole answer of up to 32 KiB leaves at once.
- **An upload is paced at its socket**, and its timeout doesn't count those waits. Pacing the reads that gather it would still have sent 16 MiB in one burst. A directory as an archive is not paced.

The links' rate has two modes. It grows e-fold in 60 ms until a queue has stood for 60 ms. From then on an integral controller holds the mean delay at two fifths above the usual one, and pages are 2 ms of the rate.

## What was tried

The stories of `backfill_test.go` have links of 20 Mbit/s, a calm p99 of 21 to 28 ms, and four seeds. "At first" is the p99 of a backfill's first 2 s.

| design | at first | afterwards |
| --- | --- | --- |
| Start at 16 MiB/s with a burst of 1 MiB | 0.3 s to over 2 s, with rationing | up to 870 ms |
| Start at 2 MiB/s with a burst of 256 KiB | 0.2 s to over 2 s | 32 to 565 ms |
| And nodes tell each other that they fill a link | the same | 28 to 567 ms |
| And first pages are 8 ms of the rate, and a long delay scales the rate down at once | 54 to 616 ms | 29 to 47 ms |
| And the flows may add half to the usual delay, not two thirds | 54 to 530 ms | 26 to 43 ms |

- **The start matters most.** One burst that begins a spell of rationing costs seconds, since appends then have a backlog of their own.
- **A node on a shared link took the others' queue for jitter.** It had cut itself to the floor in vain, accepted the delay, and grew. The others then did the same, and the usual delay went from 4 ms to 11. Heartbeats now say `Filling`, and nobody accepts a delay while a partner does.
- **A queue holds up heartbeats too.** Both partners were suspected for a tick, the delay read 0, and the rate grew on. A short delay now only takes back some of the time that a queue has stood.
- **Learning the usual delay gradually** while the flows were cut stopped half-way: with a jitter of 10 ms the rate stayed at 1 MiB/s. It is now accepted at once, after half a second in vain.
- **Real pings see less of a queue than appends do**, since the kernel keeps most of it in the sockets. With `backfill.json`, shortened, a mean of 1 ms more gave a p99 of 28 ms against a calm 5 to 9. With 0.3 ms it was 5 to 22, and the watchers needed 14 s in place of 10.
- **A fixed share of the link's limit, with a probe each minute,** was not built. One false alarm would halve a repair for that minute.
- **One alarm was believed for a minute.** On a crowded machine with no limited link, a stall looked like a standing queue. The fine control then yielded to noise, and held a repair at 130 to 500 KiB/s for seconds on end. A first alarm now counts for 1 s, and only a second at about the same rate for longer. The price is a second short queue on a link that is full. Readers that share one forwarder raise alarms at uneven rates, and so do that again and again: one seed's p99 went from 46 to 96 ms.

## Results

| one run each | before | now |
| --- | --- | --- |
| The review's case: appends a second; median and longest wait | 11; 9.3 s and 20 s (the review's run) | 60; 6 ms and 80 ms. Calm is 6 and 10 ms |
| Its readers | 25 Mbit/s | 5 Mbit/s |
| `backfill.json`, shortened: each second's p99 | not run | 124 ms for 2 s, then 10 to 29 ms. Calm is 3 to 10 |
| A backup of 800 MB that compresses well, from three idle nodes (three runs) | | 1.0 to 1.4 s |

So **a p99 within twice calm is missed on real links**. Most of the stories meet it.

**The herd is no faster.** The aim was 2 s inside the horizon and 6 s beyond. On 32 threads, with up to seven of them withheld by the host, `herd.json` shortened took 8.1 and 8.5 s inside against 9.5 and 7.5 s before, and 14.4 s beyond against 15.4 s. Appends' p99 meanwhile was no better, and beyond the horizon it was 170 to 520 ms against 85 to 270. Other changes went in between those commits, and the cause was not traced. The machine was full, so a higher rate would come out of the appends. What would help is fewer cycles for each delivery, in the nodes and the clients.

## A repair that crawled

In [one run](quick-repair.md#figures) the round trip between zones rose from 0 to 20 ms, for good. A repair began 11 s later, copied 290 MiB in 4 s, and then got 1 to 3 MiB/s for 24 s. Begun after 35 s, another did not. **This is not fixed, and has no test.**

We took it that the budget mistook the rise for a queue. But the detector takes a lasting delay for distance after 3 to 6 s, and that repair was quick at first. In the simulator, readers that began with such a rise got almost nothing for 2 s, and those that began 11 s later lost nothing. That trial's delayed messages may pass the links' queues, and it had no repair. The other suspect is a real queue in the run's switch, with two alarms at one rate, which make the budget cautious for 15 s or more.

## Watches that wait

A gRPC or HTTP watch can ask for the event `WAITING` until its first. It must ask, because callers take a first event to mean that the start is fixed. An error in its place [had been tried](bugs/new-watch-silent-behind-a-crowd.md), and cost more CPU than it freed.

A session whose next page of a snapshot waits for the budget is told so each second, with the notice that forwarded answers already had. Otherwise a crowd on a slow link would begin its snapshots again and again.
