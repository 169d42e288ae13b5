# Nested JSON, and long cursors, took many times what they were charged

**How it showed.** An independent test of gRPC and HTTP under stress posted five appends of 8 MB whose `text` was nested lists, with a token that may only monitor. The node reached 3,254 MiB. Seven reads at a time, each with a cursor of 8 MB, took it to 2.2 GB.

**Cause.** `text` was decoded as any JSON, and only then searched for strings. The charge counted commas, which nesting lacks. Rights were checked after decoding. A raw append's body was also decoded, to see whether it was meant as a request, and its elements were not charged. A cursor had no limit, and takes 16 bytes for each of its own once parsed.

**Fix.**
- `text` is read one element at a time, and refused at the first that is no string, or after 1,000.
- A raw event with more commas than a request may have fields is not decoded.
- An HTTP body is not decoded if its token has the call's right over no name at all. The right over the very name needs the decoded request, whose cost is now what it was charged.
- A cursor is refused if it is far longer than the cluster's shards allow. The steps after a dot take no memory, so they have no limit.

| 2 MiB of | allocated before, MiB |
| --- | --- |
| plain text | 41 |
| nested lists; nested objects | 233; 194 |
| empty texts | 276 |
| a raw event that lists empty events | 133 |

Each now takes less than the plain text.

**Cost.** A list of texts is decoded once for each element. That was not timed.

**Tests.** `TestNoShapeOfJSONCostsMoreThanAPlainTextOfItsSize`, `TestATokenWithoutAnyRightToACallIsRefusedBeforeItsBodyIsDecoded` and `TestACursorIsParsedOnlyIfTheClusterCouldHaveOneSoLong` failed before.
