# An earlier release's reset kept a group's start time

**Fixed.** A command gives that time in a field that is never stored.

**How it showed.** An independent test of the fixes to groups found it. After a2e46cfa's `group reset --from oldest`, a group that had been made with a start ahead skipped all earlier events, in silence.

**Cause.** That reset sends back the definition that it has read, unknown fields included.

**Cost.** None.

**Test.** `TestAResetThatRepeatsTheDefinitionDropsAStartThatIsAhead`.
