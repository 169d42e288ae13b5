# With tokens, a restarted or cut-off node ended an EventSource for good

**How it showed.** An independent test of the clients and connectors sent an EventSource's request to a node that could not check tokens yet. It got a 503, after which an EventSource never reconnects.

**Cause.** [The earlier fix](event-source-ends-at-a-stopping-node.md) was in the watch's handler, and the check of the token comes before that.

**Fix.** The rule now stands where every call's failure is written.

**Test.** `TestAnEventSourceMayReconnectToANodeThatCannotCheckTokensYet` failed before.
