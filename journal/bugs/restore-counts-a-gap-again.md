# A restore counted a group's gap again

**Fixed.** A notice that no member has had yet is restored as a notice, and adds nothing to the count.

**How it showed.** It was a lead of an independent test of restores. One gap became two, and four with three new shards.

**Cause.** The restore had one way to leave a notice, which was to count a new gap.

**Cost.** None.

**Test.** `TestAGapThatNoMemberHasBeenToldOfIsNotCountedAgain`.
