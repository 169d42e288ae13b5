# An HTTP request over 72 MiB got a reset in place of its refusal

**How it showed.** [An earlier fix](large-http-request-got-a-reset.md) left it, and a reading of the journal found it. A caller that sent 128 MiB before reading got "connection reset by peer".

**Cause.** The node discarded only 64 MiB beyond the limit, and then closed the connection with bytes unread.

**Fix.** It discards all of the body. A caller that declares too large a body, and waits to be asked for it, is refused at once.

**Cost.** A caller that was let in can keep the node reading for the minute that any request has to arrive. That takes no memory. One that is still sending then is cut off, and one with a bad token is still turned away unread.

**Test.** `TestTheSenderOfATooLargeRequestHearsItsRefusal`, whose body has grown from 40 to 128 MiB.
