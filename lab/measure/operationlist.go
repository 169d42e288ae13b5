package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

func newOperation(name string, byGo, byGRPC, byHTTP, byCommand func() error) operation {
	return operation{name, [4]func() error{byGo, byGRPC, byHTTP, byCommand}}
}

func (f *frontEnds) operations() []operation {
	ctx, c, g := f.ctx, f.client, f.grpc
	batch := slices.Repeat([][]byte{text(backlogEventBytes)}, api.MaxBatchEvents)
	batchJSON, _ := json.Marshal(map[string]any{"stream": "out", "events": batch}) // It can't fail for these types.
	lines := append(bytes.Join(batch, []byte("\n")), '\n')
	return []operation{
		f.appendOne(backlogEventBytes),
		f.appendOne(1 << 20),
		newOperation("append a batch of 1,000",
			func() error { return errOf(c.Append(ctx, "out", batch...)) },
			func() error { return errOf(g.Append(ctx, &api.AppendRequest{Stream: "out", Events: batch})) },
			f.byHTTP("append", batchJSON), f.byCommand("append out --batch", lines)),
		newOperation("append 100,000 lines", nil, nil, nil, f.byCommand("append out", bytes.Repeat(lines, 100))),
		f.read(1),
		f.read(1000),
		f.readLast(10),
		f.readLast(1000),
		newOperation("read 100,000", nil, nil, nil, f.byCommand("read backlog", nil)),
		newOperation("read 100,000 as JSON", nil, nil, nil, f.byCommand("read backlog --json", nil)),
		newOperation("watch from 100,000 behind", f.watchByGo, f.watchByGRPC, f.watchByHTTP, f.watchByCommand),
		newOperation("register",
			func() error { return errOf(c.RegisterOnce(ctx, client.Instance{Service: "new", Name: "a"}, false)) },
			func() error {
				return errOf(g.Register(ctx, &api.RegisterRequest{Registration: &api.Registration{Service: "new", Instance: "a"}, Force: true}))
			},
			f.byHTTP("register", []byte(`{"registration": {"service": "new", "instance": "a"}, "force": true}`)), nil),
		f.discover("few"),
		f.discover("many"),
		newOperation("discover few, by prefix",
			func() error { return errOf(c.DiscoverPrefix(ctx, "f", client.DiscoverOptions{})) },
			func() error {
				return errOf(g.Discover(ctx, &api.DiscoverRequest{Source: &api.DiscoverRequest_Prefix{Prefix: "f"}}))
			},
			f.byHTTP("discover?prefix=f", nil), f.byCommand("discover --prefix f", nil)),
		newOperation("put",
			func() error { return errOf(c.Put(ctx, "k", text(1), client.PutOptions{})) },
			func() error {
				return errOf(g.Put(ctx, &api.PutRequest{Key: "k", Data: &api.PutRequest_Text{Text: "x"}, Force: true}))
			},
			f.byHTTP("put", []byte(`{"key": "k", "text": "x", "force": true}`)), f.byCommand("kv put k x", nil)),
		newOperation("get",
			func() error { return errOf(c.Get(ctx, "k")) },
			func() error { return errOf(g.Get(ctx, &api.GetRequest{Key: "k"})) },
			f.byHTTP("get?key=k", nil), f.byCommand("kv get k", nil)),
		newOperation("list many values",
			func() error { return errOf(c.Values(ctx, "many/")) },
			func() error { return errOf(g.ListValues(ctx, &api.ListValuesRequest{Prefix: "many/"})) },
			f.byHTTP("values?prefix=many/", nil), f.byCommand("kv list many/", nil)),
		newOperation("run a command under a lock", nil, nil, nil, f.byCommand("lock job -- true", nil)),
		newOperation("status",
			func() error { return errOf(c.Status(ctx)) },
			func() error { return errOf(g.Status(ctx, new(api.StatusRequest))) },
			f.byHTTP("status", nil), f.byCommand("status", nil)),
	}
}

func (f *frontEnds) appendOne(size int) operation {
	event := text(size)
	return newOperation(fmt.Sprintf("append %d bytes", size),
		func() error { return errOf(f.client.Append(f.ctx, "out", event)) },
		func() error {
			return errOf(f.grpc.Append(f.ctx, &api.AppendRequest{Stream: "out", Events: [][]byte{event}}))
		},
		f.byHTTP("append?stream=out", event), f.byCommand("append out --raw", event))
}

func (f *frontEnds) read(limit int) operation {
	request := &api.ReadRequest{Source: &api.ReadRequest_Stream{Stream: "backlog"}, Limit: uint32(limit)}
	return newOperation(fmt.Sprint("read the first ", limit),
		func() error { return errOf(f.client.Read(f.ctx, "backlog", client.ReadOptions{Limit: limit})) },
		func() error { return errOf(f.grpc.Read(f.ctx, request)) },
		f.byHTTP(fmt.Sprint("read?stream=backlog&limit=", limit), nil), f.byCommand(fmt.Sprint("read backlog --limit ", limit), nil))
}

func (f *frontEnds) readLast(count int) operation {
	return newOperation(fmt.Sprint("read the last ", count),
		func() error { return errOf(f.client.ReadLast(f.ctx, "backlog", count, 0)) },
		func() error {
			return errOf(f.grpc.ReadLast(f.ctx, &api.ReadLastRequest{Stream: "backlog", Count: uint32(count)}))
		},
		f.byHTTP(fmt.Sprint("read-last?stream=backlog&count=", count), nil), f.byCommand(fmt.Sprint("read backlog --last ", count), nil))
}

func (f *frontEnds) discover(service string) operation {
	request := &api.DiscoverRequest{Source: &api.DiscoverRequest_Service{Service: service}}
	return newOperation("discover "+service,
		func() error { return errOf(f.client.Discover(f.ctx, service, client.DiscoverOptions{})) },
		func() error { return errOf(f.grpc.Discover(f.ctx, request)) },
		f.byHTTP("discover?service="+service, nil), f.byCommand("discover "+service, nil))
}
