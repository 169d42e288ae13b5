# A join during a change of writer repeated events

**Fixed.** A member says how far it has got in each stream before it answers a barrier or a recall. [Recaps](../group-recaps.md) has the design.

**How it showed.** A review found it. In the simulator, 17 of 40 events were repeated.

**Cause.** Acknowledgements that the writer had not committed went with it. The new writer gave a moved stream to its new member, who remembered nothing.

**Cost.** A longer answer to a barrier. A member that has left can't answer, so a leave during a failover may still repeat events.

**Test.** `TestAJoinDuringAFailoverRepeatsNothing`.
