# After a repair, a quota missed up to two fifths of the bytes

**Fixed.** An independent test replaced disks in turn under load. A namespace with a quota of 4 MB then held 5.3 MB, reported 3.7, and went on taking appends, also after a restart. 0.4.0 does the same.

**Cause.** A disk that is being refilled gets records out of order, and one pack took them all, with holes between. The directory has one extent for each stream and pack. Records that later filled a hole lay inside that extent, and overlapping extents count as [the same records packed twice](quota-counts-a-repacked-event-twice.md).

| option | verdict |
| --- | --- |
| Read the records wherever extents overlap | Reasoned. A hole may be hours long, and each deletion has the namespace counted again. A merge of tables also joins such extents. |
| Count both if one lies strictly inside the other | Reasoned. A small pack that was written again between two others does so too. |
| End a pack at a hole | Chosen. It costs one more pack for each hole. |
| Read the records wherever an extent spans a hole that has been filled | Chosen too, for the packs that have holes already. The list of packs shows the holes, so a merge of tables hides none. |

Older packs keep their holes until they age out, and a pack that is salvaged from damage has some. Each count then reads the events of the streams that span a hole, at the pace of a purge, and rests ten times as long before the next. That was not timed. A disk without a filled hole reads nothing more. The archive cuts its own packs, which have no holes.

**Tests.** `TestRecordsThatFillAHoleInAPackAreMeasured` and `TestRecordsThatFillAHoleInAnOldPackAreMeasured` each measured two thirds of the bytes before.
