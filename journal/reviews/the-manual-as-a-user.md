# The manual, tried as a user

An independent review ran the documents' commands and programs on real processes, from 2d3205d on. It tried groups, locks, values, health checks, streams, namespaces and a service of 20,000 instances through Go, gRPC, HTTP and the command line. Input also had byte order marks, CRLF, spaces and other scripts than Latin, or was empty or too large. Nearly all of that gave the clean result, or a message with the cause.

## What it found

All of these are fixed.

| what a user did | what happened | test |
| --- | --- | --- |
| Set the namespace `ledger/*`, as lists show it, by Go, gRPC or HTTP | It covered no stream, so the events would have aged out by the default. So did a prefix with a byte order mark. | `TestAnOrdinarySlipIsNeverTakenForSuccess` |
| Gave `consume --park-after` a script with CRLF | Every event was parked, for "no such file". | the same |
| `kv put KEY -` | It stored a dash, where `append` reads its input. | the same |
| `delete users/42/`, without `--prefix` | It said "deleted", and erased nothing. | the same |
| Loaded a binary value as a cursor | HTTP gave a 500, and gRPC a string that was not UTF-8. | the same |
| `kv delete 'config/*'`, or `register --check "$UNSET"` | Both succeeded, with no deletion and no check. | `TestBadUsageExits2AndSaysWhatIsWrong` |
| Put a time with `+01:00` in a query | It was refused as no time. | `TestATimesZoneNeedsNoEscapingInAQuery` |
| `bench --clients thin`, or `--floor` without `--addr` | Both were refused. | `TestBadUsageExits2AndSaysWhatIsWrong`, `TestTheFloorAndRealNodesServeTheSameLoad` |
| Asked the example gateway for an execution that had aged out | By its code, the workers would repeat the first step for ever. | `TestGoExampleRepeatsNoStepWhenTheFirstAreTrimmed` |
| Watched the status page through a failover | Each namespace's rate fell to 0 for a moment, though appends went on. | None: it was checked by eye. |

Two pages still called fixed bugs open, and six superseded entries were not marked in the index.

## Programs from b18acb5

Its Go examples finished an execution through a worker's death on today's nodes, both as binaries of that release and rebuilt on today's module. Its Python consumer and its `tideline` command worked too. No flag, metric, HTTP path or `make` target is gone, nor any JSON key of `status`, `append`, `read`, `discover` or `version`.

The changelog lacked three things: `AppendOptions` can't be compared, `TidelineClient` has more methods, and the old `backup` failed on a cluster that used the new features. [Groups and fences cause that](../bugs/older-backup-passed-for-complete.md).

## A fresh clone

At 1ae86f4, with an empty build cache, on two cores of a machine that other work had filled, `make demo` passed in 2.5 minutes and `make test` in 14.5. Each is one run, with its compiling.

## Not run

Docker, Kubernetes, systemd, the load balancers' files, an S3 bucket, installing the packages from git, `archive claim`, and the long targets of the testing and performance pages. An archive in a directory stood in for the bucket.
