# Repair paid for bytes of a pack that never came

**Fixed.** What a peer leaves out of a piece is given back to repair's pace.

**How it showed.** The simulator, seed 3066, broke L4: two empty disks were still being filled after 30 s, with repair limited to 20,000 bytes a second. One had paid for 547 kB of packs, and got 366 kB.

**Cause.** Repair paid for all that it asked for, and again when it asked for the rest. A disk may give less than is asked. The simulator's does, and the real one doesn't.

**Fix.** The difference is paid back when a short piece arrives. The first guess was that the limit itself needed over 30 s, and that the check should wait longer. But the records had only 261 kB, so the check is unchanged. With the fix applied only from the recovery on, so that the seed has the same catastrophe, the whole run ends 22 s after it.

**Cost.** None.

**Test.** `TestRepairPaysOnlyForTheBytesThatItGets`, in which 10 s of bytes took 15.8 s. It also wants the limit to hold.
