package guard

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/calls"
)

func TestAStrangersShortHeadersCountForWhatTheyTakeOnceParsed(t *testing.T) {
	g := New(false, Limits{})
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	caller, err := net.Dial("tcp", socket.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	conn, err := CountLines(g.Listen(socket)).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	ConnUnder(conn).ExpectRequest()
	headers := strings.Repeat("abc:\n", 6000) // These fit in freeBytes, and their map would take 600 KiB.
	go io.WriteString(caller, headers)
	io.CopyN(io.Discard, conn, int64(len(headers)))
	waitUntilUsed(t, &g.strangers.bytes, Requests, 500<<10, megabyte)
}

func TestARequestsElementsAreCharged(t *testing.T) {
	meta := map[string]string{}
	for i := range 3000 {
		meta[fmt.Sprint(i)] = ""
	}
	empty := &api.AppendRequest{Events: make([][]byte, 1000)}
	for _, request := range []any{
		&api.DiscoverRequest{Meta: meta},
		&api.RegisterRequest{Registration: &api.Registration{Meta: meta}},
		&api.AppendManyRequest{Appends: []*api.AppendRequest{empty, empty, empty, empty, empty, empty}},
	} {
		g := New(true, Limits{})
		if _, err := (&call{kind: calls.Of(""), pass: g.anyone}).admitRequest(request); err != nil {
			t.Fatal(err)
		}
		if used := g.anyone.bytes.byUse[Requests].used; used < 128<<10 {
			t.Errorf("a %T is charged %d bytes", request, used)
		}
	}
}
