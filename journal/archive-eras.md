# A cluster deletes from the archive only what it has uploaded since it last started

**Problem.** [A copy of a cluster's disks deleted the original's objects.](bugs/copy-shares-the-archive.md) The hard case is an original that is stopped. The copy then sees the same disks and the same bucket as the original would after a power cut, so no rule can tell them apart. Either a restarted cluster needs an operator before it deletes what it inherited, or a drill can destroy the original's history.

[A later decision](other-histories-in-the-archive.md) narrowed what a claim deletes, and a restore now asks after every unclaimed restart.

## Options

| option | why it is not enough |
| --- | --- |
| Write nothing while the folder has a change beyond the map's. | A copy that gets ahead, as any `recover` does, stops the original's archive for good. |
| Only delete nothing then. | The copy deletes once it has caught up, and its packs still mix with the original's. |
| Tie the archive to addresses, or to inodes. | Snapshots of the disks on a network of their own have the same. |
| A lease in the bucket. | It protects only an original that is running, and delays uploads after each restart. |
| An owner record in the bucket, advanced by nonces that the map commits first. | Only one fork goes on, but that is the copy if the original is stopped. The original's uploads then need an operator, and the copy still has to spare what it inherited. It also needs conditional puts. |
| Eras, but delete what was inherited once the retention at the fork has passed. | The original may have lengthened its retention since, and its clock stands still while it is stopped. |
| **Eras, and delete what was inherited only on an operator's word.** | Chosen. Only this was built. Both forks upload and read, and the bucket still coordinates nothing. |

## The design

A copy has the disks, but none of the running processes. So the map lists the boots that keep the present era, and a new boot joins them only when a keeper admits it. A rolling restart hands the era on. If no keeper is left, or none answers for 10 s, the boot begins a new era. That timer has no part in safety.

- **Names** have the era, so forks overwrite nothing, and mending and a restore take only their own line of eras. A new era skips change numbers as a recovery does, which tells an original's later uploads from the shared ones.
- **A hold** begins with each new era, and whenever a listing shows an unknown one. Nothing from before it is deleted. So an original that runs on also stops deleting what it shares, once it has found the copy.
- **A claim** names one hold, and covers only the eras known by then.
- **A restore** takes the last era if there is one line, and asks if two have gone on. Asking after every unclaimed restart would be safer still, but would stop an ordinary restore with a question that is hard to answer. It prints a note in that case.

The price is that after a power cut, older events stay in the bucket when they expire or are removed, until the claim. [The docs](../docs/archive.md#copies-and-whole-restarts) list what remains impossible.

## Wrong guesses

- **A hold as a problem in status.** It failed `status --check`, so every rolling restart after a power cut would have waited for an operator. It is advice now, with an alert of its own.
- **Admitting boots at the usual pace of reports**, once a second if one was lost. A story's rolling restart was quicker, and ended the era. A node now repeats such a report every 100 ms.
- **A new era on finding a copy.** Each of the two would find the other's new era, for ever. Finding one only moves the hold.

## Checks

`lab/model/eras` has 7.6 million states with two restarts and four eras, and six flaws that each lose an object. Mutants A3b, A4a to A4d and A5a to A5c each fail a story.

On real processes, with a directory and with SeaweedFS, a copy was started as it was, at new addresses, and through `recover`. Each appended 8 MB, deleted the stream and cut the retention to a second. The original was stopped, paused, or appending on another network meanwhile, and then read all its 20,000 or 24,000 events. After the last claim, the directory was the size of those events. A copy that can reach its running original already refused to start.
