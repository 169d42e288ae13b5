# A restore of directories lacked an old event under a quota that trims

An independent test saw this once, and its script was lost. No bug was found.

| runs on real nodes | result |
| --- | --- |
| 24: two or three directories, stopped with or without load, with trims, nested namespaces, an archive and other numbers of shards | The restored cluster had every event that the old one served after a restart, also after `confirm-recovery` and a restart of its own. |
| 20: the streams were read 6 s after the last append, and then the nodes were stopped | The restore lacked nothing of that read. |
| 39: they were read at once | In 31 the restore lacked old events of that read. So did the old cluster after a restart. Each stream was an unbroken end of its appends, and the namespace had at least 93% of its quota. |
| 8: thousands of expired streams, and a quota that the restore had to raise | Nothing was trimmed afterwards. The guess had been that the restore's estimate of the bytes was too low. |

So a trim that is due when the streams are read, and takes effect before the nodes stop, gives that symptom. Nothing proves that this is what the test saw.
One more run was refused as incomplete, since its lone directory was no replica of three shards.
