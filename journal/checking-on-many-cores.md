# A large run's record is checked by shard, on several cores

## The problem

Ten times Harborline makes 150 million appends, and about 50 GB of records. `bench merge` took 18.5 s for a record of 4.5 million appends, so that would be ten minutes. It also read up to 2 GiB of each part ahead, which for 30 parts is more than a machine has. And the first part alone read the whole cluster back.

## The options

| option | verdict |
| --- | --- |
| A quicker single checker | Not tried. Its time is cache misses in maps and indexes, spread over many lines. |
| One goroutine that decodes, and deals records to checkers | Not built. It would copy 200 bytes for each record, on one core. |
| **Every checker walks every frame, and decodes only its own shards' records** | Chosen (`check/team.go`). Walking takes 17% of the CPU with seven checkers. |
| A sample of the shards | No: the whole record is the point. |

Nearly every test is of one shard. The exceptions are a reader's beginning and end, and outages, which every checker takes. A failed append's record names no shard, so the table of those is shared, and so are the findings. Figures are gathered on one goroutine, a frame behind, which is why more than twelve checkers are not used.

A run that isn't in parts keeps one checker, since more would take the cores that it times.

## Figures

On eight cores, that record took 5.1 s and 1.4 GB, against 18.5 s and 1.8 GB, in one run each. The two reports were equal byte for byte. A test tells each of the checker's stories to a team and to one checker, and compares what they find. 150 million appends should take about three minutes and 15 GB, which was not measured.
