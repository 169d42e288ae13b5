# A watch with a huge buffer stopped after 1 GiB

**Fixed.** A watcher gives credit back after at most 256 KiB.

A watcher gave credit back in sixteenths of `BufferBytes`, but the session caps a window at 1 GiB. With `BufferBytes: math.MaxInt` it gave none, and `Next` waited for ever, with no error.

An [independent review](../reviews/of-shared-tails-and-the-append-path.md) found it in the code. On three real nodes a watch stopped at event 5,243 of 200 KiB each, and after the fix it got all 5,500.
`TestAWatcherGivesCreditBackWhateverItsBuffer` guards the arithmetic. No release had the bug.
