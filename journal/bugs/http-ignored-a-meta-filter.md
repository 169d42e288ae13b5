# HTTP ignored a `meta` filter whose key had a bracket

**How it showed.** An independent tester of the registry found it. `/v1/discover` with `meta[tags[0]]=x` listed every instance, with status 200. The command line listed one.

**Cause.** The check of the query cut at the first `[`, and the routes' parser at the last. The parser then found no such field, and ignored it. It does the same with a key that has a newline.

**Fix.** Such a key is refused with 400, like all else that a route would ignore.

**Cost.** To filter by such a key still takes gRPC, the Go client or the command line.

**Test.** New rows in `TestFailures`.
