# A and AAAA answers left out addresses in a URL or in brackets

**How it showed.** An independent test of the registry saw it once, and it repeated on real nodes. `http://10.0.0.1:80` and `[fd00::2]` were missing, with no sign.

**Cause.** DNS and the check of a registration each split an endpoint in their own way.

**Fix.** Both use `api.SplitEndpoint`. SRV still has only `HOST:PORT`.

**Test.** `TestAnswers` failed before, for `urls.app.tideline`.
