package main

import (
	"context"
	"fmt"
	"time"
)

// bookmark saves cursors under a name of its own, and loads them through any client.
// Higher numbers save more rarely, so that some saves outlive a short retention.
func (l *load) bookmark(number int) {
	ctx, name := context.Background(), fmt.Sprint("bookmark/", number)
	for saves := uint64(0); sleep(l.running, 50*time.Millisecond); {
		if saves == 0 || oneIn(1<<(2*number)) {
			saves++
			cursor := l.cluster.CursorAt(0, saves)
			o := op{Kind: kindSave, Entries: []entry{{Name: name, ID: string(cursor)}}, Sent: l.now()}
			_, err := l.anyClient().SaveCursor(ctx, name, cursor)
			l.finish(o, err)
		}
		o := op{Kind: kindLoad, Sent: l.now()}
		cursor, err := l.anyClient().LoadCursor(ctx, name)
		o.Entries = []entry{{Name: name, ID: string(cursor)}}
		l.finish(o, err)
	}
}

// checkBookmarks wants each load to give the last acknowledged save, or one of unknown
// outcome that has not been seen and then overwritten. Calls on one name never overlap.
func (c *checker) checkBookmarks() {
	current, undecided := map[string]string{}, map[entry]bool{}
	for o := range c.each(kindSave, kindLoad) {
		switch e := o.Entries[0]; {
		case !o.ok():
			if o.Kind == kindSave && !o.Refused {
				undecided[e] = true
			}
		case o.Kind == kindSave || undecided[e]:
			current[e.Name] = e.ID
			delete(undecided, e)
		case e.ID != current[e.Name]:
			c.breach("D6", "a load of %s at %v gave %q, not %q", e.Name, o.Got, e.ID, current[e.Name])
		}
	}
}
