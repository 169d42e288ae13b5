package shardmap

import "testing"

func TestASecondRecoveryKeepsTheDoubtOfOneInMidUpgrade(t *testing.T) {
	const day = 1_800_000_000
	m := Found(1, []Member{{ID: 1, Addr: "a"}, {ID: 2, Addr: "b"}, {ID: 3, Addr: "c"}}, 1, Settings{})
	m = guess(m.Recover(Recovery{History: 1, UnixSeconds: day}), day)
	open := m.Shards[0].Open()
	m = m.Apply(m.Version+1, m.Term, Command{Forks: []Fork{{Epoch: open.Epoch, At: open.Start}}})
	if m.Doubts().State == 0 {
		t.Fatal("the first recovery has left no doubt")
	}
	if m = m.Recover(Recovery{History: 2, UnixSeconds: day + 60}); m.Doubts().State == 0 {
		t.Error("the second recovery has ended the doubt")
	}
	if m = m.Apply(m.Version+1, m.Term, Command{EndDoubts: &Doubts{State: m.Version}}); m.Doubts().State != 0 {
		t.Error("the doubt outlasts its confirmation")
	}
	if m = m.Recover(Recovery{History: 3, UnixSeconds: day + 120}); m.Doubts().State != 0 {
		t.Error("a third recovery has brought it back")
	}
}
