package system

import (
	"context"
	"errors"
	"time"

	"github.com/nats-io/nats.go/jetstream"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/harborline/tideline/client"
)

// A Consumer is a Client with consumer groups.
type Consumer interface {
	// Consume returns once the member with this number has joined the one group, which shares all
	// streams. Until ctx ends, it then calls got with each of its events, and acknowledges it.
	Consume(ctx context.Context, member int, got func([]byte)) error
}

// A Coordinator is a Client with values and locks.
type Coordinator interface {
	// Put returns once the value is synced on a majority of its copies.
	Put(ctx context.Context, key string, value []byte) error
	// Get is linearizable. It returns nil for an absent key.
	Get(ctx context.Context, key string) ([]byte, error)
	// Lock waits its turn.
	Lock(ctx context.Context, name string) (unlock func(context.Context) error, err error)
}

const groupName = "workers"

// natsPullExpiry has a member pull again within the warm-up if its first pull got nothing. With the default
// of 30 s, some new consumers delivered nothing for a whole run, which counted against NATS.
const natsPullExpiry = jetstream.PullExpiry(time.Second)

func (c tidelineClient) Consume(ctx context.Context, _ int, got func([]byte)) error {
	member, err := c.conn.Join(ctx, groupName, "", client.ConsumeOptions{})
	if err != nil {
		return err
	}
	go func() {
		ctx, cancel := context.WithCancel(ctx) // Or all members would queue for the lock of one channel.
		defer cancel()
		for {
			batch, err := member.Next(ctx, jetstream.DefaultMaxMessages)
			if err != nil {
				return
			}
			for _, e := range batch.Events {
				if e.Type == client.Appended {
					got(e.Data)
				}
			}
			batch.Ack()
		}
	}()
	return nil
}

// Consume pulls from one partition's durable consumer. Unlike Tideline, that keeps no stream in order among its members.
func (c *natsClient) Consume(ctx context.Context, member int, got func([]byte)) error {
	return retry(ctx, setupTimeout, func(limited context.Context) error {
		consumer, err := c.js.CreateConsumer(limited, natsPartition(member%c.partitions), jetstream.ConsumerConfig{Durable: groupName, MaxAckPending: -1})
		if err != nil {
			return err
		}
		consuming, err := consumer.Consume(func(m jetstream.Msg) {
			got(m.Data())
			_ = m.Ack() // It would come again.
		}, natsPullExpiry)
		if err == nil {
			context.AfterFunc(ctx, consuming.Stop)
		}
		return err
	})
}

func (c tidelineClient) Put(ctx context.Context, key string, value []byte) error {
	_, err := c.conn.Put(ctx, key, value, client.PutOptions{})
	return err
}

func (c *etcdClient) Put(ctx context.Context, key string, value []byte) error {
	return c.retry(ctx, func(ctx context.Context) error {
		_, err := c.conn.Put(ctx, c.key(key), string(value))
		return err
	})
}

func (c tidelineClient) Get(ctx context.Context, key string) ([]byte, error) {
	value, err := c.conn.Get(ctx, key)
	if errors.Is(err, client.ErrNoValue) {
		return nil, nil
	}
	return value.Data, err
}

func (c *etcdClient) Get(ctx context.Context, key string) (value []byte, err error) {
	err = c.retry(ctx, func(ctx context.Context) error {
		found, err := c.conn.Get(ctx, c.key(key))
		if err == nil && len(found.Kvs) > 0 {
			value = found.Kvs[0].Value
		}
		return err
	})
	return value, err
}

func (c tidelineClient) Lock(ctx context.Context, name string) (func(context.Context) error, error) {
	lock, err := c.conn.Lock(ctx, name, client.LockOptions{})
	return lock.Unlock, err
}

// Lock uses sessions again, so that few locks pay for a lease. Two callers with one session would both get the lock.
func (c *etcdClient) Lock(ctx context.Context, name string) (_ func(context.Context) error, err error) {
	var session *concurrency.Session
	select {
	case session = <-c.idleSessions:
	default:
		if session, err = concurrency.NewSession(c.conn, concurrency.WithContext(ctx), concurrency.WithTTL(int(client.DefaultTTL.Seconds()))); err != nil {
			return nil, err
		}
	}
	mutex := concurrency.NewMutex(session, "l/"+name)
	return func(ctx context.Context) error {
		if err := mutex.Unlock(ctx); err != nil {
			return err
		}
		select {
		case c.idleSessions <- session:
		default:
			session.Orphan()
		}
		return nil
	}, mutex.Lock(ctx)
}
