//go:build slow

package test

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
)

// secret is in everything that the victim stores, and in nothing that the fuzzer sends.
const secret = "SECRETSECRET"

// A generator fills messages with values from the edges, and with ones that it has been told.
type generator struct {
	*rand.Rand
	cluster uint64
	serial  uint64 // of the fuzzer's own token
	addrs   []string
	recent  *atomic.Uint64 // an offset that was seen lately
	seq     uint64
}

func pick[T any](g *generator, of ...T) T { return of[g.IntN(len(of))] }

func (g *generator) number() uint64 {
	switch g.IntN(4) {
	case 0:
		return g.Uint64N(8)
	case 1:
		return g.recent.Load() - g.Uint64N(40) + 2
	}
	return pick[uint64](g, 0, 1, 2, 255, 1000, 1001, 4096, 4097, 86400000, 1<<31-1, 1<<31, 1<<32-1, 1<<32, 1<<52, 1<<56, 1<<63-1, 1<<63, math.MaxUint64-1, math.MaxUint64, g.Uint64())
}

func (g *generator) name() string {
	if g.IntN(5) > 0 {
		return fmt.Sprint("app/", pick(g, "a", "b", "c", "d", "e", "f", "g", ""))
	}
	return pick(g, "", "app", "ap", "app/../vic/s", "vic/", "vic/s", "vic/svc", "vic/cursor", "app/\x00", "app/\xff", "app/\uFFFD", "app/ x", "app/%s%n",
		"app/"+strings.Repeat("x", 251), "app/"+strings.Repeat("x", 252), "app/"+strings.Repeat("é", 125), "app/<script>", `app/a\.b`, "app/\u202e")
}

