# `token create` said "invalid", and made the token

**How it showed.** An independent tester of the clients found it. A token was revoked while one node was cut off from its peers, but not from the operator. Creating that name again failed with "there is a token named", though the majority made it. Its secret was never printed.

**Cause.** The request goes to every node, and the client took any one's refusal as final.

**Fix.** It is final only if no node that answers takes the request, and either most nodes refuse it or no other was sent it.
The last part was added when an independent tester of the fix lost the other nodes' answers (`TestATokenThatASilentNodeMayHaveMadeIsNotSaidToBeRefused`).

**Cost.** Creating a name that really is taken, beside a node that is behind and lacks it, ends as "unknown", after the whole timeout. So does the loser of two creations of one name at once, if it reaches only one node.

**Test.** `TestATokenThatIsMadeIsReturnedThoughANodeThatIsBehindRefusesIt` failed before. The tester's script now gets its token.
