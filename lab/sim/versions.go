package sim

import "github.com/harborline/tideline/api"

// Install makes the processes that start from now on those of a release that knows the cluster versions up to newest.
func (c *Cluster) Install(newest api.ClusterVersion) { c.config.Tuning.NewestVersion = newest }
