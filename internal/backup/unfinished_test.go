package backup

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/operator"
)

func TestABackupOfDirectoriesIsCompleteOnlyIfTheirRestoreHadEnded(t *testing.T) {
	t.Parallel()
	for name, ended := range map[string]bool{"under way": false, "just ended": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, cluster := start(t, 1)
			_, err := operator.New(c).BeginRestore(t.Context(), 7, 100, false)
			check(t, err)
			_, err = c.Append(t.Context(), "s", []byte("restored"))
			if check(t, err); ended {
				check(t, operator.New(c).EndRestore(t.Context(), 7, false))
			}
			localcluster.Kill(cluster.Nodes()...)
			args := []string{"backup", filepath.Join(t.TempDir(), "backup")}
			for _, n := range cluster.Nodes() {
				args = append(args, "--data", n.Dir)
			}
			output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), args...).CombinedOutput()
			if (err == nil) != ended || bytes.Contains(output, []byte("restore had not ended")) == ended {
				t.Errorf("the backup gave %v: %s", err, output)
			}
		})
	}
}

func TestABackupOfDirectoriesHasTheDoubtWithWhichTheirRestoreJustEnded(t *testing.T) {
	t.Parallel()
	c, cluster := start(t, 1)
	_, err := operator.New(c).BeginRestore(t.Context(), 7, 100, false)
	check(t, err)
	_, err = c.Append(t.Context(), "s", []byte("restored"))
	check(t, err)
	check(t, operator.New(c).EndRestore(t.Context(), 7, true))
	contents, err := Verify(bytes.NewReader(salvage(t, cluster, "")), quiet)
	if check(t, err); !contents.InDoubt {
		t.Error("the backup's state passes for sure")
	}
}
