//go:build tools

package tools

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/internal/server/certs"
)

// These begin with another authority's file. They empty it, as a copy does at first, and then give it the cluster's.
var authorityChangers = map[string]string{
	"node": `import { copyFileSync, writeFileSync } from "node:fs";
import { Tideline } from "@harborline/tideline";
const client = new Tideline({ timeoutMs: 60_000 });
writeFileSync(process.env.TIDELINE_CA, "");
await new Promise((resolve) => setTimeout(resolve, 500));
copyFileSync(process.env.NEW_CA, process.env.TIDELINE_CA);
await client.get("key").then(() => console.log("ANSWERED"), (e) => console.log(e.code));
process.exit();`,
	"python": `import asyncio, os, shutil, tideline
async def main():
    async with tideline.Tideline(timeout=60) as client:
        os.truncate(os.environ["TIDELINE_CA"], 0)
        await asyncio.sleep(0.5)
        shutil.copyfile(os.environ["NEW_CA"], os.environ["TIDELINE_CA"])
        [answer] = await asyncio.gather(client.get("key"), return_exceptions=True)
        print(answer.code if answer else "ANSWERED")
asyncio.run(main())`,
}

func checkNewAuthority(t *testing.T, l language, dir string) {
	c := clustertest.Start(t, localcluster.Config{Shards: 4, Secure: true})
	old, err := localcluster.New(localcluster.Config{Binary: c.Binary(), Dir: t.TempDir(), Secure: true})
	check(t, err)
	defer old.Close()
	token, err := c.CreateToken(t.Context(), "reader", client.Rights{Read: []string{"key"}})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "authority"+l.extension), []byte(authorityChangers[l.name]), 0o644))
	env := []string{addrVariable(c.Addrs()...), "TIDELINE_CA=" + old.CA(), "NEW_CA=" + c.CA(), "TIDELINE_TOKEN=" + token}
	expect(t, run(t, "env", script(dir, l.exec("authority"), env...)...), "ANSWERED")
}

// checkCertificateForAName wants TLS to check the name that the client was given, and not the address that it dials.
func checkCertificateForAName(t *testing.T, l language, dir string) {
	files := t.TempDir()
	authority, err := certs.OpenAuthority(files)
	check(t, err)
	check(t, authority.Issue(filepath.Join(files, "node"), []string{"localhost"}, time.Hour))
	secured, err := credentials.NewServerTLSFromFile(filepath.Join(files, "node", certs.CertFile), filepath.Join(files, "node", certs.KeyFile))
	check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := grpc.NewServer(grpc.Creds(secured))
	api.RegisterTidelineServer(server, new(uselessNode))
	go server.Serve(listener)
	defer server.Stop()

	check(t, os.WriteFile(filepath.Join(dir, "reader"+l.extension), []byte(l.reader), 0o644))
	read := func(host, seconds string) string {
		addr := strings.Replace(listener.Addr().String(), "127.0.0.1", host, 1)
		return run(t, "env", script(dir, l.exec("reader")+" "+seconds, addrVariable(addr), "TIDELINE_CA="+filepath.Join(files, certs.CAFile))...)
	}
	expect(t, read("localhost", "60"), "UNIMPLEMENTED") // That is this node's answer.
	expect(t, read("127.0.0.1", "1"), "DEADLINE_EXCEEDED")
}
