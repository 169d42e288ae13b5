# An EventSource that reconnected to a stopping node gave up

A watch that reached a node just as it stopped got a 503, since it had sent no event yet. A browser's `EventSource` never reconnects after an error status, so the page got no more events.

`TestCallersBehindNginxOutlastARollingRestart` once stopped at 523 of 1,626 events while nodes were being stalled. That run didn't record the browser's answer, so this cause is inferred. A loop of watches through four restarts then got that 503 three times, beside 489 good answers.

**Fixed.** A request with `Accept: text/event-stream` gets `UNAVAILABLE` as a `failure` event in a stream that then ends, and the browser reconnects. `TestAStoppingNodeLetsAnEventSourceReconnect` checks the answer. A 429 at a limit still ends an `EventSource`.
