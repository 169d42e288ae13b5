# Two limping voters won elections in turn, and the third never stood

**Fixed.** An election that somebody won no longer lengthens the wait for the next.

**How it showed.** In seed 7036625 at e00d18b9, a silent lease outlived its bound in a calm cluster. The epoch store had had no leader for 5.4 s after the last fault, through 20 terms, and no shard had been served.

**Cause.** Two voters took themselves for slow, and gave way to the third. Such a voter stands all the same after 200 ms, in case the third can't win, and then doesn't lead. So they deposed each other about every 230 ms. The third took one of them for well, and left each new term time to end. That time doubles with each term, up to between 400 and 800 ms, so its turn never came. It lasted until the verdicts changed.

**Options.** The third voter could stand as soon as a winner's heartbeat says that it doesn't lead. But a sound leader's first heartbeats may say that too. Now its wait stays between 150 and 300 ms, so it gets its turn in about every second term.

**Tests.** `TestAVoterStandsBetweenTwoThatWinAndGiveWay`, which guards the heuristic `won-election`. It passes on story seeds 0 to 9, and fails on all of them without the change. The seed passes at e00d18b9 with this change alone.
