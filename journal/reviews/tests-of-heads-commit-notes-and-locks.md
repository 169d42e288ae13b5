# Review of the tests that the later restore, archive and lock fixes changed

No changed test or checker became weaker. One promise was narrowed.

**Run, and passing:** the packages `internal/backup`, `internal/salvage` and `internal/server/archive`, and the changed directory tests, archive stories and lock test. The mutants, the seeds and `worst_calls_test.go` were only read.

| what changed | verdict |
| --- | --- |
| `regroup_test.go`, two tests | They allowed repeats, which was the bug. Stricter now, and one goes through `Import`. |
| `roundtrip_test.go` | Stricter: times, heads, listings, groups, and three sources. It restores only once, so it misses that a second restore forgets a deleted stream's trimmed start. `readOn` passes gaps, so it doesn't check resyncs. |
| `fillToSalvage` without `closeEpochsOf` | The old one hid a bug. Stricter. `untilSavedBy` waits for the newest map, so these tests never have a commit note beside a stale map, where it vouches for dropped records. |
| `TestAStaleDirectorysRetentionDropsNoRestoredEvent` | It watches for 15 s, not 30, which is ample for a retention of 2 s. It now also shows that the event goes after the confirmation. |
| `TestABackupOfADirectoryHasWhatItGaveUpToTheArchive` | Stricter: it compares all events. It has no heads that only the archive holds. |
| `salvage_test.go`, `late_purge_test.go`, the clone and accepted-loss stories | Only added checks and cases. |
| The simulator's rule A5 | Stricter: earlier eras must be whole too. `GuardArchive` waives its check for missing events once any object has been harmed. |
| Mutant A5b | The same edit, in moved code. |
| `TestALockCallThatHasAPlaceIsNotRefused` | The same assertions. Its fake now answers look-ups, which the call needs. |
| `worst_calls_test.go` | Stricter: each caller takes a place. |
| Promise 16 | Stronger, and not quite met: `backup --data` leaves out archived heads in silence. |
| Promise 92 | Narrower: an accepted loss of state holds the archive too. That is the price of keeping the state's last copy, and status shows it. |

**Removed scripts of open bugs.** These pass unchanged: `reshard-repeats-a-groups-events`, `restore-forgets-heads-and-trims`, `lock-waiter-loses-its-place`, `watch-lock-is-stale-in-silence` and `lock-says-held-for-a-ttl-it-ignores`.

`claim-before-accept-loss-spoils-the-era` breaks, since it waits for values that are now refused as in doubt. Once it accepts that refusal it passes, and the era has all 12 values. The `accept-loss` begins a new hold, so status then asks for another claim, and doesn't yet name the era.

The two scripts of crowds and `pages-give-two-lists` were not run.
