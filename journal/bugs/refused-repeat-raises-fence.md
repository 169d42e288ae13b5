# The repeat of a refused append raised its fence

**Fixed.** A repeat moves the fence only if the first write, pending or committed, was not refused. The checker now fails any other refusal that moves one.

**How it showed.** An independent test of conditions and fences found it. An append with a key, token 9 and a stale `if_last` was refused twice. The holder of token 5 was then fenced.

**Cause.** Every repeat moved the fence, as if the first write had been stored. The simulator's checker believed the same.

**Cost.** None.

**Test.** `TestTheRepeatOfARefusedAppendRaisesNoFence`.
