package fairshare

import "testing"

func TestEachTokenLeavesAsMuchAsItTakes(t *testing.T) {
	const limit = 1000
	var a Account
	takeAll := func(token uint64) (taken int) {
		for a.Take(token, 1, limit) {
			taken++
		}
		return taken
	}
	for _, c := range []struct {
		token uint64
		want  int
	}{{1, 500}, {2, 250}, {1, 0}, {3, 125}, {NoToken, 125}, {4, 0}} {
		if got := takeAll(c.token); got != c.want {
			t.Errorf("token %d took %d, want %d", c.token, got, c.want)
		}
	}
	a.Add(1, -500)
	if got := takeAll(4); got != 250 {
		t.Errorf("after 500 were given back, a new token took %d", got)
	}
}
