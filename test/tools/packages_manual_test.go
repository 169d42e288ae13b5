//go:build tools

package tools

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// manualsTimer calls the handler for an order that is open, paid or deleted, and prints those that then have a timer.
const manualsTimer = `import asyncio, os, textwrap, types
from tideline import Tideline
async def main():
    async with Tideline(timeout=60) as client:
        names = {"tideline": client}
        exec("async def handle(event):\n" + textwrap.indent(os.environ["SNIPPET"], "    "), names)
        for order in "open", "paid", "deleted":
            await client.append("orders/" + order, "placed")
        await client.append("orders/paid", "paid")
        await client.delete_stream("orders/deleted")
        for order in "open", "paid", "deleted":
            await names["handle"](types.SimpleNamespace(stream="orders/" + order))
        print("timers:", [order for order in ("open", "paid", "deleted") if [t async for t in client.timers("orders/" + order)]])
asyncio.run(main())`

// checkManualsTimer runs the Python snippet of docs/workflows.md.
func checkManualsTimer(t *testing.T, dir string) {
	page, err := os.ReadFile(filepath.Join(root, "docs/workflows.md"))
	check(t, err)
	snippet := regexp.MustCompile("(?s)```python\n(.*?)```").FindSubmatch(page)[1]
	env := []string{"PROGRAM=" + manualsTimer, "SNIPPET=" + string(snippet), addrVariable(startCluster(t).Addrs()...)}
	if output := run(t, "env", script(dir, `env/bin/python -c "$PROGRAM"`, env...)...); !strings.Contains(output, "timers: ['open']") {
		t.Errorf("the handler has left: %s", output)
	}
}
