# `watch --name ""` saved no cursor, and said nothing

**How it showed.** An independent tester found it. The watch ran as if it had no name, as it would in a script whose variable is unset. A restart would skip events.

**Cause.** An empty name stood for none.

**Fix.** It is refused as bad usage.

**Test.** A case in `TestBadUsageExits2AndSaysWhatIsWrong`.

**Cost.** A script that means no name must leave the flag out.
