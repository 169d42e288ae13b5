# Two members on one machine confirmed each other's uploads to a private directory

**Fixed.** Each node with `--local` leaves a marker in the bucket that it sees. An eviction needs those of all members, before and after it reads the packs.

**How it showed.** A review foresaw it, and a check of the promises showed it: two of five members lacked the archive's mount, and events were lost when their machine was retired.

**Cause.** Any second member's word was enough. Asking all three homes would only move the limit to three members on a machine.

**Cost.** Each node lists the markers once a minute. While a member has never seen the archive, no disk gives anything up, and status names it. Until `upgrade finish`, members that are not known to run this release are not waited for, since the last one leaves no marker.

**Tests.** `TestNothingIsEvictedToADirectoryThatOnlySomeNodesSee`.
