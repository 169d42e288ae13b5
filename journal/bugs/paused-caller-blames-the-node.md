# A client that was itself paused reported "no answer from" a healthy node

**Cause.** The error of a call that timed out looked only at the link, on which the answer might be waiting unread.

**Fix.** If the client notices the deadline over 100 ms late, the error says that this process was paused or short of CPU.

**Test.** `TestAClientThatWasPausedDoesNotBlameTheNode`. **Cost.** None.
