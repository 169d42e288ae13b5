// Maker writes one fixture. make-fixtures.sh builds it in the tree of a released version.
package main

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/test/released"
)

// retention outlasts the project, so that nothing in a fixture ages out.
const retention = 50 * 365 * 24 * time.Hour

var ctx = context.Background()

// laterKinds has those that only some versions can make. Each is added by a file of its own.
var laterKinds = map[string]func(config localcluster.Config, out string){}

type maker struct {
	*localcluster.Cluster
	released.Manifest
	root, billing *client.Client
	round         int
}

func main() {
	binary := flag.String("binary", "", "the old tideline program")
	dir := flag.String("dir", "", "where the cluster keeps its files")
	kind := flag.String("kind", "", "stopped, killed, rebuilt, backup, archived, recovered, merged or tasks")
	port := flag.Int("port", 0, "the first node's port")
	out := flag.String("out", "", "the zip file to write")
	flag.Parse()
	log.SetPrefix(*kind + ": ")
	log.SetFlags(log.Lshortfile)

	config := localcluster.Config{Binary: *binary, Dir: *dir, Port: *port, Shards: released.Shards, Retention: retention, Secure: true}
	if write := laterKinds[*kind]; write != nil {
		write(config, *out)
		return
	}
	m := &maker{Cluster: must(localcluster.Start(ctx, config))}
	defer m.Close()
	m.Port = *port
	m.writeHistory()

	files := []string{"node0", "node1", "node2"}
	switch *kind {
	case "stopped":
		m.readBack()
		check(m.Stop(ctx))
	case "killed":
		m.readBack()
		m.killUnderLoad()
	case "rebuilt":
		m.loseTwoDisks()
		m.write()
		m.readBack()
		check(m.Stop(ctx))
	case "backup":
		m.readBack()
		m.command("backup", filepath.Join(*dir, released.BackupFile), "--ca", m.CA(), "--token", m.Tokens["root"])
		files = []string{released.BackupFile}
	default:
		log.Fatal("no such kind")
	}
	m.save(*out, *dir, files...)
}

// save packs the manifest with some of dir's entries.
func (m *maker) save(out, dir string, files ...string) {
	check(os.WriteFile(filepath.Join(dir, released.ManifestFile), must(json.MarshalIndent(m.Manifest, "", "\t")), 0o644))
	pack(out, dir, append(files, released.ManifestFile))
}

func (m *maker) makeFirstTokens() {
	m.Tokens = map[string]string{"root": must(m.CreateToken(ctx, "root", client.Rights{Admin: []string{""}}))}
	m.root = m.connect("root")
	m.Tokens["billing-admin"] = must(m.root.CreateToken(ctx, "billing-admin", client.Rights{Admin: []string{"billing/"}}))
	m.Tokens["billing"] = must(m.connect("billing-admin").CreateToken(ctx, "billing", client.Rights{Read: []string{"billing/"}, Write: []string{"billing/"}}))
	m.billing = m.connect("billing")
}

// writeHistory leaves something of every kind both in the checkpoints and in the log after them.
func (m *maker) writeHistory() {
	m.makeFirstTokens()

	// Enough changes of the map that the Raft log is cut down to a snapshot.
	for i := range 150 {
		name := fmt.Sprint("passing-", i)
		must(m.root.CreateToken(ctx, name, client.Rights{Read: []string{"logs"}}))
		check(m.root.RevokeToken(ctx, name))
	}
	for i := range 9 {
		m.write()
		if n := m.Node(i % 3); i%2 == 0 {
			n.Kill()
		} else {
			check(n.Stop(ctx))
		}
		m.write()
		check(m.Boot(ctx))
		check(m.WaitRepaired(ctx))
	}
	m.addKeyed()
	time.Sleep(35 * time.Second) // Every replica saves a checkpoint within 30 s of a write.
	m.write()
	m.addKeyed()
	m.makeLastTokens() // These are in the Raft log, after its snapshot.
}

func (m *maker) makeLastTokens() {
	m.Tokens["reader"] = must(m.root.CreateToken(ctx, "reader", client.Rights{Read: []string{"orders/"}}))
	m.Revoked = must(m.root.CreateToken(ctx, "leaked", client.Rights{Admin: []string{""}}))
	check(m.root.RevokeToken(ctx, "leaked"))
}

