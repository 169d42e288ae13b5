# A conflict with a large registration reached gRPC callers as another error

**How it showed.** In an independent test of gRPC under stress, a refused `Register` or `Update` of 7 KB or more reached a stock client as `RESOURCE_EXHAUSTED` or `INTERNAL`, with no revision. An independent test of the clients found that TypeScript therefore could not replace a registration of 60 KB.

**Cause.** The whole present registration went in a trailer, and stock clients take 8 KiB of those.

**Fix.** Over gRPC, a conflict leaves out a registration of over 4 KiB. HTTP still has it.

**Test.** `TestAConflictFitsInTheTrailersThatStockClientsTake` failed before.
