package watch

// A list holds subscriptions in the order in which they were added, and removes
// one in constant time on average. A removal leaves a nil in its slot, and the
// gaps are closed once they are the majority.
//
// Moving the last subscription into the gap would be simpler. But subscriptions leave
// while the list is being visited, and the one that moved would miss that record.
type list struct {
	slots []slot
	gaps  int
}

// A slot is empty if sub is nil. position points to where sub keeps the slot's index.
type slot struct {
	sub      *Subscription
	position *int
}

func (l *list) len() int { return len(l.slots) - l.gaps }

// add appends sub, and keeps its index in *position until it is removed.
func (l *list) add(sub *Subscription, position *int) {
	*position = len(l.slots)
	l.slots = append(l.slots, slot{sub, position})
}

func (l *list) remove(position int) {
	l.slots[position] = slot{}
	l.gaps++
	if l.gaps <= l.len() {
		return
	}
	// The rest move to a new slice, because a call of each may be reading the old one.
	old := l.slots
	*l = list{slots: make([]slot, 0, l.len())}
	for _, s := range old {
		if s.sub != nil {
			l.add(s.sub, s.position)
		}
	}
}

// each visits the subscriptions in order. The visitor may remove the one that it is
// given. A nil list is empty.
func (l *list) each(yield func(*Subscription) bool) {
	if l == nil {
		return
	}
	for _, s := range l.slots {
		if s.sub != nil && !yield(s.sub) {
			return
		}
	}
}
