# Ctrl-C skipped the rest of a batch

**Fixed.** COMMAND runs under the supervisor, in a session of its own, so Ctrl-C doesn't reach it. A signal to a whole unit reaches the supervisor too, which then reports no verdict, whatever the exit status.

**How it showed.** An independent test of the clients found it. With a COMMAND that exits 0 on a signal, `consume` and `watch --name` each passed 17 of 20 events unhandled.

**Cause.** COMMAND shared the terminal's process group, and its exit status still counted. To distrust every exit after an interrupt would have repeated a batch at each clean stop.

**Cost.** Each batch starts the program once more, which took about 18 ms. COMMAND has no controlling terminal, and Ctrl-Z doesn't stop it. One that alone is signalled, and exits 0, still acknowledges: nothing can tell that from success.

**Test.** `TestCtrlCLetsACommandFinishItsBatch`, and `TestACommandThatIsSignalledTooNeitherAcknowledgesNorFails`.
