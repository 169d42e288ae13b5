# `token create --from` misread an edited list, and forgot the makers

**Found by** independent tests of a workflow engine and of rights.

**How it showed.** A misspelt `expires` made a token that never ends, and a stray brace dropped all later lines, with exit 0. Every token was made by the caller, so `revoke --descendants revoke` later missed a leaked token's former descendants.

**Cause.** The decoder allowed unknown keys, and took the first thing that was no value for the end.

**Fix.** Each line goes through `jsonfile`, which refuses whatever it would ignore, and a repeated name or serial is refused too. A token is made with its maker's new secret.

An independent test of this fix found the grandchild too.

**Cost.** Descendants share their tenant's budget again, as they did in the old cluster. One that ends with its maker ends `--timeout` sooner, since it must not outlast that, and so on for each generation. The first form went by the listed end of the maker, and a grandchild was refused in 11 runs of 30 on busy cores. A run that lacks a maker's secret, because that token exists already, makes the descendant as the caller, and says so: nodes take no maker's name on trust, or a thief could hide a token under another.

**Test.** `TestAListOfTokensIsTakenWholeWithItsMakersOrNotAtAll`.
