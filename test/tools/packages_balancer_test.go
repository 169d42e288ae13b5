//go:build tools

package tools

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
)

// checkFrozenNodeBehindHAProxy wants every call to go where the client has found a node that works.
func checkFrozenNodeBehindHAProxy(t *testing.T, l language, dir string) {
	const calls = 9
	c := startCluster(t)
	addr := c.startHAProxy()
	_, err := c.client.Put(t.Context(), "key", []byte("the value"), client.PutOptions{})
	check(t, err)
	c.Node(1).Pause() // The wait for HAProxy has had the first node's turn.
	// The driver has both ends of the pipe, so its input never ends.
	driver := start(t, "env", script(dir, fmt.Sprintf(`mkfifo gets; exec <>gets
		printf '{"id": %%d, "do": "get", "name": "key"}\n' {1..%d} >gets
		`, calls)+l.exec("driver"), addrVariable(addr))...)
	await(t, func() string {
		return fmt.Sprint(strings.Count(driver.output(), `"id"`), " replies:\n", driver.output())
	}, fmt.Sprint(calls, " replies"))
	if output := driver.output(); strings.Count(output, "the value") != calls {
		t.Errorf("some calls failed:\n%s", output)
	}
}
