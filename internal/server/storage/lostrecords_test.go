package storage

import "testing"

func TestADamagedSidecarIsNoLossOfRecords(t *testing.T) {
	for name, harm := range map[string]func(m *machine, sidecar string){
		"found by Open":      func(m *machine, sidecar string) { m.flip(sidecar, 5); m.start() },
		"found by the scrub": func(m *machine, sidecar string) { withScrub(m); m.start(); m.flip(sidecar, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			m, _ := stoppedWithALog(t)
			harm(m, m.files(logDir, sidecarSuffix)[0])
			m.eventually("it is found", func() bool { return m.store.Damage() != 0 })
			if m.restart(); m.store.LostRecords() {
				t.Fatal("every record is intact, but the Store says that it has lost some")
			}
		})
	}
}

func TestRecordsThatGoWithTheirSidecarAreALoss(t *testing.T) {
	for name, harm := range map[string]func(m *machine, log, sidecar string){
		"both flipped": func(m *machine, log, sidecar string) { m.flip(log, len(m.contents(log))-1); m.flip(sidecar, 5) },
		"both emptied": func(m *machine, log, sidecar string) { m.overwrite(log, nil); m.overwrite(sidecar, nil) },
		"log/ removed": func(m *machine, _, _ string) { m.must(m.fs.RemoveAll(m.root().join(logDir))) },
		"log/ emptied": func(m *machine, _, _ string) {
			for _, path := range append(m.files(logDir, ""), m.fs.PathJoin(logDir, markerName)) {
				m.must(m.root().remove(path))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, logs := stoppedWithALog(t)
			m.start()
			m.await(func(done func()) { m.store.SaveCluster(7, done) })
			m.stop()
			harm(m, logs[0], m.files(logDir, sidecarSuffix)[0])
			m.start()
			if m.restart(); !m.store.LostRecords() {
				t.Fatal("the Store knows of no lost records")
			}
			m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
			if m.restart(); m.store.Damage() != 0 {
				t.Fatal("the damage is found again after it was made up for")
			}
		})
	}
}

func TestALogFromBeforeItsMarkersIsNoLoss(t *testing.T) {
	m := newMachine(t)
	m.await(func(done func()) { m.store.SaveCluster(7, done) })
	m.stop()
	m.must(m.root().remove(markedName))
	m.must(m.root().sub(logDir).remove(markerName))
	if m.start(); m.store.Damage() != 0 {
		t.Fatal("it counts as damage")
	}
}

func TestALossThatWasMadeUpForIsNotFoundAgain(t *testing.T) {
	for name, marker := range map[string]bool{"one file": false, "with the marker": true} {
		t.Run(name, func(t *testing.T) {
			m, logs := stoppedWithALog(t)
			withScrub(m)
			m.start()
			m.await(func(done func()) { m.store.SaveCluster(7, done) })
			if marker {
				m.must(m.root().sub(logDir).remove(markerName))
			}
			m.must(m.root().remove(logs[0]))
			m.eventually("it is found", m.store.LostRecords)
			for m.store.Damage() != 0 {
				m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
			}
			if m.restart(); m.store.Damage() != 0 {
				t.Fatal("the damage is found again after it was made up for")
			}
		})
	}
}
