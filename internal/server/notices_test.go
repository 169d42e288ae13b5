package server

import (
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/certs"
)

// identitiesOfOneAuthority returns two nodes' identities, from a new authority.
func identitiesOfOneAuthority(t *testing.T) (ids [2]*certs.Identity) {
	authority, err := certs.OpenAuthority(filepath.Join(t.TempDir(), "authority"))
	for i := 0; err == nil && i < len(ids); i++ {
		dir := filepath.Join(t.TempDir(), "node")
		if err = authority.Issue(dir, []string{"127.0.0.1"}, certs.NodeLife); err == nil {
			ids[i], err = certs.Load(dir)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return ids
}

func TestOnlyANodesRecentAnswerToThisBootIsHeeded(t *testing.T) {
	const cluster, start = 7, time.Hour
	own, drill := identitiesOfOneAuthority(t), identitiesOfOneAuthority(t)
	var heeded []shardmap.Notice
	boot := func(id *certs.Identity, histories ...shardmap.History) *notary {
		in := newNotary(id, "a:1", func(n shardmap.Notice) { heeded = append(heeded, n) })
		in.follow(&shardmap.Map{Cluster: cluster, Histories: histories})
		return in
	}
	earlier := boot(own[0])
	challenge := earlier.answer(&api.NoticeExchange{Cluster: cluster}, start)
	answerOf := func(id *certs.Identity, challenge *api.NoticeExchange) *api.NoticeExchange {
		return boot(id, shardmap.History{ID: 9}).answer(challenge, 0)
	}
	changed := func(in *api.NoticeExchange, change func(*api.NoticeExchange)) *api.NoticeExchange {
		in = proto.CloneOf(in)
		change(in)
		return in
	}
	sound := answerOf(own[1], challenge)
	future := changed(challenge, func(in *api.NoticeExchange) { in.Challenge[0]++ })
	fresh := earlier.challenge(start + time.Hour)

	for name, test := range map[string]struct {
		to      *notary
		brought *api.NoticeExchange
		after   time.Duration
		heeds   bool
	}{
		"a node's answer":       {to: earlier, brought: sound, after: challengeLasts, heeds: true},
		"one that was kept":     {to: earlier, brought: sound, after: challengeLasts + 1},
		"one to another boot":   {to: boot(own[0]), brought: sound},
		"one without TLS":       {to: boot(nil), brought: sound},
		"a drill's":             {to: earlier, brought: answerOf(drill[0], challenge)},
		"one to a guessed time": {to: earlier, brought: answerOf(own[1], future)},
		"a new challenge in it": {to: earlier, brought: changed(sound, func(in *api.NoticeExchange) { in.Answered = fresh }), after: time.Hour},
		"another history in it": {to: earlier, brought: changed(sound, func(in *api.NoticeExchange) { in.Notice = shardmap.Notice{Cluster: cluster}.Encode() })},
		"no signature":          {to: earlier, brought: changed(sound, func(in *api.NoticeExchange) { in.Signature = nil })},
		"no certificate":        {to: earlier, brought: changed(sound, func(in *api.NoticeExchange) { in.Certificates = nil })},
		"a damaged certificate": {to: earlier, brought: changed(sound, func(in *api.NoticeExchange) { in.Certificates[0] = in.Certificates[0][1:] })},
		"a short challenge":     {to: earlier, brought: changed(sound, func(in *api.NoticeExchange) { in.Answered = in.Answered[:3] })},
	} {
		heeded = nil
		test.to.answer(test.brought, start+test.after)
		if heeds := len(heeded) == 1 && heeded[0].Lineage().History() == 9; heeds != test.heeds || len(heeded) > 0 && !heeds {
			t.Errorf("%s: the node heeded %v", name, heeded)
		}
	}
	if told := earlier.answer(&api.NoticeExchange{Challenge: challenge.Challenge}, start); told != nil {
		t.Errorf("one who doesn't know the cluster's id was told %v", told)
	}
}
