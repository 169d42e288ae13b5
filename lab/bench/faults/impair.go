package faults

import (
	"errors"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/faults/baddisk"
	"github.com/harborline/tideline/lab/bench/faults/firewall"
	"github.com/harborline/tideline/lab/bench/workload"
)

var errUnannounced = errors.New("the nodes were not started for this fault: list an event like it in Config.Events")

func (in *Injector) impose(i impairment) (lift func() error, err error) {
	if in.hub == nil {
		return nil, errUnannounced
	}
	return in.hub.impose(i)
}

// cut imposes i. Lifting it fills late, for Outcome.Late.
func (in *Injector) cut(i impairment, late map[int]time.Time) (lift func() error, err error) {
	heal, err := in.impose(i)
	if err != nil {
		return heal, err
	}
	caughtUp := in.hub.behind()
	return func() error {
		times := caughtUp()
		for _, n := range in.cluster.Nodes() {
			if at, ok := times[hostOf(n)]; ok {
				late[n.Index] = at
			}
		}
		return heal()
	}, nil
}

func (in *Injector) isolation(nodes []*localcluster.Node, from workload.Side) impairment {
	// A node that is added during the cut is on the far side of it too.
	hosts := in.config.hosts(len(in.cluster.Nodes()))
	i := impairment{}
	for _, n := range nodes {
		if from != workload.FromPeers {
			i.cut(hostOf(n), localcluster.ClientHost)
		}
		for _, peer := range hosts {
			if from != workload.FromClients && peer != hostOf(n) {
				i.cut(hostOf(n), peer)
			}
		}
	}
	return i
}

// losses drops a share of the packets that are larger than overBytes, to and from the nodes.
func (in *Injector) losses(nodes []*localcluster.Node, share float64, overBytes int) impairment {
	i := impairment{}
	for _, n := range nodes {
		for _, other := range append(in.config.hosts(len(in.cluster.Nodes())), localcluster.ClientHost) {
			if other != hostOf(n) {
				i.add(hostOf(n), firewall.Rule{Source: other, Spared: 1 - share, UpToBytes: overBytes})
				i.add(other, firewall.Rule{Source: hostOf(n), Spared: 1 - share, UpToBytes: overBytes})
			}
		}
	}
	return i
}

// cutLinks drops what nodes send to peers and, unless oneWay, the reverse.
func cutLinks(nodes, peers []*localcluster.Node, oneWay bool) impairment {
	i := impairment{}
	for _, n := range nodes {
		for _, peer := range peers {
			switch {
			case n == peer:
			case oneWay:
				i.drop(hostOf(n), hostOf(peer))
			default:
				i.cut(hostOf(n), hostOf(peer))
			}
		}
	}
	return i
}

// BreakDisks gives the nodes' disks a fault, which lasts through restarts until
// it is lifted. Config.Events must have a slow or full disk, or a power cut.
func (in *Injector) BreakDisks(fault baddisk.Fault, nodes ...*localcluster.Node) (lift func() error, err error) {
	return in.breakEach(nodes, func(*localcluster.Node) baddisk.Fault { return fault })
}

// fillDisks leaves each node no more room than its files take now.
func (in *Injector) fillDisks(nodes []*localcluster.Node) (lift func() error, err error) {
	return in.breakEach(nodes, func(n *localcluster.Node) baddisk.Fault { return baddisk.Fault{Quota: baddisk.Fill(n.Dir)} })
}

func (in *Injector) breakEach(nodes []*localcluster.Node, faultOf func(*localcluster.Node) baddisk.Fault) (lift func() error, err error) {
	if in.config.diskMode() == diskPlain {
		return nil, errUnannounced
	}
	i := impairment{}
	for _, n := range nodes {
		i[hostOf(n)] = conditions{Disk: faultOf(n)}
	}
	return in.impose(i)
}
