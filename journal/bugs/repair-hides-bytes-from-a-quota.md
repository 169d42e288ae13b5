# After a repair, a quota missed up to two fifths of the bytes

**Fixed**, for packs that are written from now on. An independent test replaced disks in turn under load. A namespace with a quota of 4 MB then held 5.3 MB, reported 3.7, and went on taking appends, also after a restart. 0.4.0 does the same.

**Cause.** A disk that is being refilled gets records out of order, and one pack took them all, with holes between. The directory has one extent for each stream and pack. Records that later filled a hole lay inside that extent, and overlapping extents count as [the same records packed twice](quota-counts-a-repacked-event-twice.md).

| option | verdict |
| --- | --- |
| Read the records wherever extents overlap | Reasoned. A hole may be hours long, and each deletion has the namespace counted again. A merge of tables also joins such extents. |
| Count both if one lies strictly inside the other | Reasoned. A small pack that was written again between two others does so too. |
| End a pack at a hole | Chosen. It costs one more pack for each hole. |

Older packs keep their holes until they age out, and a pack that is salvaged from damage has some. Their namespaces are counted too low by what fills those. A quota that trims decides by an exact count, so nothing is removed early.

**Test.** `TestRecordsThatFillAHoleInAPackAreMeasured` measured two thirds of the bytes before.
