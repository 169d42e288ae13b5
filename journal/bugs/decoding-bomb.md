# One request of 1 MiB, from any token, made a node allocate gigabytes.

**How it showed.** An independent review sent a map of 1,500 tiny entries and a megabyte of padding. The node went from 28 to 1,534 MiB, and then answered "denied".

**Cause.** The generated decoder bounds a map's key and value by the whole message, and not by their entry. So every entry could copy the same padding.

**Fix.** `make generate` rewrites those bounds.

**Tests.** `TestAMapsKeyOrValueEndsWithItsEntry`, and `TestEveryGeneratedMapIsBoundedByItsEntry`, which fails if the code is ever generated without that step. Both are in `api`.

**Cost.** None.
