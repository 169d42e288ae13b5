# Lists of namespaces were charged to nobody

**How it showed.** A review of the table of calls found it. With 256 namespaces and one of three nodes paused, a monitor's token of 64 MiB held 86 to 106 MiB through gRPC. Each further node would add its own table to each call.

**Cause.** `Namespaces` asks every node, and `SetNamespace` may ask every shard, but neither gathered its answers. The test of every call has only one namespace.

**Fix.** Both are gathered like other large answers. The same calls hold 9 to 13 MiB.

**Cost.** They wait while their token has no room for answers.

**Test.** `TestListsOfManyNamespacesAreCharged` failed before.
