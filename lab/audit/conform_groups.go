package main

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/client"
)

// A groupCase is one rule of groups, told on a calm cluster with a group and a stream of its own. The group
// parks an event at its second failure. A case bounds no wait closely, so a slow machine only makes it longer.
type groupCase struct {
	ctx    context.Context
	admin  *client.Client
	name   string
	member caseMember
	// err is the first that any step has met. The later steps then do nothing.
	err error
}

var groupCases = map[string]func(*groupCase){
	"a-retried-event-inherits-no-delay": func(c *groupCase) {
		c.park()
		c.retryParked()
		c.append("next")
		for c.take() == "bad" {
			c.fail(0)
		}
		c.acknowledge()
	},
	"a-discarded-event-holds-up-no-other": func(c *groupCase) {
		c.park()
		c.retryParked()
		c.expect("bad")
		c.fail(time.Hour)
		c.outlastUsualPause()
		c.step(func() error { return errOf(c.admin.DiscardParked(c.ctx, c.name, client.ParkedFilter{})) })
		c.append("next")
		for c.take() == "bad" { // A new writer may have sent it again before it was discarded.
			c.fail(time.Hour)
		}
		c.acknowledge()
	},
	"a-delay-outlasts-its-member": func(c *groupCase) {
		c.append("bad")
		c.expect("bad")
		c.fail(time.Hour)
		c.await("the failure", func(g client.GroupStatus) bool { return g.Lag.FailingStreams == 1 })
		c.outlastUsualPause()
		c.leave()
		c.await("a retry that is not due", func(g client.GroupStatus) bool { return g.Lag.FailingStreams == 1 && g.Lag.WaitingStreams == 0 })
	},
	"finished-work-stays-finished": func(c *groupCase) {
		c.append("one", "two")
		c.expect("one")
		c.acknowledge()
		c.expect("two")
		c.fail(time.Hour)
		c.leave()
		c.await("only the second event", func(g client.GroupStatus) bool { return g.Lag.Events == 1 })
	},
}

// checkGroupCases runs every case with every kind of member.
func checkGroupCases(ctx context.Context, admin *client.Client, kinds map[string]joinFunc) error {
	ctx, cancel := context.WithTimeout(ctx, settleLimit)
	defer cancel()
	var all errgroup.Group
	for kind, join := range kinds {
		for rule, tell := range groupCases {
			all.Go(func() error {
				c := &groupCase{ctx: ctx, admin: admin, name: ownPrefix + "cases/" + kind + "/" + rule}
				c.step(func() error {
					return admin.CreateGroup(ctx, client.Group{Name: c.name, Streams: c.name, ParkAfter: 2}, client.Start{})
				})
				c.step(func() (err error) { c.member, err = join(ctx, c.name); return err })
				tell(c)
				if c.leave(); c.err != nil {
					return fmt.Errorf("%s: %w", c.name, c.err)
				}
				return nil
			})
		}
	}
	return all.Wait()
}

func errOf[T any](_ T, err error) error { return err }

func (c *groupCase) step(do func() error) {
	if c.err == nil {
		c.err = do()
	}
}

func (c *groupCase) append(events ...string) {
	for _, e := range events {
		c.step(func() error { return errOf(c.admin.Append(c.ctx, c.name, []byte(e))) })
	}
}

func (c *groupCase) take() (event string) {
	c.step(func() (err error) { event, err = c.member.take(); return err })
	return event
}

func (c *groupCase) expect(event string) {
	if got := c.take(); c.err == nil && got != event {
		c.err = fmt.Errorf("its member got %q, want %q", got, event)
	}
}

func (c *groupCase) acknowledge()             { c.step(func() error { return c.member.acknowledge() }) }
func (c *groupCase) fail(delay time.Duration) { c.step(func() error { return c.member.fail(delay) }) }

func (c *groupCase) outlastUsualPause() { sleep(c.ctx, time.Second) }

func (c *groupCase) leave() {
	if c.member != nil {
		c.step(c.member.leave)
		c.member = nil
	}
}

func (c *groupCase) await(what string, holds func(client.GroupStatus) bool) {
	c.step(func() error {
		return eventually(c.ctx, func() error {
			g, err := c.admin.GroupStatus(c.ctx, c.name)
			if err == nil && !holds(g) {
				err = fmt.Errorf("the group doesn't show %s, but %v", what, g.Lag)
			}
			return err
		})
	})
}

// park has the event "bad" parked by a failure that asks for an hour.
func (c *groupCase) park() {
	c.append("bad")
	for _, delay := range []time.Duration{0, time.Hour} {
		c.expect("bad")
		c.fail(delay)
	}
	c.await("the parked event", func(g client.GroupStatus) bool { return g.Lag.Parked == 1 })
}

func (c *groupCase) retryParked() {
	c.step(func() error { return errOf(c.admin.RetryParked(c.ctx, c.name, client.ParkedFilter{})) })
}
