# Status said "No problems" until all of a cluster's certificates ended together.

**How it showed.** An independent review gave the nodes certificates that were about to end. Only their logs said so.

**Cause.** The node that makes the status knows nothing of TLS.

**Fix.** From 30 days before the end of its certificate, or of the authority that it needs, a node lists a problem. It stays ready, and `tideline_problems` counts it.

**Tests.** `TestStatusNamesACertificateThatIsNearItsEnd`, and `TestAnAuthorityThatIsNearItsEndIsAProblemToo` in `certs`.

**Cost.** With certificates that are made to last under 30 days, status always has a problem.
