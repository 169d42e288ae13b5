//go:build tools

package tools

// These tests build the packages as their users do, and use them outside the checkout. Run them with `make test-packages`.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// A language has shell scripts, which run in a user's folder with $REPO set to a copy of the repository.
type language struct {
	name string
	// build leaves a package in $REPO. Either of the next two installs it.
	build, fromPackage, fromGit string
	// run is followed by the path of a script, without its extension.
	run, extension string
	// tests are the package's own, and reader is a script that reads a key.
	tests, reader string
}

const (
	// The lock file pins the package's dependencies.
	npmInstall = `echo '{"type": "module"}' >package.json; cp "$REPO"/{package-lock.json,examples/node/*,clients/typescript/test/*} .
		npm install --prefer-offline --no-audit `
	pipInstall = `python3 -m venv --system-site-packages --without-pip env; cp "$REPO"/{examples/python,clients/python/tests}/*.py .
		env/bin/python -m pip install --no-index --no-build-isolation `
)

var languages = []language{{
	name: "node", run: "node --disable-warning=TidelineWarning ", extension: ".js", tests: "client.test",
	build:       `cd "$REPO"; npm ci --prefer-offline --no-audit --ignore-scripts; npm pack`,
	fromPackage: npmInstall + `"$REPO"/*.tgz`,
	fromGit:     npmInstall + `"git+file://$REPO"`,
	reader: `import { Tideline } from "@harborline/tideline";
await new Tideline({ timeoutMs: 1000 * process.argv[2] }).get("key").then(() => console.log("ANSWERED"), (e) => console.log(e.code));
process.exit();`,
}, {
	name: "python", run: "env/bin/python ", extension: ".py", tests: "test_client",
	build:       `python3 -m build --no-isolation "$REPO"/clients/python`,
	fromPackage: pipInstall + `"$REPO"/clients/python/dist/*.whl`,
	fromGit:     pipInstall + `"git+file://$REPO#subdirectory=clients/python"`,
	reader: `import asyncio, sys, tideline
async def main():
    async with tideline.Tideline(timeout=int(sys.argv[1])) as client:
        [answer] = await asyncio.gather(client.get("key"), return_exceptions=True)
        print(answer.code if answer else "ANSWERED")
asyncio.run(main())`,
}}

// script returns the arguments with which bash runs lines in dir.
func script(dir, lines string, env ...string) []string {
	return slices.Concat([]string{"-C", dir}, env, []string{"bash", "-euo", "pipefail", "-c", lines})
}

// snapshot returns a new repository that has the checkout's files as they are now.
func snapshot(t testing.TB) string {
	repo := t.TempDir()
	run(t, "env", script(".", `git ls-files -z --cached --others --exclude-standard | tar -c --null --ignore-failed-read -T - | tar -x -C "$REPO"
		cd "$REPO"; git init -q; git add -A; git -c user.name=test -c user.email=test@localhost commit -qm snapshot`, "REPO="+repo)...)
	return repo
}

// install returns a folder for each language, in which the script that how returns has run.
func install(t testing.TB, repo string, how func(language) string) map[string]string {
	dirs := map[string]string{}
	var installing sync.WaitGroup
	for _, l := range languages {
		dirs[l.name] = t.TempDir()
		cmd := command(t, "env", script(dirs[l.name], how(l), "REPO="+repo)...)
		cmd.Env = os.Environ() // A registry may be behind a proxy.
		installing.Go(func() {
			if output, err := cmd.CombinedOutput(); err != nil {
				t.Errorf("installing for %s: %v\n%s", l.name, err, output)
			}
		})
	}
	if installing.Wait(); t.Failed() {
		t.FailNow()
	}
	return dirs
}

func builtPackage(l language) string { return "(" + l.build + ")\n" + l.fromPackage }

func (l language) exec(name string) string { return "exec " + l.run + name + l.extension }

func addrVariable(addrs ...string) string { return "TIDELINE_ADDR=" + strings.Join(addrs, ",") }

