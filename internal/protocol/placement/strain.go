package placement

import (
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Machines of one size can differ twofold in speed. With equal loads the slowest then rations appends while
// the others have room. So the Balancer also goes by each node's strain: the share of its time that its turns
// take, and more if it has been behind. It predicts the strain at another load from what each request has cost.

const (
	// behindStrain is added if a node rationed or was overloaded for most of a window.
	// More is then asked of it than its use shows.
	// Half as much is for one that was busy. Its turns can leave time free and still get no more of the CPU.
	behindStrain = 0.3
	// followCost is a follower's work for a request, as a share of the writer's. Too high a guess makes plans overshoot.
	followCost = 0.15
	// Up to easyStrain, a node takes its equal share. Load leaves one that is above highStrain and has
	// strainGap more than another, until it is at easyStrain or the gap is down to leastStrainGap.
	easyStrain, highStrain    = 0.6, 0.75
	strainGap, leastStrainGap = 0.2, 0.05
	// One plan takes at most about mostEased of the mean load off a node, since a prediction holds only for a small step.
	mostEased = 0.5
	// A node that was eased takes its equal share again once the cluster's load is down to forgetAt of what it was.
	forgetAt = 2.0 / 3
)

// A tally adds up what is known of one node in a window.
type tally struct {
	// use is the sum of so many samples, in some of which it was at least busy, or behind.
	use                   float64
	samples, busy, behind int
	// wrote says in how many of its reports it was each shard's writer.
	wrote   map[record.ShardID]int
	reports int
}

func (t *tally) observe(m *health.Member) {
	t.use += m.Use
	if m.Said.Busy || isBehind(m) {
		t.busy++
	}
	if isBehind(m) {
		t.behind++
	}
	t.samples++
}

func isBehind(m *health.Member) bool { return m.Said.Rationing || m.Said.Overloaded }

// HasRoomToWrite reports whether a member could take load off others, though most of them are overloaded.
func HasRoomToWrite(m *health.Member) bool {
	return m.Usable && !m.IsSlow() && !isBehind(m) && !m.Said.Busy && m.Use < easyStrain
}

// A Strain predicts a node's strain from the load that it writes.
type Strain struct {
	// Base is the strain if it writes nothing, and Slope what each request a second adds.
	Base, Slope float64
	// Eased is set if load has been taken off it. It gets some back only if that leaves it strainGap to spare.
	Eased bool
}

// Strains lacks the nodes that were not measured. Those get an equal share, and none of another's.
type Strains map[shardmap.NodeID]*Strain

// fit returns the Strain of a node whose shards, written or followed, had so many requests a second.
// It counts load just as Balance does, idleLoad included, or a quiet node would seem to be swamped by that.
func (t *tally) fit(loads []float64, replicated float64) *Strain {
	strain, written := t.use/float64(t.samples), 0.0
	for shard, load := range loads {
		written += (idleLoad + load) * float64(t.wrote[record.ShardID(shard)]) / float64(t.reports)
	}
	switch {
	case 2*t.behind > t.samples:
		strain += behindStrain
	case 2*t.busy > t.samples:
		strain += behindStrain / 2
	}
	// A shard that it stops writing is one that it follows.
	slope := strain * (1 - followCost) / ((1-followCost)*written + followCost*replicated + 1)
	return &Strain{Base: strain - slope*written, Slope: slope}
}

func (s *Strain) at(load float64) float64 { return s.Base + s.Slope*load }

// allows reports whether a shard's load may move for the sake of equal shares.
func (ss Strains) allows(load float64, from, to shardmap.NodeID, loads map[shardmap.NodeID]float64) bool {
	giver, taker := ss[from], ss[to]
	// A node that writes little seems to pay dearly for each request, so a prediction alone refuses nothing.
	if giver == nil || taker == nil || (!taker.Eased && taker.at(loads[to]) <= easyStrain) {
		return true
	}
	limit := max(giver.at(loads[from]-load), easyStrain)
	if taker.Eased {
		limit -= strainGap
	}
	return taker.at(loads[to]+load) <= limit
}

// ease is like level, but takes load off the nodes that are strained. It returns those.
func (ss Strains) ease(shards []loadedShard, place int, loads map[shardmap.NodeID]float64, mean float64) (given map[shardmap.NodeID]float64) {
	given = map[shardmap.NodeID]float64{}
	for range stepsFor(shards) {
		var best swap
		for _, s := range shards {
			from := s.homes[place]
			if place+1 >= s.eligible || ss[from] == nil || given[from] >= mostEased*mean {
				continue
			}
			strain, limit, gap := ss[from].at(loads[from]), highStrain, strainGap
			if given[from] > 0 {
				limit, gap = easyStrain, 0
			}
			for i := place + 1; i < s.eligible && strain > limit; i++ {
				to := s.homes[i]
				if ss[to] == nil || strain-ss[to].at(loads[to]) < gap {
					continue
				}
				left, after := ss[from].at(loads[from]-s.load), ss[to].at(loads[to]+s.load)
				// The two must not change roles, unless the taker has room for a shard that swamps the giver.
				if after <= left-leastStrainGap || (strain > 1 && after <= highStrain) {
					best.consider(s, i, (strain-left)*(strain-after))
				}
			}
		}
		if best.gain == 0 {
			break
		}
		given[best.shard.homes[place]] += best.shard.load
		best.make(place, loads)
	}
	return given
}
