// Package admin answers operators' requests on a node, and makes its status. Package operator is the client's side.
//
// requests.go has a case for each request. As a rule it proposes a command to the epoch store and says "try again"
// until the map has the change, so the node remembers nothing, and the client's retries make up for a lost proposal.
// status.go gathers what each part of the node says of itself.
package admin

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/auth"
	"github.com/harborline/tideline/internal/protocol/detector"
	"github.com/harborline/tideline/internal/protocol/epochstore"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shard"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/wallclock"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// Stopping is the problem by which a driver says that the process has been told to stop. The node is then not ready.
const Stopping = "this node is stopping"

// Config is what an Admin is made from.
type Config struct {
	Host     *host.Host
	Detector *detector.Detector
	Store    *epochstore.Store
	Clock    *wallclock.Clock
	Auth     *auth.Authority
	Sessions *session.Set
	Shards   *shard.Set
	Watches  *watch.Watches

	// The rest is only shown in the status.
	Join          []string
	NewestVersion api.ClusterVersion
	// Counters has how often the node has reached each rare branch. The node goes on counting in it.
	Counters map[string]uint64
	// IgnoredFlags describes the settings that the map overrules. It is called only once there is a map.
	IgnoredFlags func() []string
	// Problems is as in node.World.
	Problems func() []*api.Problem
}

// An Admin answers one node's operators.
type Admin struct {
	// These are from the Config.
	host           *host.Host
	detector       *detector.Detector
	store          *epochstore.Store
	clock          *wallclock.Clock
	auth           *auth.Authority
	sessions       *session.Set
	shards         *shard.Set
	watches        *watch.Watches
	join           []string
	newestVersion  api.ClusterVersion
	counters       map[string]uint64
	ignoredFlags   func() []string
	worldsProblems func() []*api.Problem

	// log is nil until the node has a map.
	log   *shardlog.Log
	trial trial
}

// New returns an Admin. Until SetLog, it serves only what needs no map, such as the status and an order to found a cluster.
func New(c Config) *Admin {
	return &Admin{
		host: c.Host, detector: c.Detector, store: c.Store, clock: c.Clock, auth: c.Auth,
		sessions: c.Sessions, shards: c.Shards, watches: c.Watches,
		join: c.Join, newestVersion: c.NewestVersion, counters: c.Counters, ignoredFlags: c.IgnoredFlags, worldsProblems: c.Problems,
	}
}

// SetLog takes the log of a node that has just got its first map.
func (a *Admin) SetLog(log *shardlog.Log) { a.log = log }
