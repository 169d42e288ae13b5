# A running TypeScript or Python program spoiled a restore

**Fixed.** A pipeline names its cluster, the packages send that name with every call, and a node of any other cluster, or of none, refuses the call. Go clients always did the like.

**How it showed.** An independent test of the clients wiped a cluster, and founded a new one at its addresses. A program that was still running wrote to it, and `restore` then refused a cluster that wasn't empty.

**Cause.** A package took whatever answered at its addresses for its cluster. A check of the pulse alone would not do: renewals, members and watches have connections of their own, and gRPC dials again by itself.

**Cost.** Such a program must be restarted after a restore. Packages of a2e46cfa, those that have met only its nodes, and callers that send no name are not kept out.

**Test.** `TestPackages/others/*/new_cluster`.
