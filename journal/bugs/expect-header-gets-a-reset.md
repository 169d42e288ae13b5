# A body that was too large got a reset if it came with `Expect`

**How it showed.** An independent test of the fixes found it. The caller sent the header, and 9 to 40 MiB without waiting. It was never released.

**Cause.** The node took the header to mean that the caller waits, and closed with bytes unread.

**Fix.** The node sends its whole refusal first, and then discards whatever arrives. A first fix invited and discarded bodies of up to 72 MiB, so larger ones could still get a reset.

**Test.** `TestTheSenderOfATooLargeRequestHearsItsRefusal`.
