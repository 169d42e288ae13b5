package recovery

import "testing"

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
