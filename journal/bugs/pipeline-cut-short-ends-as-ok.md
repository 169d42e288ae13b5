# A pipeline whose last message was cut short ended as OK

**Found by** a review that read what the code assumes of its libraries.

**Cause.** grpc-go gives `io.EOF` for a message that has its header and none of its body, and the guard passed that on as the caller's clean end. With part of a header or a body the call did fail, as `UNKNOWN` with the text "unexpected EOF".

**Fix.** All three end the call with `INTERNAL`, and say that the message was not served. Earlier requests still get their outcomes first.

**Test.** `TestAPipelineEndsCleanlyOnlyBetweenMessages` cuts a message at every byte.
