# A node that answered at another's name was taken as proof that the other's disk was lost

**How it showed.** Two nodes came back on each other's IP address while DNS was late. The cluster never served again, status called sound disks lost, and following its advice lost acknowledged appends. The same answer also excused a voter from the restart check, and could make a second node the keeper of a farewell.

**Cause.** A link never checked who had answered, and kept its connection for ever. The epoch store took any other node's answer from an address for a successor's.

**Fix.** The receiver of a link says what address it advertises. If that is not the one that was dialled, the link carries only questions, which a second name in `--join` needs, and is dialled again after a second. The epoch store ignores an answer for a member's address from a node that advertises another, and a node keeps only a farewell that was meant for it.

**Tests.** `TestALinkToAnotherNodeCarriesOnlyQuestionsAndIsDialledAgain`, `TestNodesThatSwapAddressesLoseNoDisk`, `TestAnotherNodesAnswerExcusesNoVoterFromTheCheck` and `TestAFarewellThatGoesAstrayIsNotKept`.

**Cost.** The opening of a link has one more line. A second name in `--join` is dialled once a second while it is in use, and is logged once as a link that is down.
