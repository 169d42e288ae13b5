# A body that was too large got a reset if it came with `Expect`

**How it showed.** An independent test of the fixes found it. The caller sent the header, and 9 to 40 MiB without waiting. It was never released.

**Cause.** The node took the header to mean that the caller waits, and closed with bytes unread.

**Fix.** Such a body is read and discarded up to 72 MiB, as at a2e46cfa. Past that it is refused unread, so a caller that offers to wait and does not may still get a reset.

**Test.** `TestTheSenderOfATooLargeRequestHearsItsRefusal`.