func TestPackages(t *testing.T) {
	repo := snapshot(t)
	dirs := install(t, repo, builtPackage)

	t.Run("conformance", func(t *testing.T) {
		t.Parallel()
		conform(t, dirs)
	})
	// These take turns, so that they don't starve the cluster of the conformance suite.
	t.Run("others", func(t *testing.T) {
		t.Parallel()
		t.Run("lint", func(t *testing.T) { run(t, "nice", "make", "-C", repo, "lint-packages") })
		for _, l := range languages {
			t.Run(l.name+"/own tests", func(t *testing.T) {
				run(t, "env", script(dirs[l.name], l.exec(l.tests), addrVariable(startCluster(t).Addrs()...))...)
			})
			t.Run(l.name+"/spacing", func(t *testing.T) { run(t, "env", script(dirs[l.name], l.exec("spacing"))...) })
			t.Run(l.name+"/credentials", func(t *testing.T) { checkCredentials(t, l, dirs[l.name]) })
			t.Run(l.name+"/revoked token", func(t *testing.T) { checkAppendsAfterARevocation(t, l, dirs[l.name]) })
			t.Run(l.name+"/new authority", func(t *testing.T) { checkNewAuthority(t, l, dirs[l.name]) })
			t.Run(l.name+"/staleness", func(t *testing.T) { checkWatchedListsStateTheirStaleness(t, l, dirs[l.name]) })
			t.Run(l.name+"/crowd", func(t *testing.T) { checkCrowdOfWatches(t, l, dirs[l.name]) })
			t.Run(l.name+"/late and lost writes", func(t *testing.T) { checkLateAndLostWrites(t, l, dirs[l.name]) })
			t.Run(l.name+"/awkward node", func(t *testing.T) { checkAwkwardNode(t, l, dirs[l.name]) })
			t.Run(l.name+"/early member", func(t *testing.T) { checkMemberThatStartsInAnOutage(t, l, dirs[l.name]) })
			t.Run(l.name+"/long tasks", func(t *testing.T) { checkLongTasks(t, l, dirs[l.name]) })
			t.Run(l.name+"/churn", func(t *testing.T) { checkChurn(t, l, dirs[l.name]) })
			t.Run(l.name+"/new cluster", func(t *testing.T) { checkNewClusterIsLeftAlone(t, l, dirs[l.name]) })
			t.Run(l.name+"/superseded nodes", func(t *testing.T) { checkSupersededNodesAreShunned(t, l, dirs[l.name]) })
			t.Run(l.name+"/later history", func(t *testing.T) { checkAnyAnswerTellsOfALaterHistory(t, l, dirs[l.name]) })
			t.Run(l.name+"/frozen node behind HAProxy", func(t *testing.T) { checkFrozenNodeBehindHAProxy(t, l, dirs[l.name]) })
			t.Run(l.name+"/certificate for a name", func(t *testing.T) { checkCertificateForAName(t, l, dirs[l.name]) })
			t.Run(l.name+"/unanswered renewals", func(t *testing.T) { checkUnansweredRenewals(t, l, dirs[l.name]) })
			for name, test := range map[string]func(*testing.T, language, string){
				"slow renewals": checkSlowRenewals, "renewals beside a dead shard": checkRenewalsBesideADeadShard, "twin": checkTwin,
				"twin beside a dead address": checkTwinBesideADeadAddress, "slow loop": checkSlowLoop,
				"standby": checkStandby, "balancer that is not passed": checkBalancerIsNotPassed,
				"slow dial": checkSlowDial, "watches on a slow link": checkWatchesOnASlowLink,
				"member on a slow link": checkMemberOnASlowLink, "lease of a revoked token": checkLeaseEndsWithItsToken,
			} {
				t.Run(l.name+"/"+name, func(t *testing.T) {
					t.Parallel()
					test(t, l, dirs[l.name])
				})
			}
			t.Run(l.name+"/detours", func(t *testing.T) {
				t.Parallel()
				checkDetours(t, l, dirs[l.name])
			})
		}
		t.Run("node/calls that are reset together", func(t *testing.T) { checkResets(t, dirs["node"]) })
		t.Run("node/thread without the given node", func(t *testing.T) { checkKeeperKnowsTheMembers(t, languages[0], dirs["node"]) })
		t.Run("node/slow uplink", func(t *testing.T) { checkSlowUplink(t, dirs["node"]) })
		t.Run("node/watch beside an upload", func(t *testing.T) { checkWatchBesideAnUpload(t, dirs["node"]) })
		t.Run("python/the manual's timer", func(t *testing.T) { checkManualsTimer(t, dirs["python"]) })
		t.Run("workers from git", func(t *testing.T) {
			checkWorkers(t, install(t, repo, func(l language) string { return l.fromGit }))
		})
		t.Run("go", func(t *testing.T) { checkGoModule(t, repo) })
	})
}

// conform runs the conformance suite with the packages that are installed in dirs.
func conform(t *testing.T, dirs map[string]string, args ...string) {
	args = append([]string{"run", "./lab/audit", "conform", "-binary", clustertest.Binary(t)}, args...)
	for _, l := range languages {
		args = append(args, fmt.Sprintf("%s=env -C '%s' %sdriver%s", l.name, dirs[l.name], l.run, l.extension))
	}
	t.Log(run(t, "go", args...))
}

