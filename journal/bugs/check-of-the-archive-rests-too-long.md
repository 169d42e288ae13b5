# After a recovery, the check of the archive rested for 10 s at each change of the map

**Fixed.** After a loss, a home compares the archive with the disks, and status has a problem if that fails. A peer whose map is newer gives no usable answer, which passes within milliseconds. Each such answer cost the longest rest, so the problem stayed for over 20 s in a cluster that was well. Nothing was lost.

**Fix.** A job that got somewhere before it failed is tried again after 0.5 s.

**Test.** One seed in about 300 with timers failed under L4, and passed with the fix. It has no story of its own.
