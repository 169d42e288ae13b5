package test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/localcluster"
)

// In these tests a token sees or hinders what lies beyond its prefix.

func TestAGroupShowsNothingOfStreamsThatTheTokenMayNotRead(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	check(t, c.admin.CreateGroup(deadline(t), client.Group{Name: "app/auditors", Streams: "secret/"}, client.Start{}))
	check(t, errOf(c.admin.Append(deadline(t), "secret/plans", nil)))
	token := c.token("reader", readsApp)
	reader := c.connect(token)
	var defined api.GroupDefinition
	encoded, err := c.admin.Query(deadline(t), api.OpGetGroup, "app/auditors", nil)
	check(t, cmp.Or(err, defined.UnmarshalVT(encoded)))
	lagOf := func(streams string) error {
		ref, _ := (&api.GroupRef{Generation: defined.Generation, Streams: streams}).MarshalVT()
		return errOf(reader.Query(deadline(t), api.OpGroupLag, "app/auditors", ref))
	}
	for way, err := range map[string]error{
		"its status": errOf(reader.GroupStatus(deadline(t), "app/auditors")),
		"a list":     errOf(reader.Groups(deadline(t), "app/")),
		"a watch":    errOf(reader.WatchState(deadline(t), "groups", "app/auditors", false, client.WatchOptions{})),
		"its lag":    lagOf("secret/"),
	} {
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s got %v", way, err)
		}
	}
	if err := lagOf("app/"); !errors.Is(err, client.ErrConflict) {
		t.Errorf("its lag, under a false prefix, got %v", err)
	}
	if answer := c.https(0, token, "/v1/groups?group=app/auditors", ""); answer.StatusCode != http.StatusForbidden {
		t.Errorf("over HTTP it got %s", answer.Status)
	}
	allowed := c.connect(c.token("auditor", client.Rights{Read: []string{"app/", "secret/"}}))
	if all, err := allowed.GroupStatuses(deadline(t), "app/"); len(all) != 1 || all[0].Streams != "secret/" {
		t.Errorf("a token with both rights got %v, %v", all, err)
	}
}

func TestATokenThatMayNotReadAGroupsStreamsCannotTouchItsMembers(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	allowed := c.connect(c.token("auditor", client.Rights{Read: []string{"app/", "secret/"}, Write: []string{"app/"}}))
	member, err := allowed.Join(deadline(t), "app/auditors", "secret/", client.ConsumeOptions{TTL: time.Hour})
	check(t, err)
	status, err := c.admin.GroupStatus(deadline(t), "app/auditors")
	check(t, err)
	in := status.Members[0]

	token := c.token("writer", client.Rights{Read: []string{"app/"}, Write: []string{"app/"}})
	writer, own := c.connect(token), client.Instance{Service: in.Service, Name: "own", TTL: time.Hour}
	registered, err := writer.RegisterOnce(deadline(t), own, false) // Without a generation it is no member.
	check(t, err)
	own.Incarnation, own.Meta = registered.Incarnation(), in.Meta
	for way, err := range map[string]error{
		"becoming one by an update": errOf(writer.Update(deadline(t), own)),
		"a renewal":                 writer.Renew(deadline(t), in.Service, in.Name, in.Incarnation),
		"an update":                 errOf(writer.Update(deadline(t), client.Instance{Service: in.Service, Name: in.Name, Incarnation: in.Incarnation, TTL: in.TTL})),
		"a deregistration":          errOf(writer.Deregister(deadline(t), in.Service, in.Name, in.Incarnation)),
		"a replacement":             errOf(writer.RegisterOnce(deadline(t), client.Instance{Service: in.Service, Name: in.Name, TTL: in.TTL}, false)),
		"an eviction":               errOf(writer.EvictInstance(deadline(t), in.Service, in.Name)),
	} {
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s got %v", way, err)
		}
	}
	body := fmt.Sprintf(`{"service": %q, "instance": %q, "incarnation": "%d"}`, in.Service, in.Name, in.Incarnation)
	var answer *http.Response
	eventually(t, "a renewal over HTTP has a known outcome", func() bool { // A node that has sent a slow one twice can't know it.
		answer = c.https(0, token, "/v1/renew", body)
		text, err := io.ReadAll(answer.Body)
		check(t, err)
		return answer.StatusCode != http.StatusInternalServerError || !strings.Contains(string(text), client.ErrOutcomeUnknown.Error())
	})
	if answer.StatusCode != http.StatusForbidden {
		t.Errorf("over HTTP it got %s", answer.Status)
	}
	check(t, allowed.Renew(deadline(t), in.Service, in.Name, in.Incarnation))
	check(t, member.Leave(deadline(t)))
}

func TestATokenThatMayNotReadAGroupsStreamsCannotBeItsMember(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	first, err := c.admin.Join(deadline(t), "app/auditors", "secret/", client.ConsumeOptions{})
	check(t, err)
	check(t, first.Leave(deadline(t)))
	in := client.Instance{Service: api.MembersOf("app/auditors"), Name: "a", TTL: time.Hour, Meta: map[string]string{api.GenerationKey: fmt.Sprint(first.Generation())}}
	if _, err := c.connect(c.token("writer", client.Rights{Write: []string{"app/"}})).RegisterOnce(deadline(t), in, false); !errors.Is(err, client.ErrDenied) {
		t.Errorf("its registration got %v", err)
	}
	status, err := c.admin.GroupStatus(deadline(t), "app/auditors")
	if check(t, err); len(status.Members) > 0 {
		t.Errorf("the group has %d members", len(status.Members))
	}
}

func TestATenantsNewTokenIsMadeThoughAnothersOvertakesIt(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	own, other := c.token("own", client.Rights{Admin: []string{"own/"}}), c.connect(c.token("other", client.Rights{Admin: []string{"app/"}}))
	rival, err := other.CreateToken(deadline(t), "rival", readsApp)
	check(t, err)
	// Both tenants saw the same list, and so chose the same serial.
	id, serial := access.Parse(rival)
	create := &api.Token{Serial: uint64(serial), Name: "overtaken", Hash: access.Hash(access.Text(id, 0, "secret")), Read: []string{"own/"}}
	// The later token gives the request time to be committed.
	made := func(later string) access.TokenID {
		eventually(t, "a node takes the request", func() bool {
			return ask(c.session(c.addrs[0], own), &api.Request{Id: 2, Tokens: &api.Tokens{Create: create, AnySerial: true}}).GetTokens() != nil
		})
		c.token(later, readsApp)
		tokens, err := c.admin.Tokens(deadline(t))
		check(t, err)
		if i := slices.IndexFunc(tokens, func(token client.Token) bool { return token.Name == create.Name }); i >= 0 {
			return access.TokenID(tokens[i].Serial)
		}
		return access.NoToken
	}
	tries := 0
	eventually(t, "the overtaken token is made", func() bool { // A proposal can be lost.
		tries++
		serial = made(fmt.Sprint("later", tries))
		return serial != access.NoToken
	})
	check(t, errOf(c.connect(access.Text(id, serial, "secret")).Values(deadline(t), "own/")))
	check(t, errOf(c.connect(rival).Values(deadline(t), "app/")))
	if c.revoke(create.Name); made("last") != access.NoToken {
		t.Error("a late repeat has brought the token back")
	}
}
