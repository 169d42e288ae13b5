# A named watch into a file saved its cursor beyond what the file's disk had

**How it showed.** By reading. With `tideline watch --name N >> file`, a power cut of the consumer's machine could take the file's last events, and the next run would begin after them.

**Cause.** An event counted as handled once it was in the page cache.

**Fix.** If the output is a file, the watch syncs it before each save (`cli/consumer.go`). After a sync has failed it saves no more.

**Test.** `TestANamedWatchSyncsItsFileBeforeItsCursorPassesAnEvent` notes the writes and syncs. It cuts no power.

**Cost.** A sync each second.
