# DNS gave part of a large service with no sign

**Fixed.** Every partial answer says so. Over UDP it is marked truncated, unless the query has exactly HAProxy's size, flags and lack of options. Then, and over TCP, it has the extended error `partial`, or without EDNS an additional TXT record.

**How it showed.** An independent check of every promise got 29 of 60 addresses from `dig +bufsize=512`.

**Cause.** HAProxy drops a truncated answer, so the flag was left out for any query of its size. TCP had no sign at all.

**What was tried.** A mock server gave five addresses with each sign.

| sign | HAProxy 2.6 | nginx 1.22 |
| --- | --- | --- |
| SERVFAIL | finds none | 502 |
| Truncated over UDP only | finds none | works |
| Truncated over TCP too | finds none | 502 |
| An extended error | finds all | sends no EDNS |
| An additional TXT record | finds all | works |

**Cost.** The mark takes the room of one or two records. Most resolvers and libraries don't pass it on, and the two signs that they do heed break both balancers.

**Tests.** `TestAnAnswerSaysWhetherItIsPartial` and `TestAResolverThatOffersWhatHAProxyDoesIsSentToTCP`.
