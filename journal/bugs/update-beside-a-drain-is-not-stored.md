# An update succeeded unstored during an operator's drain

**How it showed.** An independent test of the clients had a holder ask for draining during a drain. After the undrain its instance was offered.

**Cause.** Both packages took an equal registration in a conflict for their own lost write.

**Fix.** Only an acknowledgement is success. After a conflict the update is written again, at the revision found. But once a try is in doubt, a conflict leaves the outcome unknown. Writing again then too was tried first, and the conformance suite found 16 updates stored twice.

**Cost.** An update whose answer is lost now ends as unknown, as a put does.

**Test.** `TestPackages`, "own tests".
