# Each brief doubt made a writer begin to learn the usual silence anew, so a hold could go on and on

**How it showed.** Callers on pipelines abandoned 30 leases a second, with TTLs of 10 s, while all nodes were starved of CPU for 20 s. [The hold of a new cluster](new-rate-of-silence-is-held.md), which should end within six TTLs, lasted 69 to 92 s. In two runs it ended six TTLs after a writer's pause or lost quorum, and not after its own beginning.

**Cause.** A writer counts no silent client in a shard that it doubts, and it took that count of none for a calm. A rate becomes usual after two TTLs without a calm, so with a doubt every 15 s it never did, and each dead lease could be held until `--away-after`. A long doubt also made the writer forget the rate that it had learnt.

**Fix.** While a writer doubts every shard in which a tenant has leases, it learns nothing of that tenant. A surge neither ends nor grows older then (`registry/crowds.go`). While it doubts some of them, a low count only winds the surge back by the time that has passed.

The first hold on starved nodes can still outlast six TTLs, since the two TTLs of learning must be time without doubt, and a count near ten dips by chance.

An independent review found that this could leave a rack unheld. A surge of long leases kept its age through a doubt. A crowd of shorter ones that came next was then old enough to be usual at its first census, and none of its leases was marked. The census that makes a rate usual now counts as a crowd too, which costs one more sweep of hold (`TestACrowdAfterADoubtIsHeldThoughOneOfLongerLeasesCameBefore`).

A second review found that such a crowd still became the usual number, so that the rack's next outage was not held. A surge's age is now a share of the time that its own TTLs call for (`TestARacksSecondOutageIsHeldThoughASurgeOfLongerLeasesCameBefore`).

**Tests.** `TestBriefDoubtsDoNotKeepARateFromBecomingUsual`, `TestALongDoubtTeachesNothingOfWhatIsUsual`. `TestOutagesBesideAShardThatIsDownDoNotAddUpToAUsualRate` guards the other side.

**Cost.** After a doubt, a crowd must exceed the usual number as it was before, as it must at any other time. Beside a shard that stays down, crowds that are there for over half of the time become usual, though there are calms between them.
