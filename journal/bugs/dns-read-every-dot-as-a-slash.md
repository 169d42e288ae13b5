# DNS gave an empty list, or another service's, for a service with a dot in its name

**How it showed.** An independent tester of the registry found it. `web/api.v2` was live, and `api.v2.web.tideline` had an authoritative empty answer. `web/shop.eu` got the address of `web/eu/shop`.

**Cause.** Every dot in a query was read as a slash.

**Fix.** A query looks up each published service that its name may spell. It lists the one that has instances, and is SERVFAIL if two have. The stalest of the look-ups must be within the 1 s.

**Cost.** A name with two labels beyond its prefix takes two look-ups, and needs both shards; three take four, and so on up to 16. A name with more spellings is SERVFAIL if none of the first 16 has instances. Two services with one spelling remain one name in DNS: while only one has instances it gets them, and whoever may register the other can make it fail.

**Tests.** New rows in `TestAnswers`, and `TestAnAnswerThatAgedWhileAnotherServiceWasLookedUpIsNotGiven`.
