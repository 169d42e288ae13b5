# One table of calls, and no gRPC connection in memory

## The problem

HTTP and DNS called the service through a second gRPC server in memory, because the checks of rights and budgets were gRPC interceptors.
An answer's room had to be lent across that connection by a random name. A new call needed edits in a YAML file, a switch of rights, a list of large answers and a map of queries.

## What we built

`calls/table.go` has one row for each call. `guard/calls.go` checks and charges a call whatever its protocol, and gRPC's interceptors and `Pass.Call` both lead there. `web/routes.go` replaces the generated routes.

Raw HTTP appends from 64 connections to one of three nodes, logs in memory, all on three cores of a shared machine, old and new in turn. The figures are the CPU of all three nodes for each append.

| event | before | after |
| --- | --- | --- |
| 300 bytes | 373, 296, 309 µs | 190, 232, 216 µs |
| 256 KiB | 7.7, 7.2, 8.1 ms | 6.3, 6.6, 7.7 ms |

**A mistake on the way.** The first version gave an answer's room back from another goroutine. A page of 16 MiB was then charged twice for a moment, and its connection was closed. `TestACallerIsChargedForWhatItMakesANodeHold` caught it in 8 runs of 8.

## Not built: a front end without the Go client

Each token still has one Go client, and its callers share that client's lock. Cursors, paging, views and the checks of requests live in package `client`, so a front end directly on `clientcore` would write them twice. This was reasoned, not tried, and the lock was not measured on many cores.

One run of failover.json's calm traffic at scale 0.02, on the same three cores, took 1.65 server cores with a p99 of 9.6 ms by the Go client, and 2.13 with 32 ms over gRPC. So small a load says little about half scale, where the aims are 1.4 times the CPU and twice the p99. **Neither is shown**, and this change does almost nothing for gRPC.
In that run's profile the protocol thread took 55%, Go's scheduler 12%, and the pipelines' receivers, with the Go client in them, 6.5%. System calls were 37% of all.

## What is left, in order. None of it has been tried

1. **Profile gRPC at half scale on a quiet machine,** with the mutex profile. If the client's lock shows, start a message's appends under one hold of it, without copying their events.
2. **Fewer wake-ups.** A pipeline's message passes gRPC's reader, its receiver, the client's receiver, its sender and gRPC's writer. Serving HTTP/2 for pipelines on the socket threads would remove all five.
3. **A silent node in 150 ms.** 400 ms of today's 430 is `api.PulseTimeout`. Pulse every 25 ms while a pipeline has requests without an outcome, let its caller leave after 100 ms of silence, and keep a second connection warm. Check under overload that callers don't then move in herds.
4. **[Appends that end late](bugs/grpc-appends-end-late-under-overload.md).** Put the node's clock in each pulse and have a message echo it, so that the node counts `timeout_ms` from the sending.
5. **Large HTTP appends** grow their buffer as they are read, and the client copies them again.
