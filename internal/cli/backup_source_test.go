package cli

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"testing"

	"google.golang.org/grpc"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// An advertisedNode begins a backup of its cluster, with a number of shards by which the test knows it.
type advertisedNode struct {
	api.UnimplementedTidelineServer
	cluster uint64
}

func (n advertisedNode) Backup(_ *api.BackupRequest, stream api.Tideline_BackupServer) error {
	return stream.Send(&api.BackupPart{Part: &api.BackupPart_Header_{Header: &api.BackupPart_Header{Cluster: n.cluster, Shards: 99}}})
}

func TestABackupIsOfTheSessionsClusterWhateverAnswersAtTheAdvertisedAddress(t *testing.T) {
	for name, test := range map[string]struct {
		at         func(net.Listener)
		wantShards uint32
	}{
		"the same cluster": {serveBackupOf(t, 1), 99},
		"another cluster":  {serveBackupOf(t, 2), 1},
		"nothing":          {func(l net.Listener) { l.Close() }, 1},
		"silence":          {func(net.Listener) {}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			test.at(listener)
			c, err := client.NewLocal(client.Config{Addrs: []string{"node:1"}}, func() clientcore.LocalConn {
				return &lossyNode{answers: make(chan *api.Response, 16)}
			})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()

			next, stop := backupParts(t.Context(), invocation{client: c}, 1, listener.Addr().String())
			defer stop()
			part, err := next()
			if header := part.GetHeader(); header.GetCluster() != 1 || header.GetShards() != test.wantShards {
				t.Errorf("the backup begins with %v, %v", part, err)
			}
		})
	}
}

func serveBackupOf(t *testing.T, cluster uint64) func(net.Listener) {
	server := grpc.NewServer()
	api.RegisterTidelineServer(server, advertisedNode{cluster: cluster})
	t.Cleanup(server.Stop)
	return func(l net.Listener) { go server.Serve(l) }
}

// A process reads its proxy's address only once, so this runs in one of its own.
func TestABackupGoesThroughNoProxy(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if os.Getenv("WITH_SILENT_PROXY") == "" {
		again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "WITH_SILENT_PROXY=1", "HTTPS_PROXY=http://"+listener.Addr().String(), "NO_PROXY=", "no_proxy=")
		if output, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
		return
	}
	serveBackupOf(t, 1)(listener)
	node := fmt.Sprint("0.0.0.0:", listener.Addr().(*net.TCPAddr).Port) // No proxy is ever used for 127.0.0.1.
	_, stop, ok := partsFromNode(t.Context(), invocation{}, 1, node)
	if !ok {
		t.Fatal("the node was not reached")
	}
	stop()
}
