package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

// openPipeline returns a call, and the first mark that comes on it.
func openPipeline(ctx context.Context, t *testing.T, conn *grpc.ClientConn) (api.Tideline_AppendPipelineClient, []byte) {
	t.Helper()
	call, err := api.NewTidelineClient(conn).AppendPipeline(ctx)
	check(t, err)
	for {
		message, err := call.Recv()
		check(t, err)
		if len(message.Mark) > 0 {
			return call, message.Mark
		}
	}
}

// numbered is appendsTo for a producer, with sequences from 1.
func numbered(producer string, mark []byte, stream string, texts ...string) *api.AppendManyRequest {
	many := appendsTo(stream, texts...)
	many.Producer, many.Mark, many.Floor = producer, mark, 1
	for i, a := range many.Appends {
		a.Sequence = uint64(i + 1)
	}
	return many
}

func TestProducers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	open := func(t *testing.T, node int) (api.Tideline_AppendPipelineClient, []byte) {
		return openPipeline(deadline(t), t, dialGRPC(t, c.Node(node)))
	}

	t.Run("it can be named before it has a mark", func(t *testing.T) {
		call, mark := open(t, 0)
		name := rand.Text()
		check(t, call.Send(&api.AppendManyRequest{Producer: name}))
		check(t, call.Send(numbered(name, mark, "named", "a")))
		if o := outcomes(t, call, 1)[0]; o.Code != 0 {
			t.Errorf("its append got %v", o)
		}

		call, _ = open(t, 0)
		name = rand.Text()
		check(t, call.Send(&api.AppendManyRequest{Producer: name}))
		check(t, call.Send(numbered(name, nil, "named", "without a mark")))
		expectCode(t, endOf(t, call), codes.InvalidArgument)
	})

	t.Run("another node gives the first outcomes", func(t *testing.T) {
		call, mark := open(t, 0)
		many := numbered(rand.Text(), mark, "resent", "a", "b", "c", "d")
		many.Appends[1].IfLast = new("")
		all := many.Appends
		many.Appends = all[:3]
		check(t, call.Send(many))
		first := outcomes(t, call, 3)

		call, _ = open(t, 1)
		many.Appends, many.Resent = all, true
		check(t, call.Send(many))
		again := outcomes(t, call, 4)
		for i, want := range []codes.Code{codes.OK, codes.FailedPrecondition, codes.OK, codes.OK} {
			got, was := again[uint64(i)], first[uint64(i)]
			if codes.Code(got.Code) != want || (was != nil && got.Write.GetCursor() != was.Write.GetCursor()) {
				t.Errorf("append %d got %v, and then %v", i, was, got)
			}
		}
		c.shell.in(t).expect("a c d", "resent")
	})

	t.Run("a name that is used again has nothing acknowledged that is not stored", func(t *testing.T) {
		for i, reuse := range []struct{ resent, sameMark, sameEvents bool }{{}, {resent: true}, {sameMark: true}, {resent: true, sameEvents: true}} {
			name, stream := rand.Text(), fmt.Sprint("reused-", i)
			before, mark := open(t, 0)
			after, newMark := open(t, 1) // So its mark is from before the first append, and proves nothing.
			check(t, before.Send(numbered(name, mark, stream, "a", "b")))
			outcomes(t, before, 2)

			texts := []string{"x", "y", "z"}
			if reuse.sameEvents {
				texts = []string{"a", "b", "z"}
			}
			if reuse.sameMark {
				newMark = mark
			}
			many := numbered(name, newMark, stream, texts...)
			many.Resent = reuse.resent
			check(t, after.Send(many))
			got := outcomes(t, after, 3)
			for index, refused := range []bool{true, true, false} {
				if o := got[uint64(index)]; strings.Contains(o.Message, "name has been used before") != refused || (o.Code != 0) != refused {
					t.Errorf("%+v: append %d got %v", reuse, index, o)
				}
			}
			c.shell.in(t).expect("a b z", stream)
		}
	})

	t.Run("a message that breaks the rules is not served", func(t *testing.T) {
		for name, spoil := range map[string]func(*api.AppendManyRequest){
			"no producer":    func(m *api.AppendManyRequest) { m.Producer = "" },
			"a short name":   func(m *api.AppendManyRequest) { m.Producer = "me" },
			"no mark":        func(m *api.AppendManyRequest) { m.Mark = nil },
			"a foreign mark": func(m *api.AppendManyRequest) { m.Mark[0]++ },
			"half a mark":    func(m *api.AppendManyRequest) { m.Mark = m.Mark[:9] },
			"no sequence":    func(m *api.AppendManyRequest) { m.Appends[0].Sequence = 0 },
			"one sequence":   func(m *api.AppendManyRequest) { m.Appends[1].Sequence = 1 },
		} {
			t.Run(name, func(t *testing.T) {
				call, mark := open(t, 0)
				many := numbered(rand.Text(), mark, "wrong", "a", "b")
				spoil(many)
				check(t, call.Send(many))
				expectCode(t, endOf(t, call), codes.InvalidArgument)
			})
		}
		single := numbered("", nil, "wrong", "a").Appends[0]
		expectCode(t, errOf(api.NewTidelineClient(dialGRPC(t, c.Node(0))).Append(deadline(t), single)), codes.InvalidArgument)
		c.shell.in(t).expect("", "wrong")
	})

	t.Run("a resent append that runs out of time is not called refused", func(t *testing.T) {
		call, mark := open(t, 0)
		c.Node(1).Pause()
		c.Node(2).Pause()
		defer c.Node(1).Resume()
		defer c.Node(2).Resume()
		many := numbered(rand.Text(), mark, "late", "a")
		many.Resent, many.TimeoutMs = true, 1
		check(t, call.Send(many))
		if o := outcomes(t, call, 1)[0]; codes.Code(o.Code) != codes.Unknown {
			t.Errorf("got %v", o)
		}
	})
}

func TestAProducerIsPrivateToItsToken(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{}).in(t)
	producer := rand.Text()
	marks := map[string][]byte{}
	send := func(token string) uint64 {
		ctx, conn := c.grpc(token)
		call, mark := openPipeline(ctx, t, conn)
		if marks[token] == nil {
			marks[token] = mark
		}
		many := numbered(producer, marks[token], "app/s", "a")
		many.Resent = true
		check(t, call.Send(many))
		o := outcomes(t, call, 1)[0]
		if o.Write == nil {
			t.Fatalf("got %v", o)
		}
		return o.Write.Offset
	}
	one, other := c.token("one", writesApp), c.token("other", writesApp)
	if first, others, again := send(one), send(other), send(one); first == others || first != again {
		t.Errorf("one token got offsets %d and %d, and another %d", first, again, others)
	}
}
