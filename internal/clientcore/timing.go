package clientcore

import (
	"time"

	"github.com/harborline/tideline/api"
)

// This file holds the client's durations, so that they can be read side by side.
// timing_test.go checks the relations between them, and with the nodes' in protocol/timing.

// Dialling a node. See nodes.go.
const (
	// A dial that has not been answered is given up after dialTimeout, which grows
	// with each failure in case the network or the client is only slow.
	dialTimeout    = time.Second
	dialTimeoutMax = 3 * time.Second
	// The rest between dials of one node grows fast from redialMin: every client
	// of a dead node dials it, just when the others are taking over.
	redialMin = 20 * time.Millisecond
	redialMax = 500 * time.Millisecond
	// widenInterval is the least time between dials of extra members for work that is stuck.
	widenInterval = 500 * time.Millisecond
	// directAfter is how often a node that is reached by a detour is tried directly again.
	directAfter = 5 * time.Second
	// twinStay is the least time between moves to a twin that has answered a ping sooner. See twin.go.
	twinStay = 5 * time.Second
	// exchangeLasts is the time that an exchange of notices gets. See notices.go.
	exchangeLasts = 5 * time.Second
)

// Requests to a particular node, such as an operator's.
const (
	// AdminTimeout is how long one node gets to answer one request.
	AdminTimeout = 2 * time.Second
	// AdminInterval is the time between tries, of a status or of a change.
	AdminInterval = 100 * time.Millisecond
)

// longestHold is the longest that a request waits for its link's next packet. See gate.go.
const longestHold = 150 * time.Millisecond

// surveyPatience is how long a mark waits for a shard that doesn't answer.
const surveyPatience = 250 * time.Millisecond

// Hedging work whose node is silent. See silence.go and hedge.go.
const (
	// The silence after which work is hedged begins at firstPatience, and is then learnt within these limits.
	shortestPatience = 15 * time.Millisecond
	firstPatience    = 20 * time.Millisecond
	longestPatience  = 250 * time.Millisecond
	// A check for silence that runs lateSilenceCheck late is put off once, for as long.
	lateSilenceCheck = 4 * time.Millisecond
	// failoverRush is how long a failover keeps the other nodes busier than usual.
	failoverRush = 300 * time.Millisecond
	// hedgeTopUp is how often a budget for hedges that has run out is given its minimum again.
	hedgeTopUp = 10 * time.Second
	// A node's word that the cluster has room for hedges holds for hedgeWelcome. Without that word none
	// is sent. After a no, or several answers that came late, no node is asked again for hedgePause.
	hedgeWelcome = time.Second
	hedgePause   = 5 * time.Second
)

// Giving up on a link that owes an answer and stays silent. See the states in link.go.
const (
	// pingAfter is the silence after which the link is pinged. It is also the time from
	// then until a detour is looked for, and between one look and the next.
	pingAfter = 500 * time.Millisecond
	// dropAfter is the silence after which the link is closed, unless work waits on it.
	dropAfter = 2500 * time.Millisecond
	// retryAllSilent is how often one link is replaced, though work waits on it, while none is healthy.
	retryAllSilent = 3 * time.Second
	// longestSilence ends any link, which bounds what queues on it.
	longestSilence = time.Minute
	// A check that runs lateCheck late shows that the client was itself paused or starved,
	// and the answer may be waiting unread. That check is put off.
	lateCheck = 100 * time.Millisecond
)

// Probing a link on which no request sent in this long has been answered. That finds a
// dead link before work needs it, and keeps the bound on a watch's staleness low.
const (
	probeStarting   = 100 * time.Millisecond // until its node has accepted the hello
	probeSubscribed = time.Second            // while it carries subscriptions
	probeCrowded    = 300 * time.Millisecond // of silence, while a crowded watch is at a follower
	probeIdle       = 3 * time.Second        // if routes are pushed on it
	probeSeldom     = 30 * time.Second       // otherwise
)

// Trying again after a node has turned work away, with RETRY or with BUSY. The rest
// grows by a step with each try, and a new route cuts it short. See attempt.go.
const (
	retryStep = 2 * time.Millisecond
	retryMax  = 100 * time.Millisecond
	busyStep  = 10 * time.Millisecond
	busyMax   = 250 * time.Millisecond
)

// Calls with an idempotency key. See outdated.go.
const (
	// longestKeyedCall lets a repeat that began within api.KeyLifetime end before its key can expire.
	longestKeyedCall = api.KeysKeptFor - api.KeyLifetime
	// keyKnownWithin is how far into a call the session may still raise its key_known. A shard
	// takes that for recent only if no key has expired that was then younger than 7/8 of api.KeysKeptFor.
	keyKnownWithin = 10 * time.Second
)

// longestKeyWait is less than keys are kept beyond their lifetime. To wait for room is to wait for
// keys to expire, and a repeat that stood in the queue until its own had would be stored a second time.
const longestKeyWait = 25 * time.Second

// Writes, leases and watches.
const (
	// slowAnswer is a Want's round trip that shows a queue on the way, which is then sent less at a time.
	slowAnswer = 250 * time.Millisecond
	// overloadBelieved is how long a grant's word holds that an overload is a lasting one. The next may be seconds away.
	overloadBelieved = 5 * time.Second
	// lastCall is the most time before its deadline at which a write that has waited in line is given up.
	lastCall = time.Second
	// strayPatience is how long a write waits for an old writer's answer to an earlier attempt. See stray.go.
	strayPatience = time.Second
	// A shard has stalled when work has waited for stallAfter, which is longer than an
	// ordinary failover. The session looks for that every stallCheck. See stall.go.
	stallAfter = 500 * time.Millisecond
	stallCheck = 100 * time.Millisecond
	// briefStall is how long a stalled shard may only be slow. On a starved machine a full pipeline can take several seconds.
	briefStall = 10 * time.Second
	// A renewal gets its lease's interval before a new one replaces it, within these bounds.
	minRenewalWait = time.Second
	maxRenewalWait = 30 * time.Second
	// A renewal that has waited for one part in latePart of its TTL also goes on the side link,
	// which is kept for at least sideKept after that. See renewal.go.
	latePart = 6
	sideKept = 10 * time.Second
	// watchesFollow is the longest that watches wait before they follow a new route. See moveWatches.
	watchesFollow = 24 * time.Millisecond
	// shunFor is how long a node that has lost all its shards is not chosen as a follower. By then the routes have left a dead one out.
	shunFor = 3 * time.Second
	// resubscribeSpread spreads out the watchers that lost a connection together.
	resubscribeSpread = 200 * time.Millisecond
)