func (g *generator) cursor() string {
	b := binary.BigEndian.AppendUint64([]byte{pick[byte](g, 1, 1, 1, 2, 3)}, g.cluster)
	if b[0] == 2 {
		b = binary.BigEndian.AppendUint32(b, uint32(g.number()))
	}
	b = binary.AppendUvarint(b, pick(g, g.Uint64N(shards), g.Uint64N(shards), 0, g.number()))
	for range pick(g, 1, 1, 1, shards, shards, 0, 3000) {
		b = binary.AppendUvarint(b, g.number())
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func (g *generator) text(field string) string {
	switch {
	case g.IntN(30) == 0:
		return pick(g, "\xff\xfe", strings.Repeat("y", 256), strings.Repeat("z", 65000), "\x00", "")
	case field == "to" || field == "drain" || field == "remove":
		return pick(g, g.addrs...)
	case field == "after" || field == "cursor" || field == "if_last":
		return pick(g, "", g.cursor(), g.cursor())
	case field == "mark":
		b := binary.LittleEndian.AppendUint64(nil, g.cluster)
		for range pick(g, shards, shards, shards, 1, 50) {
			b = binary.AppendUvarint(b, g.number())
		}
		return string(b)
	case field == "producer":
		return fmt.Sprint("a-producers-name-", g.IntN(5))
	case field == "hash":
		return strings.Repeat("h", 32)
	case field == "instance" || field == "idempotency_key":
		return pick(g, "i", "j", "k", fmt.Sprint(g.IntN(1000)))
	case field == "endpoint":
		host := pick(g, "10.0.0.1", "[::1]", "[fe80::1%eth0]", "h", `a\`, `a\.`, `\0`, `\999`, "..", ".", "é", strings.Repeat("a.", 126), strings.Repeat(`\255`, 63), strings.Repeat("a", 64))
		return host + pick(g, ":80", ":0", ":80", ":65536", "")
	}
	return g.name()
}

func (g *generator) value(f protoreflect.FieldDescriptor, fresh func() protoreflect.Value) protoreflect.Value {
	switch f.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(g.IntN(2) == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(g.IntN(8) - 1))
	case protoreflect.Uint32Kind:
		if f.Name() == "ttl_ms" && g.IntN(4) > 0 {
			return protoreflect.ValueOfUint32(pick[uint32](g, 1000, 1001, 5000, 86400000))
		}
		return protoreflect.ValueOfUint32(uint32(g.number()))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(g.number()))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(g.text(string(f.Name())))
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes([]byte(g.text(string(f.Name()))))
	case protoreflect.MessageKind:
		v := fresh()
		g.fill(v.Message(), 0.7)
		return v
	}
	return protoreflect.ValueOfUint64(g.number())
}

func (g *generator) set(m protoreflect.Message, f protoreflect.FieldDescriptor) {
	switch {
	case f.IsMap():
		for range g.IntN(3) {
			m.Mutable(f).Map().Set(protoreflect.ValueOfString(g.text("")).MapKey(), g.value(f.MapValue(), nil))
		}
	case f.IsList():
		list, count := m.Mutable(f).List(), 1+g.IntN(4)
		if g.IntN(200) == 0 && f.Kind() != protoreflect.MessageKind {
			count = pick(g, 33, 1000, 1001)
		}
		for range count {
			list.Append(g.value(f, list.NewElement))
		}
	default:
		m.Set(f, g.value(f, func() protoreflect.Value { return m.NewField(f) }))
	}
}

func (g *generator) fill(m protoreflect.Message, share float64) {
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		if g.Float64() < share {
			g.set(m, fields.Get(i))
		}
	}
}

// encode sometimes damages the bytes.
func (g *generator) encode(m proto.Message, oneIn int) []byte {
	b := frame.Marshal(nil, m.(frame.Message))
	for len(b) > 0 && g.IntN(oneIn) == 0 {
		i := g.IntN(len(b))
		switch g.IntN(3) {
		case 0:
			b[i] = byte(g.Uint32())
		case 1:
			b = append(b, b[i:]...)
		default:
			b = append(b, 0xfb, 0x01, 0x08, 0x01, 0xfc, 0x01) // a group
		}
	}
	return b
}

// request is mostly sound, so that it gets deep.
func (g *generator) request(producer uint64) *api.Request {
	r, name := &api.Request{Id: 2 + g.Uint64N(300)}, g.name()
	r.Shard = api.ShardOf(name, shards)
	filter := &api.Filter{Kind: pick(g, api.Filter_Kind(g.IntN(7)), api.Filter_Kind(g.IntN(7)), api.Filter_Kind(g.IntN(7)), api.Filter_FENCES), Name: name}
	switch g.IntN(12) {
	case 0, 1, 2, 3, 4:
		g.seq += pick[uint64](g, 1, 1, 1, 1, 0, 7, math.MaxUint64)
		if g.IntN(3000) == 0 {
			g.seq = g.number()
		}
		w := &api.Write{Name: name, Producer: pick(g, producer, producer, g.Uint64()), Sequence: g.seq, Known: pick(g, math.MaxUint64, g.number())}
		w.Floor = w.Sequence - min(w.Sequence, pick[uint64](g, 0, 1, 100, 4096))
		in := new(api.Instance)
		g.fill(in.ProtoReflect(), 0.9)
		in.Service = name
		switch g.IntN(6) {
		case 0:
			w.Register, w.IfAbsent = in, g.IntN(4) == 0
		case 1:
			w.Update = in
		case 2:
			w.Deregister = in
		case 3:
			w.Cursor = []byte(g.text("cursor"))
		default:
			g.set(w.ProtoReflect(), w.ProtoReflect().Descriptor().Fields().ByName("events"))
			if g.IntN(4) == 0 {
				w.IfNext = new(g.number())
			}
		}
		if g.IntN(4) == 0 {
			w.IdempotencyKey = []byte(g.text("idempotency_key"))
		}
		if g.IntN(8) == 0 {
			w.Fence = &api.Fence{Lock: pick(g, "job", g.text("lock")), Token: g.number()}
		}
		if g.IntN(16) == 0 && len(w.Events) > 0 {
			w.Events, w.FenceChange = nil, &api.FenceChange{OfCursor: g.IntN(2) == 0, Remove: g.IntN(2) == 0}
		}
		g.fill(w.ProtoReflect(), 0.01)
		r.Write = w
	case 5:
		r.Renew = &api.Renew{Service: name, Instance: g.text("instance"), Incarnation: g.number()}
	case 6:
		r.Lookup = &api.Lookup{Filter: filter, MaxStalenessUs: g.number()}
	case 7, 8:
		r.Scan = new(api.Scan)
		g.fill(r.Scan.ProtoReflect(), 0.5)
		r.Scan.KnowsHeaders = true
		r.Scan.Filter = pick(g, filter, &api.Filter{Kind: api.Filter_STREAM, Name: name})
	case 9:
		r.Subscribe = new(api.Subscribe)
		g.fill(r.Subscribe.ProtoReflect(), 0.7)
		r.Subscribe.CountsHeaders = true
		r.Subscribe.Filter = filter
	case 10:
		r.Credit, r.Cancel = uint32(g.number()), g.IntN(2) == 0
	default:
		g.fill(r.ProtoReflect(), 0.15)
	}
	if g.IntN(3) > 0 {
		r.To = pick(g, g.addrs...)
	}
	g.fill(r.ProtoReflect(), 0.005)
	if r.Admin != nil {
		r.Admin.Remove, r.Admin.Drain = "", "" // The cluster must outlast the run.
	}
	if r.Tokens != nil && r.Tokens.Revoke == g.serial {
		r.Tokens.Revoke = 0
	}
	return r
}

// call returns a request for a method of the public service.
func (g *generator) call(method protoreflect.MethodDescriptor) proto.Message {
	kind, _ := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
	m := kind.New()
	g.fill(m, pick(g, 0.4, 0.7, 1))
	if r, ok := m.Interface().(*api.AppendManyRequest); ok && g.IntN(4) > 0 {
		r.Producer, r.Mark = "a-producers-name-0", []byte(g.text("mark"))
		for _, a := range r.Appends {
			g.seq += pick[uint64](g, 1, 1, 1, 5000, 1<<62)
			a.Sequence, a.IdempotencyKey, a.Stream = g.seq, "", "app/"+pick(g, "a", "b", "c")
		}
	}
	return m.Interface()
}
