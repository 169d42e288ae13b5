# `--max-bytes` deleted history for records that one disk held twice

An independent review played 800 seeds with a limit on every node, and 2 failed L3. In both, a disk had got the same records twice, and asked all nodes to trim for the second copy.
There it was a page. But a file that can't be read is repaired and may then prove readable, and so may a whole disk of them. A crash in a rewrite leaves two copies too.

**Fix.** The catalog knows, for each shard, how many records it has and how many of those are distinct. The shard's bytes count as history in that ratio. The simulator's disk counts each record once.
`TestRecordsThatAreHeldTwiceCountOnce` and `TestARecordThatIsHeldTwiceIsNoExcess` show it, and the two seeds pass. So do two that `make sim` had failed in the same way.

**Cost.** The log is over its limit by the second copies until their records go. The ratio is by records, so it is only about right for bytes.

`TestExcess` then failed 5 times in 300, by just that cost: some of its runs overlapped. It now leaves those out, keeps both of its bounds, and also checks that there was an excess.
