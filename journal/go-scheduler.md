# Long-lived goroutines pass through Go's scheduler, and nodes collect at random

## The monitor thread

Go's monitor thread and its scheduler took 9% of a busy node's CPU. Nearly all of that was going to sleep and waking.

The socket threads and the log's goroutine wait only in system calls, so they never pass through the scheduler. After 10 ms the monitor takes such a goroutine for one that hogs its processor, and takes the processor away in its next system call.
Getting one back doesn't count as being scheduled, so that goes on for ever. And after each success the monitor looks again every 20 µs, fifty times.

The threads were also locked to their system threads, only so that a stall could be put down to work or to the kernel. Go preempts them every 10 or 20 ms. A locked goroutine then hands its processor to a second thread and sleeps until that hands it back.

Samples of `perf` in two runs each, taken [as for prefetching](prefetching.md#what-each-change-gave), of about 19,500 in all:

| | the monitor | the scheduler |
| --- | --- | --- |
| before | 1,132 and 965 | 778 and 674 |
| not locked: a stall's watch asks about the thread that it began on | 1,127 and 1,055 | 507 and 550 |
| and those goroutines yield every 6 ms, just before they would sleep | 251 and 335 | 664 and 592 |

Together that is 5% of a node's CPU.

Hiding the socket threads' sleeps from Go would quiet the monitor too, but each would then keep a processor from the gateway. [An earlier trial](socket-threads.md) of that gained nothing, probably because the log's goroutine alone kept the monitor awake.

## The collector

A trace of five nodes on one machine showed all five collecting at the same moment, every 2.1 s, for 30 to 50 ms on all their processors. Appends then waited 75 to 95 ms. The nodes had started together, and each waited for the same period.

Each collection now waits for between two thirds and all of the period and of the room, at random. A commit needs only two replicas, so it gets round one that is collecting. The period is 5 s in place of 2.
By the rate of allocation, that costs a node at Harborline's load about 150 MB. The limit of 320 MiB is as it was. The gain was not measured by itself.

Not built: goroutines that hold the idle processors during a collection, so that Go starts no idle workers on them. Every stop of the world would have to wake them too, and those took 2 to 11 ms on a crowded machine already.
