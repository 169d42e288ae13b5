# The endpoints 0.0.0.0 and :: were taken if they had no port

**How it showed.** An independent check of every promise registered them, and found them among Prometheus's targets.

**Cause.** `CheckEndpoint` passed whatever was neither `HOST:PORT` nor a URL.

**Fix.** It tries the whole endpoint as an address too, with or without brackets or a zone.

**Test.** `TestOnlyAnEndpointThatNobodyCouldCallIsRefused` failed before.
