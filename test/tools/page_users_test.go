//go:build tools

package tools

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// markup would add an element to the page, if it were taken for HTML. It is also a valid name.
const markup = "<i>&amp;</i>"

// open clicks on the link with this text, once a table has it.
func (b tab) open(table, name string) {
	b.t.Helper()
	await(b.t, b.eval(fmt.Sprintf(`[...document.querySelectorAll(%q)].some(a => a.textContent === %q && !a.click())`, table+" a", name)), "true")
}

func (b tab) expectNoMarkup() {
	b.t.Helper()
	if n := b.eval(`document.querySelectorAll("i").length`)(); n != "0" {
		b.t.Errorf("users' text has made %s elements", n)
	}
}

func TestPageOpensAGroup(t *testing.T) {
	c := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	group := "billing" + markup
	member, err := c.client.Join(ctx, group, "app/", client.ConsumeOptions{Name: "worker" + markup, ParkAfter: 2, TTL: time.Hour})
	check(t, err)
	next := func() *client.Batch {
		batch, err := member.Next(ctx, 1)
		check(t, err)
		return batch
	}
	c.append("app/parked", "x")
	for range 2 {
		next().Fail(0, errors.New("hopeless "+markup))
	}
	c.append("app/failing", "the failing event")
	next().Fail(0, client.RetryAfter(time.Hour, errors.New("no such customer "+markup)))
	c.append("app/running"+markup, "x")
	next()

	page := openTab(t, "http://"+c.addr)
	await(t, page.text("#groups"), "\t0\t1\t1\t1") // Waiting, running, failing and parked.
	page.open("#groups", group)
	await(t, page.text("#group-view h2"), group, "consumes app/*", "after 2 failures")
	await(t, page.text("#pending"), "app/failing\tfailing\t"+member.Name(), "no such customer "+markup, "app/running"+markup+"\trunning")
	await(t, page.text("#members"), member.Name()+"\t1\t0\t1")
	await(t, page.text("#parked"), "app/parked", "hopeless "+markup)
	page.open("#pending", "app/failing")
	await(t, page.text("#tail"), "the failing event")
	page.expectNoMarkup()

	shared := openTab(t, page.eval("location.href")())
	await(t, shared.text("#parked"), "hopeless")
	await(t, shared.text("#tail"), "the failing event")
	shared.eval(`document.querySelector("#group-view h2 button").click()`)()
	await(t, shared.eval(`document.querySelector("#group-view").hidden`), "true")
	shared.eval("history.back()")()
	await(t, shared.eval(`document.querySelector("#group-view").hidden`), "false")
}

func TestPageKeepsLocksAndMembersApartFromServices(t *testing.T) {
	c := startCluster(t)
	service := "web" + markup
	c.register(client.Instance{Service: service, Name: "new", Endpoint: "192.0.2.1:80", Meta: map[string]string{"note": markup}})
	c.register(client.Instance{Service: service, Name: "old", Endpoint: "192.0.2.2:80", Draining: true})
	_, err := c.client.Join(t.Context(), "billing", "app/", client.ConsumeOptions{TTL: time.Hour})
	check(t, err)
	_, err = c.client.Lock(t.Context(), "nightly", client.LockOptions{TTL: time.Hour, Value: "held by " + markup})
	check(t, err)

	page := openTab(t, "http://"+c.addr)
	page.open("#locks", "nightly")
	await(t, page.text("#contenders"), "holds", "held by "+markup)
	page.open("#services", service)
	await(t, page.text("#instances"), "new\t192.0.2.1:80\tlive", "note="+markup, "old\t192.0.2.2:80\tdraining")
	// A later registration in each of their shards shows that the page has heard of the member and the lock.
	for i := range 32 {
		c.register(client.Instance{Service: fmt.Sprint("later", i), Name: "a"})
	}
	await(t, page.text("#services-note"), "33 with 34 instances")
	if text := await(t, page.text("#services"), service+"\t1\t1\t0\t192.0.2.1:80"); strings.Contains(text, "#") {
		t.Errorf("the services are:\n%s", text)
	}
	page.expectNoMarkup()
}

