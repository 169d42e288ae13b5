# One node of another cluster could end all of a client's leases

**How it showed.** A member's address passed to a node of another cluster with the same authority. The client's connections were reset, that node answered first, and every lease and call ended with "permission denied".

**Cause.** The node checked the token before the cluster's id. A client with no other link takes a denial as final.

**Fix.** A node tells a client that wants another cluster so, and denies nothing. A client that has been in its cluster no longer takes a demand for TLS as final either, since that comes before its Hello is read.

**Tests.** `TestANodeDoesNotDenyTheTokenOfAnotherClustersClient`, `TestAStrangersDemandForTLSEndsNoLease`.

**Cost.** If a cluster is restarted with TLS, its old clients' calls time out instead of being denied. A stranger can test a guess at the cluster's id.
