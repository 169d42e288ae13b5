//go:build tools

package tools

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestHAProxyFindsAServiceThatIsTooLargeForOneAnswer(t *testing.T) {
	t.Parallel()
	c, host := startCluster(t), ownHost()
	for i := range 60 {
		c.register(client.Instance{Service: "web/large", Name: fmt.Sprint(i), Endpoint: fmt.Sprintf("127.1.0.%d:8080", i+1)})
	}
	start(t, clustertest.Binary(t), "serve", "--data", t.TempDir(), "--listen", host+":17400",
		"--join", strings.Join(c.Addrs(), ","), "--dns-listen", host+":15300", "--dns-prefix", "web/")
	await(t, func() string { return attempt(t, "dig", "@"+host, "-p", "15300", "+short", "large.web.tideline") }, "127.1.0.")
	config := filepath.Join(t.TempDir(), "haproxy.cfg")
	check(t, os.WriteFile(config, []byte(strings.ReplaceAll(`global
 maxconn 100
 stats socket HOST:15301
defaults
 timeout connect 1s
 timeout client 5s
 timeout server 5s
 default-server resolve-prefer ipv4 init-addr none
resolvers plain
 nameserver a HOST:15300
resolvers roomy
 nameserver a HOST:15300
 accepted_payload_size 8192
frontend unused
 bind HOST:15302
backend srv
 server-template x 10 _http._tcp.large.web.tideline resolvers plain
backend addresses
 server-template x 25 large.web.tideline:8080 resolvers plain
backend all
 server-template x 70 _http._tcp.large.web.tideline. resolvers roomy
`, "HOST", host)), 0o600))
	start(t, "haproxy", "-db", "-f", config)
	await(t, func() string {
		conn, err := net.Dial("tcp", host+":15301")
		if err != nil {
			return err.Error()
		}
		defer conn.Close()
		fmt.Fprintln(conn, "show servers state")
		state, _ := io.ReadAll(conn)
		found := map[string]int{}
		for line := range strings.Lines(string(state)) {
			if strings.Contains(line, " 127.1.0.") {
				found[strings.Fields(line)[1]]++
			}
		}
		return fmt.Sprint(found)
	}, "map[addresses:25 all:60 srv:10]")
}

// The C library stops at the first domain of its search list that is refused. It asks only port 53, so this needs namespaces.
func TestASearchListGoesOnPastAnUnpublishedName(t *testing.T) {
	t.Parallel()
	if exec.Command("unshare", "-rnm", "true").Run() != nil {
		t.Skip("there are no user namespaces")
	}
	const script = `set -e; cd "$2"; ip link set lo up
		printf 'nameserver 127.0.0.1\nsearch tideline web.tideline\n' >resolv.conf; mount --bind resolv.conf /etc/resolv.conf
		export TIDELINE_ADDR=127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403
		trap 'kill -9 $(jobs -p)' EXIT
		for i in 1 2 3; do "$1" serve --data $i --listen 127.0.0.1:740$i --join $TIDELINE_ADDR --shards 4 --dns-listen 127.0.0.$i:53 --dns-prefix web/ >$i.log 2>&1 & done
		until "$1" init; do sleep 0.2; done
		until curl -sf --noproxy '*' 127.0.0.1:7401/v1/register -d '{"registration": {"service": "web/api", "instance": "a", "endpoint": "127.1.0.7:80", "ttl_ms": 3600000}}'; do sleep 0.2; done
		for try in $(seq 100); do getent hosts api && break; sleep 0.2; done`
	expect(t, attempt(t, "unshare", "-rnm", "bash", "-c", script, "bash", clustertest.Binary(t), t.TempDir()), "api.web.tideline")
}
