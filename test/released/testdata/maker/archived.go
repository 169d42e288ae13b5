package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/test/released"
)

func init() { laterKinds["archived"] = archived }

// archived starts one cluster three times, so that its rounds of writes end in the archive alone, in packs too, and in the logs alone.
func archived(config localcluster.Config, out string) {
	var m maker
	var a released.Archived
	start := func(args ...string) {
		config.Args = append(args, "--archive", "file://"+filepath.Join(config.Dir, released.ArchiveDir))
		m.Cluster = must(localcluster.Start(ctx, config))
	}
	stop := func() { check(errors.Join(m.Stop(ctx), m.Close())) }

	start("--pack-after", "500ms", "--local", "500ms")
	m.Port = config.Port
	m.setUp()
	m.writeEveryKind()
	m.consume()
	m.awaitArchive()
	for len(must(filepath.Glob(filepath.Join(config.Dir, "node*/packs/*/*.pack")))) > 0 {
		time.Sleep(time.Second)
	}
	stop()

	start("--pack-after", "500ms")
	m.writeEveryKind()
	m.consume()
	unhandled := m.writeEveryKind()
	m.awaitArchive()
	a.Saved = must(released.ReadContents(ctx, m.root))
	a.Saved.Unhandled, a.Era = slices.Sorted(slices.Values(unhandled)), m.Statuses(ctx)[0].Archive.Era
	m.command("backup", filepath.Join(config.Dir, released.BackupFile), "--ca", m.CA(), "--token", m.Tokens["root"])
	stop()

	start()
	unhandled = append(unhandled, m.writeEveryKind()...)
	check(m.WaitRepaired(ctx))
	a.OnDisks = must(released.ReadContents(ctx, m.root))
	a.OnDisks.Unhandled = slices.Sorted(slices.Values(unhandled))
	m.State.Tokens = must(released.ReadTokens(ctx, m.root))
	check(m.Close())

	for name, value := range map[string]any{released.ManifestFile: m.Manifest, released.ArchivedFile: a} {
		check(os.WriteFile(filepath.Join(config.Dir, name), must(json.MarshalIndent(value, "", "\t")), 0o644))
	}
	pack(out, config.Dir, []string{released.ManifestFile, released.ArchivedFile, released.BackupFile, released.ArchiveDir, "node0", "node1", "node2"})
}

func (m *maker) setUp() {
	m.Tokens = map[string]string{"root": must(m.CreateToken(ctx, "root", client.Rights{Admin: []string{""}}))}
	m.root = m.connect("root")
	m.Tokens["reader"] = must(m.root.CreateTokenWith(ctx, "reader", client.Rights{Read: []string{"orders/"}}, client.TokenOptions{ExpiresAfter: retention}))
	m.Tokens["monitor"] = must(m.root.CreateToken(ctx, "monitor", client.Rights{Monitor: true}))
	m.Revoked = must(m.root.CreateToken(ctx, "leaked", client.Rights{Admin: []string{""}}))
	check(m.root.RevokeToken(ctx, "leaked"))

	check(m.root.SetNamespace(ctx, "audit/", client.NamespaceOptions{Retention: client.Forever}))
	check(m.root.SetNamespace(ctx, "orders/", client.NamespaceOptions{Quota: new(uint64(64 << 20)), WhenFull: client.TrimWhenFull, Confirm: true}))
	check(m.root.SetNamespace(ctx, "billing/", client.NamespaceOptions{Quota: new(uint64(32 << 20)), Rate: new(uint64(5000))}))
	check(m.root.CreateGroup(ctx, client.Group{Name: released.Group, Streams: released.GroupStreams, ParkAfter: 1}, client.Start{}))
	check(m.root.CreateGroup(ctx, client.Group{Name: "idle", Streams: "billing/"}, client.Start{}))
}

// writeEveryKind returns the data of the events that it has appended for the group.
func (m *maker) writeEveryKind() (orders []string) {
	m.round++
	text := func(words string) []byte { return fmt.Appendf(nil, "%s %d", words, m.round) }
	headers := client.AppendOptions{Headers: map[string]string{"type": "ordré", "round": fmt.Sprint(m.round)}}
	for _, stream := range []string{"orders/1", "orders/2", "orders/3", "orders/4", "orders/bad"} {
		placed, paid := text(stream+" placed"), text(stream+" paid")
		must(m.root.AppendWith(ctx, stream, headers, placed, paid))
		orders = append(orders, string(placed), string(paid))
	}

	must(m.root.Append(ctx, "audit/trimmed", text("early")))
	snapshot := must(m.root.Append(ctx, "audit/trimmed", text("snapshot")))
	must(m.root.Append(ctx, "audit/trimmed", text("late")))
	must(m.root.Append(ctx, "audit/deleted", text("secret")))
	must(m.root.DeleteStream(ctx, "audit/deleted", nil))
	must(m.root.Append(ctx, "audit/begun-again", text("first life")))
	if m.round == 2 {
		must(m.root.TrimStream(ctx, "audit/trimmed", snapshot.Cursor()))
		must(m.root.DeleteStream(ctx, "audit/begun-again", nil))
	}

	fence := client.Fence{Lock: "billing/leader", Token: uint64(m.round)}
	must(m.root.AppendWith(ctx, "billing/fenced", client.AppendOptions{Fence: fence}, text("fenced")))
	must(m.root.Put(ctx, "config/fenced", text("fenced"), client.PutOptions{Fence: fence}))
	must(m.root.Put(ctx, fmt.Sprint("config/limit-", m.round), []byte("100"), client.PutOptions{}))
	must(m.root.Put(ctx, "config/deleted", text("deleted"), client.PutOptions{}))
	must(m.root.Delete(ctx, "config/deleted", client.PutOptions{}))
	return orders
}

// consume has the group handle one round of writes, and park the bad stream's.
func (m *maker) consume() {
	member := must(m.root.Join(ctx, released.Group, released.GroupStreams, client.ConsumeOptions{}))
	for range 10 {
		if batch := must(member.Next(ctx, 1)); batch.Events[0].Name == "orders/bad" {
			batch.Fail(0, fmt.Errorf("can't handle %s", batch.Events[0].Data))
		} else {
			batch.Ack()
		}
	}
	check(member.Leave(ctx))
}

func (m *maker) awaitArchive() {
	time.Sleep(35 * time.Second) // Every replica saves a checkpoint within 30 s of a write.
	for slices.ContainsFunc(m.Statuses(ctx), func(s *api.NodeStatus) bool { return s.Archive.UnarchivedRecords > 0 }) {
		time.Sleep(time.Second)
	}
}
