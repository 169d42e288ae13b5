package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/test/released"
)

// This kind needs 093b2f7d or later.
func init() { laterKinds["tasks"] = tasks }

// tasks leaves timers and a group's failures in several epochs, and then finishes the archive.
func tasks(config localcluster.Config, out string) {
	config.Args = []string{"--pack-after", "500ms", "--archive", "file://" + filepath.Join(config.Dir, released.ArchiveDir)}
	m := &maker{Cluster: must(localcluster.Start(ctx, config))}
	m.Port = config.Port
	m.Tokens = map[string]string{"root": must(m.CreateToken(ctx, "root", client.Rights{Admin: []string{""}}))}
	m.root = m.connect("root")
	check(m.root.CreateGroup(ctx, client.Group{Name: released.TaskGroup, Streams: released.TaskStreams, ParkAfter: 2}, client.Start{}))

	for _, n := range m.Nodes() {
		m.writeTimers()
		n.Kill()
		m.writeTimers()
		check(m.Boot(ctx))
		check(m.WaitRepaired(ctx))
	}
	m.failTasks()
	m.awaitArchive()
	m.writeTimers()
	unhandled := []string{"runs/1 again", "runs/2 again"}
	must(m.root.Append(ctx, "runs/1", []byte(unhandled[0])))
	must(m.root.Append(ctx, "runs/2", []byte(unhandled[1])))

	saved := must(released.ReadTasks(ctx, m.root))
	admin := []string{"--ca", m.CA(), "--token", m.Tokens["root"]}
	m.command(slices.Concat([]string{"backup", filepath.Join(config.Dir, released.BackupFile)}, admin)...)
	m.command(slices.Concat([]string{"archive", "finish", "--yes"}, admin)...)
	saved.Unhandled, saved.Era = unhandled, m.Statuses(ctx)[0].Archive.Era
	check(errors.Join(m.Stop(ctx), m.Close()))

	check(os.WriteFile(filepath.Join(config.Dir, released.TasksFile), must(json.MarshalIndent(saved, "", "\t")), 0o644))
	m.save(out, config.Dir, released.TasksFile, released.BackupFile, released.ArchiveDir, "node0", "node1", "node2")
}

// writeTimers leaves one timer pending, and ends others in every way.
func (m *maker) writeTimers() {
	m.round++
	id, far := fmt.Sprint("round-", m.round), time.Now().Add(retention)
	options := client.TimerOptions{Headers: map[string]string{"type": "délai", "round": id}}
	stream := fmt.Sprint("alarms/pending-", m.round%4)
	must(m.root.SetTimer(ctx, stream, id, far.Add(-time.Hour), []byte("replaced"), client.TimerOptions{}))
	must(m.root.SetTimer(ctx, stream, id, far, []byte("wake "+id), options))
	must(m.root.SetTimer(ctx, stream, "cancelled", far, []byte("never"), options))
	must(m.root.CancelTimer(ctx, stream, "cancelled", client.CancelOptions{}))
	must(m.root.SetTimer(ctx, "alarms/deleted", id, far, []byte("never"), options))
	must(m.root.Append(ctx, "alarms/deleted", []byte("secret")))
	must(m.root.DeleteStream(ctx, "alarms/deleted", nil))
	must(m.root.SetTimerAfter(ctx, "alarms/fired", id, time.Millisecond, []byte("rang "+id), options))
	for len(must(m.root.ListTimers(ctx, client.TimerQuery{Stream: "alarms/fired"})).Timers) > 0 {
		time.Sleep(50 * time.Millisecond)
	}
}

// failTasks has the group handle two events, park one, and put one off.
func (m *maker) failTasks() {
	for _, stream := range []string{"runs/1", "runs/2", "runs/parked", released.DelayedStream} {
		must(m.root.Append(ctx, stream, []byte(stream+" started")))
	}
	member := must(m.root.Join(ctx, released.TaskGroup, released.TaskStreams, client.ConsumeOptions{}))
	for range 5 {
		switch batch := must(member.Next(ctx, 1)); batch.Events[0].Name {
		case "runs/parked":
			batch.Fail(0, errors.New("broken"))
		case released.DelayedStream:
			batch.Fail(0, client.RetryAfter(24*time.Hour, errors.New("not yet")))
		default:
			batch.Ack()
		}
	}
	check(member.Leave(ctx))
}
