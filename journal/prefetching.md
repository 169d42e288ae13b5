# A turn asks for its memory first

A turn's profile was flat, because each function waited once for memory. A load that depends on the one before takes 150 ns on our machines, and 16 independent ones take 15 ns each.
So before a batch of messages or appends, package `prefetch` follows the pointers of the whole batch one level at a time.
