# TypeScript acknowledged a resync before `onResync` had finished

**How it showed.** In an independent test of the clients, an async `onResync` failed. The process died of the unhandled rejection, and no member was told of the gap again.

**Cause.** The call had no `await`. The packages take no other callback but the handler, which had one.

**Fix.** It is awaited, and tried again if it fails.

**Test.** `TestPackages`, "a resync whose async handler fails is not acknowledged".
