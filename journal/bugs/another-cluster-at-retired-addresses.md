# A member exited, and never started again, once its retired founders' addresses served another cluster

**How it showed.** An independent tester of the operator's tools found it. Three founders were drained and removed, the others kept them in `--join`, and another cluster ran at those addresses. A member that was cut off for 15 s exited, and so did every restart.

**Cause.** A node stops if most of the nodes in `--join` are of another cluster, since its directory is then the wrong one. That counted addresses which its own map had given up.

**Fix.** Another cluster there no longer counts against the directory, nor does any while the node has no map to judge by.
A first version left such addresses out of the total too, so that one foreign answer became a majority. An independent tester of the fix found that, and the node without a map.

**Test.** `TestAnotherClusterAtTheRetiredFoundersAddressesStopsNoMember`. With the tester's script no node exits.

**Cost.** A directory that is started by mistake beside another cluster at its own retired addresses waits for its members, where it used to say that it is the wrong one. A node that was down while the founders retired took [another fix](down-while-the-founders-retired.md).
