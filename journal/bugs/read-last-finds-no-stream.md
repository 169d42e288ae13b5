# `ReadLast` gave no event, or too few, of a stream that was being trimmed

**Found by** an independent test of storage.

**How it showed.** With a slow disk, 31 to 35 of 100 calls found no event in a stream that always had one.

**Cause.** A backward read obeyed trims from beyond its end, within a page and between pages.

**Fix.** A page obeys only the trim that it began with. If a later page meets a newer one, the client adds the events that have come since, and so answers as of the later position (`client/readlast.go`). Beginning again might never have ended.

**Test.** `TestReadLastGivesAllOfAStreamThatIsTrimmedAsItGrows`.

**Cost.** Another request when a trim falls between pages, and one fewer for most trimmed streams.
