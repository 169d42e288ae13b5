package test

import (
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

// While the default namespace is alone and has no quota, its count is rough, and includes deleted events.
func TestANewQuotaDoesNotCountAStreamThatWasDeletedBefore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	own := c.ownClient()
	for range 10 {
		_, err := own.Append(deadline(t), "big", make([][]byte, 500)...)
		check(t, err)
	}
	c.run("delete", "big")
	c.run("namespace", "list")
	c.run("namespace", "set", "", "--quota", "10kB")
	eventually(t, "the namespace counts as empty", func() bool {
		all, err := own.Namespaces(deadline(t), "")
		return err == nil && !all[0].Partial && all[0].UsedBytes < 1000 // The deletion is a record too.
	})
}