// write makes one round of writes of every kind, and keeps some cursors.
func (m *maker) write() {
	m.round++
	event := func(text string) []byte { return fmt.Appendf(nil, "%s %d", text, m.round) }
	for _, stream := range []string{"orders/1", "orders/2", "orders/3", "orders/4"} {
		must(m.root.Append(ctx, stream, event("placed"), event("paid"), event("shipped")))
	}
	must(m.root.Append(ctx, "logs", bytes.Repeat(event("a long line"), 20)))
	must(m.billing.Append(ctx, "billing/odd-payloads/é", nil, []byte{0, 0xff, '\n', byte(m.round)}, event("日本語")))
	invoice := must(m.billing.Append(ctx, "billing/invoices", event("invoice")))
	// A refused condition is a record too.
	if _, err := m.billing.AppendIf(ctx, "billing/invoices", "", event("refused")); err == nil {
		log.Fatal("a false condition held")
	}

	if m.round%6 == 1 {
		name := fmt.Sprint("billing/consumer-", m.round)
		must(m.billing.SaveCursor(ctx, name, invoice.Cursor()))
		must(m.billing.SaveCursor(ctx, "billing/deleted", invoice.Cursor()))
		must(m.billing.SaveCursor(ctx, "billing/deleted", ""))
		page := must(m.root.Read(ctx, "orders/1", client.ReadOptions{Limit: m.round}))
		m.Cursors = append(m.Cursors,
			released.Cursor{Stream: "billing/invoices", Text: invoice.Cursor(), SavedAs: name},
			released.Cursor{Stream: "orders/1", Text: page.Cursor()},
			released.Cursor{Stream: "orders/1", Text: page.Events[0].Cursor()})
	}

	// The last listing is followed by the changes of its own round.
	m.PrefixCursor = must(m.root.DiscoverPrefix(ctx, "", client.DiscoverOptions{})).Cursor()
	in := client.Instance{Service: fmt.Sprint("billing/api-", m.round%4), Name: fmt.Sprint("instance-", m.round%7), Endpoint: "10.0.0.7:8080", TTL: 24 * time.Hour}
	in.Incarnation = must(m.billing.RegisterOnce(ctx, in, false)).Incarnation()
	in.Meta, in.Draining = map[string]string{"round": fmt.Sprint(m.round)}, m.round%2 == 0
	must(m.billing.Update(ctx, in))
	in.Name = "brief"
	must(m.billing.Deregister(ctx, in.Service, in.Name, must(m.billing.RegisterOnce(ctx, in, false)).Incarnation()))
	switch m.round {
	case 1:
		must(m.billing.RegisterOnce(ctx, client.Instance{Service: "billing/locks", Name: "nightly", Endpoint: "10.0.0.8:0", TTL: 24 * time.Hour}, true))
		must(m.billing.RegisterOnce(ctx, client.Instance{Service: "billing/api-0", Name: "expires", Endpoint: "10.0.0.9:0", TTL: time.Second}, false))
	case 2:
		must(m.root.Append(ctx, "logs", bytes.Repeat([]byte("large "), 20_000)))
	}
}

func (m *maker) addKeyed() {
	key := fmt.Sprint("key-", len(m.Keyed))
	ack := must(m.billing.AppendWith(ctx, "billing/keyed", client.AppendOptions{IdempotencyKey: key}, []byte(key)))
	m.Keyed = append(m.Keyed, released.Acked("billing/keyed", []byte(key), ack))
}

// killUnderLoad kills every node while appends are on their way, so that the logs' tails differ.
func (m *maker) killUnderLoad() {
	var mu sync.Mutex
	enough := make(chan struct{})
	go func() {
		for i := range 400 {
			stream, data := fmt.Sprint(released.InFlightPrefix, i%8), fmt.Append(nil, i)
			_ = m.root.AppendAsync(ctx, stream, func(ack client.Ack, err error) {
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					if m.InFlight = append(m.InFlight, released.Acked(stream, data, ack)); len(m.InFlight) == 100 {
						close(enough)
					}
				}
			}, data)
			for began := time.Now(); time.Since(began) < 100*time.Microsecond; {
			}
		}
	}()
	<-enough
	localcluster.Kill(m.Nodes()...)
	m.root.Close()
	mu.Lock() // For good: the manifest takes no later answer.
}

// loseTwoDisks loses the two disks that have the newest writes, and rebuilds the epoch store from the third.
func (m *maker) loseTwoDisks() {
	m.write()
	m.Node(0).Kill()
	for _, stream := range released.Streams {
		must(m.root.Append(ctx, stream, []byte("lost")))
	}
	localcluster.Kill(m.Nodes()...)
	for _, n := range m.Nodes() {
		if n.Index != 0 {
			check(os.RemoveAll(n.Dir))
		}
		check(n.Start())
	}
	for !strings.Contains(m.command("status", "--certs", m.Node(0).Certs()), "lost its quorum for good") {
		time.Sleep(time.Second)
	}
	m.command("accept-loss", "--yes", "--keep-tokens", "--certs", m.Node(0).Certs())
	check(m.WaitRepaired(ctx))
	m.root, m.billing = m.connect("root"), m.connect("billing")
	m.Keyed = nil // Their writes may be among the unsure.
	m.addKeyed()
}

// readBack fills in the manifest.
func (m *maker) readBack() {
	check(m.WaitRepaired(ctx))
	m.State = must(released.ReadState(ctx, m.root))
	for i, c := range m.Cursors {
		m.Cursors[i].Rest = must(released.ReadStream(ctx, m.root, c.Stream, c.Text))
	}
	m.LastEvents = map[string]client.Cursor{}
	for _, stream := range []string{"orders/2", "billing/invoices"} {
		m.LastEvents[stream] = must(m.root.ReadLast(ctx, stream, 1, 0)).Events[0].Cursor()
	}
	watcher := must(m.root.WatchPrefix(ctx, "", client.WatchOptions{After: m.PrefixCursor}))
	defer watcher.Close()
	for len(m.PrefixChanges) < 4 {
		if e := must(watcher.Next(ctx)); e.Type != client.Progress {
			m.PrefixChanges = append(m.PrefixChanges, released.RecordOf(e))
		}
	}
}

func (m *maker) connect(token string) *client.Client {
	return must(client.New(client.Config{Addrs: m.Addrs(), TLS: must(client.TrustFile(m.CA())), Token: m.Tokens[token]}))
}

func (m *maker) command(args ...string) string {
	cmd := exec.Command(m.Binary(), append(args, "--addr", strings.Join(m.Addrs(), ","), "--timeout", "1m")...)
	output, err := cmd.CombinedOutput()
	if err != nil {
		log.Fatalf("%v: %v\n%s", args, err, output)
	}
	return string(output)
}

// pack puts some of dir's entries in a zip file. Certificates stay out, since they expire.
func pack(out, dir string, keep []string) {
	for _, entry := range must(os.ReadDir(dir)) {
		if !slices.Contains(keep, entry.Name()) {
			check(os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	file := must(os.Create(out))
	archive := zip.NewWriter(file)
	check(archive.AddFS(os.DirFS(dir)))
	check(archive.Close())
	check(file.Close())
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
