# A machine with a new disk accepted its own upload

**Fixed.** The map takes no volume whose uploader has left the cluster. Its records are uploaded again.

**How it showed.** Seed 7024020 at 2d3205d8 counted records as archived that the cluster's bucket didn't have.

**Cause.** One node saw another bucket than the rest, as when the directory of a `file://` archive isn't mounted. It staged a volume there. The others would have rejected that, but their own bucket hung. The node then lost its disk, joined as a new member, and read the volume back from the same directory. Rule A1 asked only for another member than the uploader. With `--local`, the disks could then have given up records whose only other copy was on that machine.

**Options.** Comparing addresses would save one upload after a removal, but needs the address in the map's entry, and a machine may return at another. Two members that run on one machine can still share a directory that the rest don't see. So can a machine that returns at a new address while its old member is listed. The disks evict nothing to such a directory, since every member must have seen it, and status says so: `TestNothingIsEvictedToABucketThatOnlyTwoMembersSee`.

**Tests.** `TestANodeWithANewDiskDoesNotAcceptItsOwnUpload`, and mutant A1d. The seed passes at 2d3205d8 with this change. No model has staging or reading back.
