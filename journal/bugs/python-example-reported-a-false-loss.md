# The Python example reported a loss after its stream had been quiet

**How it showed.** An independent tester of the clients found it. A consumer that had been current a moment before said, on a restart, that retention had removed events.

**Cause.** It saved its cursor only after an event, so retention overtook it.

**Fix.** It also saves a resync's cursor, and that of a progress mark every 5 s.

**Cost.** Those saves.

**Test.** `TestPythonExampleMovesItsCursorWhileItsStreamIsQuiet`.
