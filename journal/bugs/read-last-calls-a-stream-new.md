# `ReadLast` called an emptied stream new, or gave a stale head

**Found by** an independent test of the core.

**How it showed.** Of 5,529 answers for a stream that was written and trimmed in turn, 520 had no event and no head. With staleness allowed, a head could be seconds older than the answer stated.

**Cause.** The head took a second request. One beyond the first's end was dropped, and a replica that was behind that end could answer.

**Fix.** The call begins again if the stream has been written since, and takes the head only from a replica that has reached that end.

**Test.** `TestReadLastGivesTheHeadOfAnEmptyStreamThatIsWrittenMeanwhile` and `TestReadLastTakesNoHeadFromAReplicaThatIsBehindItsPage`.

**Cost.** In either case the rest of the call needs the shard's writer.
