# An HTTP request over 8 MiB could get a reset in place of its refusal

**How it showed.** An independent check of the promises found it. With a body of 12 MB, curl got "Connection reset by peer" in 7 calls of 100. With 40 MB, a caller that reads only after it has sent all got it in 20 of 20.

**Cause.** The node read 8 MiB, answered, and closed the connection with bytes unread. That sends a reset, which can overtake the answer.

**Fix.** The node reads and discards up to 64 MiB more before it answers. A caller that declares still more, and waits to be asked for the body, is refused at once. Both of the cases above now got the refusal every time.

**Cost.** The refusal waits for the rest of the body, within the time that any request has to arrive. Any other caller of over 72 MiB can still see a reset. So can one with a large body that is turned away before it is read, as for a bad token.

**Test.** `TestTheSenderOfATooLargeRequestHearsItsRefusal`.
