# The manual says what a user needs, and points to the rest

**The problem.** The pages under docs/ had 74,000 words. Two independent reviews found many sentences to be riddles, such as "a tenant no more than it leaves free", and the README to be 55% known issues. Each fix had added its edge case to the page nearest to it, so the steps of a recovery stood among thresholds that no operator can act on.

**What was done.** Each sentence went to one of four places.

| kind of sentence | where it is now |
| --- | --- |
| What a user does, or can rely on | The manual, once, in the field's usual words |
| One call's fields, or one command's flags | Only the `.proto` file or the command's help. Most were there already, and the manual had a second copy. |
| An exact threshold, charge or rare edge case | [Internals](../docs/contributing/internals.md), about 5,700 words |
| A table of one feature's measurements | [measurements/features.md](measurements/features.md), with the headline in the manual |

The API's page was split by protocol, and the runbooks into routine work and disasters. The recovery's steps had been spread over a list, four paragraphs and the standby's page, and one that must come first, saving the tokens, came after the list. They are now one list.

**What was not done.**

- Deleting the thresholds would have been shorter still, but the outside checks test them.
- The guarantees shrank least, by about a fifth, since nearly every clause there bounds a promise. The numbered promises were not reworded at all.
- Words that the API or status prints, such as unheard, unsure, home and history, were defined and not replaced. Renaming them only in the manual would have cut it off from the product.

A test now checks that every page which code or an error message names exists.
