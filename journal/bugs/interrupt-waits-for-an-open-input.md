# `append --batch`, `append --raw` and `kv put KEY -` ignored a first SIGTERM while their input stayed open

**Fixed.** They fail at once, and store nothing.

**How it showed.** It was a lead of an independent test of the clients.

**Cause.** They looked for an interrupt only at the end of the input.

**Cost.** One more copy of the input.

**Test.** `TestAnInterruptEndsTheWaitForAnInputThatStaysOpen`.
