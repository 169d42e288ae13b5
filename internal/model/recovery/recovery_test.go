package recovery

import "testing"

func TestQuickSearches(t *testing.T) {
	for _, search := range Searches() {
		if !search.Quick {
			continue
		}
		t.Run(search.Name, func(t *testing.T) {
			if _, err := search.Run(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestEveryReplyHasItsOwnBit(t *testing.T) {
	all := (^replies(0)).list()
	var set replies
	for _, r := range all {
		if set&r.bit() != 0 || r.bit() == 0 {
			t.Fatalf("the reply %q shares its bit, or has none", r)
		}
		set.add(r)
	}
}
