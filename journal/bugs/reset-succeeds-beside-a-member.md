# A group's reset succeeds if a member joins meanwhile, and ends that member

**Open.** Rank 167: A group's reset succeeds if a member joins meanwhile, and ends that member.

**How it showed.** An independent test of groups and commands showed it on real nodes, with [this script](../../test/open/testdata/groups/reset-succeeds-beside-a-member.py).

**Cause.** The check for members is in one shard, and the write in another.

**Test.** `make test-open BUGS=reset-succeeds-beside-a-member` expects the script to fail.
