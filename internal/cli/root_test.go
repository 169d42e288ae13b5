package cli

import (
	"io"
	"log"
	"net/http/httptest"
	"strings"
	"testing"
)

// The commands' real work is tested in package test, on real clusters.

func run(t *testing.T, line string) (code int, output string) {
	var out strings.Builder
	code = Run(t.Context(), strings.Fields(line), strings.NewReader(""), &out, &out)
	return code, out.String()
}

func TestBadUsageExits2AndSaysWhatIsWrong(t *testing.T) {
	for line, want := range map[string]string{
		"apend":                                 "append",
		"append":                                "STREAM [PAYLOAD]",
		"append s x --colour":                   "--colour",
		"append s x --addr nowhere":             "--addr",
		"append s x --timeout 0":                "--timeout",
		"read":                                  "STREAM or --shard",
		"read s --shard 1":                      "STREAM or --shard",
		"watch":                                 "stream service prefix shard",
		"watch --stream a --service b":          "none of the others",
		"watch --stream a --name=":              "--name is empty",
		"watch --stream a --name n":             "--name n ... -- COMMAND",
		"register s i":                          "endpoint",
		"register s --endpoint a:1 -- sleep 1":  "SERVICE INSTANCE",
		"register s i --endpoint a:1 --meta k":  "KEY=VALUE",
		"register s i --endpoint a:1 --ttl 1ms": "--ttl",
		"register s i --endpoint a:1 --check=":  "give a URL",
		"kv delete config/*":                    "pattern",
		"consume g -- cat":                      `"streams" not set`,
		"bench w.json --floor --clients grpc":   "--api grpc",
		"discover":                              "SERVICE or --prefix",
		"node":                                  "drain, remove or balance",
		"node drian a:1":                        "drian",
		"node drain":                            "HOST:PORT",
		"dev --nodes 2":                         "at least 3",
		"serve --data d --listen a:1":           "join",
		"serve --data d --listen a:1 --join a:1 --dns-listen a:2 --dns-prefix web/,": "--dns-prefix",
		"serve --data d --listen a:1 --join a:1 --shards 0":                          "--shards",
		"serve --data d --listen a:1 --join a:1 --max-bytes lots":                    "--max-bytes",
		"serve --data d --listen a:1 --join a:1 --repair-rate 8EiB --shards 0":       "--repair-rate",
	} {
		if code, output := run(t, line); code != 2 || !strings.Contains(output, want) {
			t.Errorf("tideline %s: exit %d, want 2 and %q in:\n%s", line, code, want, output)
		}
	}
}

func TestNoClusterExits1AndSaysWhatToDo(t *testing.T) {
	for _, line := range []string{"append s x", "read s", "watch --stream s", "discover s", "--json status"} {
		code, output := run(t, line+" --addr 127.0.0.1:1 --timeout 100ms")
		if code != 1 || !strings.Contains(output, "tideline dev") {
			t.Errorf("tideline %s: exit %d with:\n%s", line, code, output)
		}
	}
}

func TestAnUntrustedCertificateIsNotCalledAnAbsentCluster(t *testing.T) {
	stranger := httptest.NewUnstartedServer(nil)
	stranger.Config.ErrorLog = log.New(io.Discard, "", 0)
	stranger.StartTLS()
	defer stranger.Close()
	for _, line := range []string{"read s", "status"} {
		code, output := run(t, line+" --token t --timeout 3s --addr "+stranger.Listener.Addr().String())
		if code != 1 || !strings.Contains(output, "--ca") {
			t.Errorf("tideline %s: exit %d with:\n%s", line, code, output)
		}
	}
}

func TestAFlagBeatsTheEnvironment(t *testing.T) {
	t.Setenv("TIDELINE_TIMEOUT", "soon")
	if code, output := run(t, "status"); code != 2 || !strings.Contains(output, "TIDELINE_TIMEOUT") {
		t.Errorf("a bad variable gave exit %d with:\n%s", code, output)
	}
	if code, output := run(t, "status --addr 127.0.0.1:1 --timeout 50ms"); code != 1 {
		t.Errorf("the flag did not override it: exit %d with:\n%s", code, output)
	}
}
