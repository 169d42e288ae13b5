package clientcore

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

type relation struct {
	shorter, longer time.Duration
	otherwise       string
}

func checkRelations(t *testing.T, relations []relation) {
	t.Helper()
	for _, r := range relations {
		if r.shorter >= r.longer {
			t.Errorf("%v is not less than %v, so %s", r.shorter, r.longer, r.otherwise)
		}
	}
}

func TestTheDurationsFitTogether(t *testing.T) {
	checkRelations(t, []relation{
		{dialTimeout, dialTimeoutMax, "a slow network would never be given longer to connect"},
		{redialMin, redialMax, "a dead node would be dialled at one pace for ever"},
		{retryMax, busyMax, "a busy node would be spared no more than one that is between epochs"},
		{slowAnswer, pingAfter, "a link would be suspected before its allowance shrank"},
		{lateCheck, pingAfter, "a client that was paused would take its own silence for the node's"},
		{2 * pingAfter, dropAfter, "a silent link would be closed before a detour had been looked for"},
		{dropAfter, longestSilence, "a link that work waits on would be kept no longer than an idle one"},
		{probeSubscribed, probeIdle, "a link with watches would be probed no more often than one without"},
		{probeIdle, probeSeldom, "a link that brings routes would be probed no more often than one that doesn't"},
	})
}

func TestTheDurationsFitTheNodes(t *testing.T) {
	// timeToDetour is how long a silent link is trusted, at most, before other nodes are asked to forward.
	const timeToDetour = 2 * pingAfter
	// failover is about how long a silent writer's shards wait, if the first replica to try fails too.
	const failover = timing.Suspicion + timing.Stagger + timing.GatherCloses

	checkRelations(t, []relation{
		{api.MinTTL/3 + timeToDetour + timing.ChannelKeepalive, api.MinTTL + timing.ShortTTLExtra, "the shortest lease would expire while its holder looked for a detour"},
		{timing.ShortTTL/3 + timeToDetour + timing.ChannelKeepalive, timing.ShortTTL, "so would the shortest lease that gets no extra time"},
		{api.KeyLifetime + longestKeyWait + busyMax, api.KeysKeptFor, "a repeat that was made in time could wait until its key had expired"},
		{timeToDetour + dialTimeout, timing.Grace, "a holder would not find its writer again within a grace, if one dial failed"},
		{minRenewalWait + redialMax, timing.Grace, "a holder whose renewal was lost would not send another within a grace"},
		{failover + timing.OthersPushAfter, pingAfter, "every client would look for other ways to a writer that is already being replaced"},
		{timing.LongestParking + timing.Sweep, minRenewalWait, "a parked renewal would be replaced before its node had turned it away"},
		{timing.LongestParking + timing.Sweep, strayPatience, "a write would give up on an old writer's answer that was only parked"},
		{failover, timing.ChannelSilence, "forwarders would give up on a writer that is already being replaced"},
		{failover, stallAfter, "a shared session would turn work away during an ordinary failover"},
		{slowAnswer, timing.LongestLag, "a node would hold back expiry before clients had eased its load"},
		{resubscribeSpread, timing.KeepInMemory, "watchers that lost a connection together would resume from the disk"},
	})
}
