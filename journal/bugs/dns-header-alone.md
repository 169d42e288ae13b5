# Twelve bytes over UDP stopped any node that served DNS.

**How it showed.** An independent review sent a header that announces one question, and nothing after it. The node panicked. No token was needed.

**Cause.** Package dns checks the header's count, but accepts a message that ends there. The zone took the first question without looking.

**Fix.** Such a query gets FORMERR.

**Tests.** `TestAHeaderWithoutItsQuestionIsRefused`, and `FuzzPackets`, which starts from a packet's bytes and packs each reply. Both are in `nameserver`.

**Cost.** None.
