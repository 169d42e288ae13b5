# Dead instances were listed long after their TTL, without `expiry_held`

**How it showed.** With stuck disks, a lease of 3 s was listed after 20 s. Of 25,000 silent leases in one shard, 11,688 were listed 2.5 s late. On starved nodes some look-ups listed a lease that was 3 s overdue. While writers kept changing, the dead stayed for minutes. None of these answers had the warning.

**Cause.** The warning came from a list of causes. An expiry that was proposed but not committed, or that waited for its turn, had none. A new writer took its own guess for a renewal. And a follower forgot the warning 300 ms after the writer's last sweep, which a starved writer can't keep up.

**Fix.**

- The warning goes by the leases that are listed (`registry/warning.go`): it is set when the most overdue one is a second past its term. The reason is `backlog` if no doubt explains that.
- A lease that a new writer has not heard yet may be any amount overdue, so it warns with `new_writer`. A handover keeps a guess a guess, and so do timers that may have been long on their way. A planned handover from a writer with nothing overdue has 300 ms for its timers to arrive.
- The writer sends the warning beside each probe and confirmation, and a follower keeps it until one comes without. So it is as fresh as the answer.
- A shard proposes up to 4,096 expiries in a sweep, and not 512, so a full one takes 1.6 s.

An independent review found that a follower dropped the warning as soon as its writer did, though it had not applied the expiry yet. A look-up that allowed some staleness, or a progress mark, then had a lease that was 8 s overdue without it. A follower now warns until its state is fresher than the last warning that it heard (`TestAFollowerWarnsOfTheDeadUntilItHasTheirExpiry`).

It also found that the warning left out the padding for clocks, a thousandth of the TTL, so a lease of a day was listed 86 s late without it. That padding keeps a lease from expiring early, and stays. Answers now warn of it with `clock_margin`, which is no problem in status (`TestTheLongestLeaseOutlivesItsTTLOnlyWithAWarning`).

**Tests.** `TestLookUpsWarnOfTheDeadWhileDisksAreStuck`, `TestLookUpsWarnOfTheDeadWhileWritersKeepCrashing`, `TestAFollowerWarnsOfTheDeadHoweverSeldomItsWriterSweeps`, `TestAFullShardsSilentLeasesAreExpiredWithinTwoSeconds`. The simulator's L1 now also fails any linearizable look-up that lists a lease 2 s after its TTL without the warning, whatever the faults. That caught four seeds in the first versions of this fix, which trusted any planned handover, and timers that came late.

Promise 40 names two things that may delay an expiry, and the guarantees now name four. The code had the other two when the list was frozen, and each keeps a promise that comes first:

- An expiry that can't be committed can't be reported. A later writer, which lacks the record, would bring the lease back, against promise 35. A registration that is slow to commit gets its TTL from then, since its holder has no incarnation to renew before (36).
- Clocks may differ in rate by a thousandth. A writer can't tell whether its own is the fast one, so beyond a TTL of about half an hour no moment is both surely after the TTL (34) and surely within 2 s of it.

**Cost.** Answers warn after every failover, for a third of the TTL as a rule, and for a whole one if a lease is dead. Status doesn't list that as a problem, and the alert leaves it out. There are new values of `expiry_held_reason`, and new fields in the timers that nodes hand over.
