package watch

// A token can have too many subscriptions even to visit in one turn. So what befalls a crowd of
// them is first noted in one step: their audience is dropped, their hub begins a new index, or
// it begins a new generation. From then on they are offered nothing, and their cursors stand
// still. A chore then visits each of them, over as many turns as it takes.

// visitsPerTurn bounds the chores of one turn.
const visitsPerTurn = 4096

// A chore visits those that were in a list when it began. Some may have left since.
type chore struct {
	slots []slot
	visit func(*Subscription)
}

func (w *Watches) addChore(subs *list, visit func(*Subscription)) {
	w.chores = append(w.chores, chore{subs.slots, visit})
}

// doChores does as much as this turn has room for.
func (w *Watches) doChores() {
	for len(w.chores) > 0 && w.visits < visitsPerTurn {
		c := &w.chores[0]
		if len(c.slots) == 0 {
			*c, w.chores = chore{}, w.chores[1:]
			continue
		}
		sub := c.slots[0].sub
		if c.slots = c.slots[1:]; sub != nil {
			w.visits++
			c.visit(sub)
		}
	}
}
