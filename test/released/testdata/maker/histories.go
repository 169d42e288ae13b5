package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/test/released"
)

// These kinds need 5a5ee95c or later. No later release restores into fewer shards, as merged does.
func init() {
	laterKinds["recovered"] = recovered
	laterKinds["merged"] = merged
}

// recovered has a cluster leap, and then lose two disks. Its recovery leaves it far ahead of the clock.
func recovered(config localcluster.Config, out string) {
	m := &maker{Cluster: must(localcluster.Start(ctx, config))}
	m.writeHistory()

	check(m.Stop(ctx))
	for _, n := range m.Nodes() {
		check(os.Rename(n.Dir, n.Dir+".original"))
		check(os.CopyFS(n.Dir, os.DirFS(n.Dir+".original")))
	}
	check(m.Boot(ctx))
	m.writeRounds(6)
	check(m.WaitRepaired(ctx))

	m.Node(0).Kill()
	for _, stream := range released.Streams {
		must(m.root.Append(ctx, stream, []byte("lost")))
	}
	localcluster.CutPower(m.Nodes()...)
	for _, n := range m.Nodes() {
		if n.Index != 0 {
			check(os.RemoveAll(n.Dir))
		}
		check(n.Start())
	}
	time.Sleep(5 * time.Second)
	certs := "--certs=" + m.Node(0).Certs()
	m.command("recover", certs, "--lost", m.Node(1).Addr+","+m.Node(2).Addr, "--above=1000000000000000", "--lock-ttl=1s")
	time.Sleep(10 * time.Second)
	m.command("confirm-recovery", certs, "--yes")
	m.goOnAndSave(config, out)
}

// merged restores six shards into four, which leaves each saved cursor with an offset in every shard.
func merged(config localcluster.Config, out string) {
	first := config
	first.Dir, first.Shards = filepath.Join(config.Dir, "first"), 6
	m := &maker{Cluster: must(localcluster.Start(ctx, first))}
	m.writeHistory()
	backup := filepath.Join(first.Dir, released.BackupFile)
	m.command("backup", backup, "--ca", m.CA(), "--token", m.Tokens["root"])
	check(m.Close())

	m.Cluster = must(localcluster.Start(ctx, config))
	m.command("restore", backup, "--certs", m.Node(0).Certs())
	m.Tokens = map[string]string{"mover": must(m.CreateToken(ctx, "mover", client.Rights{Admin: []string{""}}))}
	mover := m.connect("mover")
	m.Cursors = slices.DeleteFunc(m.Cursors, func(c released.Cursor) bool { return c.SavedAs == "" })
	for i, c := range m.Cursors {
		m.Cursors[i].Text = must(mover.LoadCursor(ctx, c.SavedAs))
	}
	m.goOnAndSave(config, out)
}

func (m *maker) writeRounds(rounds int) {
	for range rounds {
		m.write()
	}
}

// goOnAndSave makes the tokens again and writes some more. The fixture has the directories, and a backup of them.
func (m *maker) goOnAndSave(config localcluster.Config, out string) {
	check(m.WaitRepaired(ctx))
	m.Port, m.Keyed = config.Port, nil
	m.makeFirstTokens()
	m.makeLastTokens()
	m.writeRounds(6)
	m.addKeyed()
	m.readBack()
	m.command("backup", filepath.Join(config.Dir, released.BackupFile), "--ca", m.CA(), "--token", m.Tokens["root"])
	check(errors.Join(m.Stop(ctx), m.Close()))
	m.save(out, config.Dir, released.BackupFile, "node0", "node1", "node2")
}
