# Appends were shed for seconds after an overload had ended

**Found by** `TestSheddingEndsTheBacklogOfFullCPUs`, when other changes gave it new timings. At 093b2f7d it fails on 2 seeds of 12 too.

**How it showed.** Three to six seconds after the load had fallen, one node was briefly short of CPU, and a few appends with `ShedAfter` were refused.

**Cause.** A spell of rationing goes on for a second after the last wait, so the new trouble counted as the old overload. And a client believes a grant's word for 5 s, though it asks for no other while it has credit.

**Fix.** An overload ends once no client has waited for 100 ms. The node then begins a new spell, of which it tells its clients, and they forget the old word (`session/rationing.go`, `clientcore/credit.go`). Neither half was enough alone.

**What is left.** The story still fails on seed 9, one of 18, with 79 appends. That was not traced.

**Cost.** One message to each client when an overload ends.
