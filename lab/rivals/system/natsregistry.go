package system

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/harborline/tideline/lab/bench/workload"
)

// NATS has no leases. A group is a key-value bucket whose keys, SERVICE.INSTANCE,
// expire after the group's TTL, and a renewal writes its key again. A value's first
// byte tells watchers which of the two it is.
const (
	natsRegistered = 'n'
	natsRenewed    = 'r'
)

func natsKey(s Service, instance string) string { return strconv.Itoa(s.Index) + "." + instance }

func (c *natsClient) createBucket(ctx context.Context, group workload.Group) error {
	return retry(ctx, setupTimeout, func(ctx context.Context) error {
		_, err := c.js.CreateKeyValue(ctx, jetstream.KeyValueConfig{
			Bucket: group.Name, Storage: jetstream.FileStorage, Replicas: natsReplicas, TTL: group.TTL.D(),
			LimitMarkerTTL: time.Second, // Without a marker, watchers would not hear of an expiry.
		})
		return err
	})
}

func (c *natsClient) openBuckets(ctx context.Context) error {
	c.buckets = map[string]jetstream.KeyValue{}
	return retry(ctx, setupTimeout, func(ctx context.Context) (err error) {
		for _, group := range c.cluster.Workload.Registrations {
			if c.buckets[group.Name], err = c.js.KeyValue(ctx, group.Name); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *natsClient) watchRegistry(ctx context.Context, group, keys string, got func([]byte)) error {
	return retry(ctx, setupTimeout, func(context.Context) error {
		watcher, err := c.buckets[group].Watch(ctx, keys, jetstream.UpdatesOnly()) // This context ends the watch.
		if err != nil {
			return err
		}
		go func() {
			for entry := range watcher.Updates() {
				if entry != nil && entry.Operation() == jetstream.KeyValuePut && entry.Value()[0] == natsRegistered {
					got(entry.Value()[1:])
				}
			}
		}()
		return nil
	})
}

// Discover asks any replica for the last value of each of the service's keys, in
// one request. The client library would make a consumer for this, which costs far more.
func (c *natsClient) Discover(ctx context.Context, s Service) (instances int, err error) {
	request := fmt.Appendf(nil, `{"multi_last": ["$KV.%s.%s"]}`, s.Group, natsKey(s, "*"))
	err = retry(ctx, attemptTimeout, func(ctx context.Context) error {
		answers, err := c.conn.SubscribeSync(c.conn.NewInbox())
		if err != nil {
			return err
		}
		defer answers.Unsubscribe()
		if err := c.conn.PublishRequest("$JS.API.DIRECT.GET.KV_"+s.Group, answers.Subject, request); err != nil {
			return err
		}
		for instances = 0; ; {
			answer, err := answers.NextMsgWithContext(ctx)
			if err != nil {
				return err
			}
			switch status := answer.Header.Get("Status"); status {
			case "":
				instances += min(len(answer.Data), 1) // The marker of a removed key is empty.
			case "204", "404": // That was all, or there are none.
				return nil
			default:
				return fmt.Errorf("NATS answered %s %s", status, answer.Header.Get("Description"))
			}
		}
	})
	return instances, err
}

func (c *natsClient) Register(ctx context.Context, s Service, instance string, meta []byte, _ time.Duration) (Lease, error) {
	l := &natsLease{bucket: c.buckets[s.Group], key: natsKey(s, instance), renewal: append([]byte{natsRenewed}, meta...)}
	err := retry(ctx, attemptTimeout, func(ctx context.Context) (err error) {
		l.revision, err = l.bucket.Put(ctx, l.key, append([]byte{natsRegistered}, meta...))
		return err
	})
	return l, err
}

type natsLease struct {
	bucket   jetstream.KeyValue
	key      string
	renewal  []byte
	revision uint64
}

// Renew writes on the condition that the key is as it left it, or it would bring
// an expired registration back unnoticed.
func (l *natsLease) Renew(ctx context.Context) error {
	return retry(ctx, attemptTimeout, func(ctx context.Context) error {
		revision, err := l.bucket.Update(ctx, l.key, l.renewal, l.revision)
		if err == nil {
			l.revision = revision
		}
		if !errors.Is(err, jetstream.ErrKeyExists) {
			return err
		}
		// Either it has expired, or an attempt that timed out took effect.
		switch entry, err := l.bucket.Get(ctx, l.key); {
		case errors.Is(err, jetstream.ErrKeyNotFound):
			return ErrNoLease
		case err == nil:
			l.revision = entry.Revision()
		}
		return err
	})
}

func (l *natsLease) Deregister(ctx context.Context) error {
	return retry(ctx, attemptTimeout, func(ctx context.Context) error { return l.bucket.Delete(ctx, l.key) })
}
