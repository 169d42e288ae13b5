# The longest `--retention` overflowed, and events were deleted after 31 s

With `--retention 2562047h47m16s`, the longest duration that Go has, the map subtracted the retention and some slack from its age. That wrapped round, and the first marks passed for old.
The retention is now compared with a mark's age, and is in no sum. `TestTheLongestRetentionKeepsEverything` shows it.

A look at the other flags found four more:

| flag | what overflowed | now | test |
| --- | --- | --- | --- |
| `--timeout`, or a Go client's `Timeout` | The deadline. Every call failed at once. | It counts as 100 years at most. | `TestTheLongestTimeoutDoesNotEndAtOnce` |
| `--away-after` | Its sum with a TTL. By reading, no silence of holders would have counted as a mass silence. | The same. | `TestTheLongestTimeoutsLeaveRoomForSums` |
| `--suspicion` | Its multiples, by reading. | It counts as 36 days at most. | The same |
| `--repair-rate` of 8 EiB or more | It became negative. By reading, a busy cluster would have repaired a byte a second. | Any size of 8 EiB or more is refused. | `TestBadUsageExits2AndSaysWhatIsWrong` |

The fixes cost nothing.
