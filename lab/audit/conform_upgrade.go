package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/bench/workload"
	"github.com/harborline/tideline/operator"
)

// install makes the path that nodes are started by lead to another program.
func install(program, path string) error {
	program, err := exec.LookPath(program)
	if err == nil {
		program, err = filepath.Abs(program)
	}
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(path), os.Symlink(program, path))
}

// upgradeTo follows docs/upgrading.md under the load. While the releases are
// mixed, each node is frozen in turn, so that shards fail over in both directions.
func (s *suite) upgradeTo(ctx context.Context, binary string) error {
	cluster := s.nodes.Cluster()
	if err := errors.Join(s.awaitWork(ctx), install(binary, cluster.Binary())); err != nil {
		return fmt.Errorf("before the upgrade: %w", err)
	}
	for i := range cluster.Nodes() {
		err := s.during(ctx, workload.Event{Do: workload.Stop, Node: workload.NodeAt(i)}, s.awaitWork)
		if err == nil && i < len(cluster.Nodes())-1 {
			err = s.strikeEach(ctx, workload.Event{Do: workload.Pause})
		}
		if err != nil {
			return err
		}
	}
	if version, err := operator.New(s.clients[0]).FinishUpgrade(ctx); err != nil || version != api.NewestClusterVersion {
		return fmt.Errorf("finishing the upgrade gave version %d, %v", version, err)
	}
	return s.strikeEach(ctx, workload.Event{Do: workload.Kill, Disk: workload.DiskSame})
}
