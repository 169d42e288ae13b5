# The disks gave up a pack that was damaged in the bucket

**Fixed.** An eviction reads each pack whole, and checks every block. A damaged one is uploaded again.

**How it showed.** An independent test of the archive flipped a bit in a pack between its upload and its eviction. Status stayed clean, and afterwards none of 100 events could be read.

**Cause.** `Confirm` read only the pack's last byte.

**Cost.** One more download of each pack. A job reads about 128 MB at most, so that uploads don't wait long.

**Tests.** `TestAPackThatIsDamagedBeforeItsEvictionIsUploadedAgain`, and mutant A2d.