// checkWorkers has the worker of each language take over from the last, which stops cleanly.
func checkWorkers(t *testing.T, dirs map[string]string) {
	c := startCluster(t)
	first := c.append("orders/17", "first")
	for i, l := range languages {
		worker := start(t, "env", script(dirs[l.name], l.exec("worker"), addrVariable(c.Addrs()...))...)
		order := c.append("orders/17", "for "+l.name)
		await(t, worker.output, "invoiced orders/17: for "+l.name)
		invoice, err := c.client.Get(t.Context(), fmt.Sprint("invoices/orders/17/", order.Offset))
		check(t, err)
		expect(t, string(invoice.Data), "for "+l.name)
		// Only a change of epoch may repeat what was acknowledged.
		if last := c.append("orders/17", "last of "+l.name); i > 0 && last.Epoch == first.Epoch && strings.Contains(worker.output(), "for "+languages[i-1].name) {
			t.Errorf("the worker in %s handled old orders:\n%s", l.name, worker.output())
		}
		await(t, worker.output, "last of "+l.name)
		await(t, func() string {
			group, err := c.client.GroupStatus(t.Context(), "invoicer")
			return fmt.Sprint(err == nil && group.Lag.Events == 0)
		}, "true")

		check(t, worker.cmd.Process.Signal(syscall.SIGTERM))
		check(t, worker.cmd.Wait())
		if listing, err := c.client.Discover(t.Context(), "invoicers", client.DiscoverOptions{}); err != nil || len(listing.Instances) > 0 {
			t.Errorf("the worker in %s has stopped, and the registry has %+v, %v", l.name, listing.Instances, err)
		}
	}
}

func checkCredentials(t *testing.T, l language, dir string) {
	c := clustertest.Start(t, localcluster.Config{Shards: 4, Secure: true})
	other, err := localcluster.New(localcluster.Config{Binary: c.Binary(), Dir: t.TempDir(), Secure: true})
	check(t, err)
	defer other.Close()
	token, err := c.CreateToken(t.Context(), "reader", client.Rights{Read: []string{"key"}})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "reader"+l.extension), []byte(l.reader), 0o644))

	for _, try := range []struct{ change, seconds, want string }{
		{"TIDELINE_TOKEN=" + token + "\r\n", "60", "ANSWERED"},
		{"TIDELINE_TOKEN=wrong", "60", "UNAUTHENTICATED"},
		{"TIDELINE_CA=" + other.CA(), "1", "DEADLINE_EXCEEDED"},
		{addrVariable(strings.Replace(c.Addrs()[0], "127.0.0.1", "localhost", 1)), "1", "DEADLINE_EXCEEDED"},
	} {
		env := []string{addrVariable(c.Addrs()...), "TIDELINE_CA=" + c.CA(), "TIDELINE_TOKEN=" + token, try.change}
		expect(t, run(t, "env", script(dir, l.exec("reader")+" "+try.seconds, env...)...), try.want)
	}
}

// checkGoModule fetches the module from git into an empty cache. The others come from this machine's cache if they can.
func checkGoModule(t *testing.T, repo string) {
	dir, c := t.TempDir(), startCluster(t)
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(repo, "examples/go/engine"))))
	cmd := command(t, "env", script(dir, `
		module=github.com/harborline/tideline
		git -C "$REPO" tag v0.1.0
		export GOPROXY="file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY)" GOPRIVATE=$module GOSUMDB=off
		export GOMODCACHE=$PWD/.modules GOBIN=$PWD GOFLAGS='-modcacherw -trimpath'
		export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$REPO.insteadOf" GIT_CONFIG_VALUE_0=https://$module GIT_ALLOW_PROTOCOL=file
		go mod init user; go get $module/client@v0.1.0; go mod tidy
		if find .modules/cache -name '*.zip' | grep -E 'pebble|raft'; then
			echo 'importing the client has fetched these'; exit 1
		fi
		nice go install .; nice go install $module/cmd/tideline@v0.1.0`, "REPO="+repo)...)
	cmd.Env = os.Environ()
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	start(t, filepath.Join(dir, "user"), "-addr", c.addr)
	run(t, filepath.Join(dir, "tideline"), "append", "runs/17", "started", "--addr", c.addr, "--timeout", patience.String())
	await(t, func() string { return attempt(t, filepath.Join(dir, "tideline"), "read", "runs/17", "--addr", c.addr) }, "started", "done")
}

// BenchmarkPackages prints the rate of small appends and of deliveries in one process in each language, three times in turn.
func BenchmarkPackages(b *testing.B) {
	dirs := install(b, snapshot(b), builtPackage)
	c := clustertest.Start(b, localcluster.Config{Shards: 256})
	for range 3 {
		for _, l := range languages {
			for _, name := range []string{"bench", "deliveries"} {
				fmt.Print(run(b, "env", script(dirs[l.name], l.exec(name), addrVariable(c.Addrs()...))...))
			}
		}
	}
}
