# A node that dialled another took any certificate for that host, and not only a node's.

**How it showed.** An independent review saw it by reading. With an authority that also serves other programs, one of those on a node's machine could have taken its port, and been sent records.

**Cause.** Only the side that accepts checked for `OU=tideline-node`.

**Fix.** The side that dials checks it too.

**Test.** `TestANodeDialsOnlyNodes`, in `certs`.

**Cost.** A command with `--certs` can't go through a proxy that ends TLS with a certificate of its own.
