# Behind nginx, a node's crash could hang a TypeScript program for good

**How it showed.** An independent test of the clients and connectors found it, within seven kills. The program's event loop never turned again, and it took 250 MB a second.

**Cause.** nginx resets all of the calls to that node in one packet. On the first reset the client cancelled the others, and Node.js 22 then loops in its own HTTP/2 code.

**Fix.** Every cancellation waits until the loop has finished reading.

**Test.** `TestPackages`, "calls that are reset together". Its program ran out of memory before.
