# Watches fell silent while other clients came and went

**Found by** an independent check of clients' records, which had seen it twice before without a cause.

**How it showed.** In a calm cluster, 25 of 240 gaps between an HTTP watch's progress marks were over 5 s, and up to 8.2 s. No event was missed.

**Cause.** The round of marks kept an index into the list of sessions. When sessions closed under it, it went on at that index modulo the new length, and so passed over the oldest, the gateway's among them.

**Fix.** Sessions wait in a line, as their subscriptions do (`session/subscriptions.go`).

**Cost.** One list element for each session.

**Test.** `TestClientsThatComeAndGoCostAnOldWatchNoProgressMark`.