func TestPageAndReadShowAnEventsTimeAndHeaders(t *testing.T) {
	c := startCluster(t)
	_, err := c.client.AppendWith(t.Context(), "orders", client.AppendOptions{Headers: map[string]string{"type": markup}}, []byte("paid"))
	check(t, err)
	read, err := c.client.Read(t.Context(), "orders", client.ReadOptions{})
	check(t, err)
	at := read.Events[0].Time.UTC().Format(api.TimeLayout)
	expect(t, run(t, clustertest.Binary(t), "read", "orders", "-v", "--addr", c.addr), fmt.Sprintf("orders %s [type=%q] paid", at, markup))

	page := openTab(t, "http://"+c.addr+"/?stream=orders")
	await(t, page.text("#tail"), strings.Replace(at, "T", " ", 1), "paid", "type="+markup)
	page.expectNoMarkup()
	_, err = c.client.DeleteStream(t.Context(), "orders", nil)
	check(t, err)
	if text := await(t, page.text("#tail"), "was deleted"); strings.Contains(text, "paid") {
		t.Errorf("the page still shows:\n%s", text)
	}
}

func TestPageShowsOnlyWhatItsTokenMaySee(t *testing.T) {
	c, _, _ := startSecure(t)
	for _, prefix := range []string{"own/", "other/"} {
		c.register(client.Instance{Service: prefix + "web", Name: "a", Endpoint: "endpoint of " + prefix})
		c.append(prefix+"events/1", "payload of "+prefix)
	}
	check(t, c.client.CreateGroup(t.Context(), client.Group{Name: "own/group", Streams: "own/events/"}, client.Start{}))
	check(t, c.client.CreateGroup(t.Context(), client.Group{Name: "own/spy", Streams: "other/events/"}, client.Start{}))
	token, err := c.CreateToken(t.Context(), "tenant", client.Rights{Read: []string{"own/"}})
	check(t, err)
	page := openTab(t, "https://"+c.addr+"/healthz", chromedp.IgnoreCertErrors)
	page.eval(fmt.Sprintf(`sessionStorage.setItem("token", %q)`, token))()
	visit := func(query string) { check(t, chromedp.Do(page.ctx, chromedp.Navigate("https://"+c.addr+"/?"+query))) }
	expectNone := func(secrets ...string) {
		t.Helper()
		for _, secret := range secrets {
			if text := page.eval("document.body.textContent")(); strings.Contains(text, secret) {
				t.Errorf("the page has %q in:\n%s", secret, text)
			}
		}
	}

	visit("service=other/web&stream=other/events/1&group=own/spy")
	for _, part := range []string{"#services-note", "#service-note", "#tail-note"} {
		await(t, page.text(part), "lacks the read right")
	}
	for _, part := range []string{"#pending", "#parked", "#members"} {
		await(t, page.text(part), "may not read the streams")
	}
	expectNone("endpoint of", "payload of", "nothing is")

	visit("prefix=own/&service=own/web&stream=own/events/1&group=own/group")
	await(t, page.text("#services"), "endpoint of own/")
	await(t, page.text("#instances"), "endpoint of own/")
	await(t, page.text("#pending"), "own/events/1\twaiting")
	await(t, page.text("#stream-view"), "payload of own/")
	expectNone("other/")

	check(t, c.client.RevokeToken(t.Context(), "tenant"))
	for _, part := range []string{"#services-note", "#service-note", "#pending", "#tail-note"} {
		await(t, page.text(part), "revoked")
	}
	await(t, page.eval(`document.querySelector("#tail").rows.length === 0`), "true")
	expectNone("endpoint of", "payload of", "own/events/1")
}
