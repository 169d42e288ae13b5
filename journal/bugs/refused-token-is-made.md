# If its commit is slow, `token create` can be refused for outlasting its maker, though the token is made

**Open.** Rank 373: If its commit is slow, `token create` can be refused for outlasting its maker, though the token is made. Nobody has its secret, so revoke it to free its name.

**How it showed.** An independent test of the fixes showed it on real nodes, with [this script](../../test/open/testdata/makers/refused-token-is-made.py).

**Cause.** Each repeat is dated anew, so the first passes and a later one is refused. The client takes that refusal as final.

**Test.** `make test-open BUGS=refused-token-is-made` expects the script to fail.
