package speed

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

const (
	clients    = 16
	batchEdits = 100
	maxWeight  = 30_000
)

// sender is one client, which sends a request and waits for its answer.
type sender struct {
	send func() error
	io.Closer
}

// load has each client send one request after another. It returns how many they made a second, and the 99th percentile of their waits.
func (r *run) load(connect func() (sender, error)) (rate, p99 Figure, _ error) {
	var senders []sender
	for range clients {
		s, err := connect()
		if err != nil {
			return rate, p99, err
		}
		defer s.Close()
		senders = append(senders, s)
	}
	waits := make([][]time.Duration, clients)
	all, ctx := errgroup.WithContext(r.ctx)
	began := time.Now()
	for i, s := range senders {
		all.Go(func() error {
			for sent := time.Now(); sent.Sub(began) < r.Load && ctx.Err() == nil || waits[i] == nil; sent = time.Now() {
				if err := s.send(); err != nil {
					return err
				}
				waits[i] = append(waits[i], time.Since(sent))
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		return rate, p99, err
	}
	joined := slices.Concat(waits...)
	return Figure{Value: float64(len(joined)) / time.Since(began).Seconds(), Unit: perSecond}, percentile(joined, 0.99), nil
}

func (r *run) loadNode(send func(*conn) error) (rate, p99 Figure, _ error) {
	return r.load(func() (sender, error) {
		c, err := r.node.dial()
		return sender{func() error { return send(c) }, c}, err
	})
}

// closer is a function as an [io.Closer].
type closer func() error

func (c closer) Close() error { return c() }

func checkRead(d *doc, answer []byte) error {
	if !bytes.Contains(answer, []byte(d.bill)) {
		return fmt.Errorf("wrong answer: %s is %.200s", d.key, answer)
	}
	return nil
}

func (r *run) reads() error {
	rate, p99, err := r.loadNode(func(c *conn) error {
		d := r.data.popular()
		answer, err := c.do("GET /v1/docs/"+d.key, nil)
		if err != nil {
			return err
		}
		return checkRead(d, answer)
	})
	if err != nil {
		return err
	}
	var theirP99 Figure
	err = r.report("Reads, by 16 clients", rate, r.inPostgres("PostgreSQL", func(db *postgres) (rate Figure, err error) {
		rate, theirP99, err = r.load(func() (sender, error) { return r.postgresReader(db) })
		return rate, err
	}))
	if err != nil {
		return err
	}
	return r.report("… and their p99", p99, r.inPostgres("PostgreSQL", func(*postgres) (Figure, error) { return theirP99, nil }))
}

func (r *run) postgresReader(db *postgres) (sender, error) {
	c, err := pgx.Connect(r.ctx, db.url)
	ctx := context.WithoutCancel(r.ctx) // to watch it would cost the driver time
	read := func() error {
		d := r.data.popular()
		var answer []byte
		if err := c.QueryRow(ctx, `SELECT doc FROM docs WHERE key = $1`, d.key).Scan(&answer); err != nil {
			return err
		}
		return checkRead(d, answer)
	}
	return sender{read, closer(func() error { return c.Close(ctx) })}, err
}

func newWeight() []byte { return fmt.Appendf(nil, `{"weight":%d}`, rand.IntN(maxWeight)) }

func (r *run) patch(c *conn) error {
	_, err := c.do("PATCH /v1/docs/"+r.data.popular().key, newWeight())
	return err
}

func (r *run) patches() error {
	rate, _, err := r.loadNode(r.patch)
	if err != nil {
		return err
	}
	return r.report("Durable patches, by 16 clients", rate, r.inEtcd(func(e *server) (Figure, error) {
		rate, _, err := r.load(func() (sender, error) {
			c := dialEtcd(e)
			return sender{func() error { return c.put(r.ctx, r.data.popular().key, newWeight()) }, c}, nil
		})
		return rate, err
	}))
}

func (r *run) batches() error {
	if err := r.node.start(r.FourCores); err != nil {
		return err
	}
	r.node.awaitIdle()
	rate, _, err := r.loadNode(func(c *conn) error {
		body := []byte(`{"edits":[`)
		for range batchEdits {
			body = fmt.Appendf(body, `{"op":"patch","key":"%s","doc":%s},`, r.data.popular().key, newWeight())
		}
		_, err := c.do("POST /v1/batch", append(body[:len(body)-1], "]}"...))
		return err
	})
	if err != nil {
		return err
	}
	rate.Value *= batchEdits
	return r.report("Edits in batches of 100, on four cores", rate, peer{"Redis", "redis-server", r.redisPipelines})
}

// redisPipelines sets one field of a hash with each command, and syncs before it answers.
func (r *run) redisPipelines() (Figure, error) {
	addr, port := r.freeAddr()
	db := redis.NewClient(&redis.Options{Addr: addr, PoolSize: clients, MaxRetries: -1})
	defer db.Close()
	s, err := r.serve(addr, listening(addr),
		pinned(r.FourCores, "redis-server", "--bind", "127.0.0.1", "--port", port, "--appendonly", "yes", "--appendfsync", "always", "--save", "")...)
	if err != nil {
		return Figure{}, err
	}
	defer s.Close()
	send := func() error {
		pipeline := db.Pipeline()
		for range batchEdits {
			pipeline.HSet(r.ctx, r.data.popular().key, "weight", rand.IntN(maxWeight))
		}
		_, err := pipeline.Exec(r.ctx)
		return err
	}
	rate, _, err := r.load(func() (sender, error) { return sender{send, io.NopCloser(nil)}, nil })
	rate.Value *= batchEdits
	return rate, err
}

func (r *run) diskWrites() error {
	if err := r.node.start(r.Core); err != nil { // so that no work of the earlier parts is left
		return err
	}
	r.node.awaitIdle()
	ours, err := r.writtenInADay(r.node.server, func() error {
		_, err := r.node.client.Put(r.ctx, "beat", json.RawMessage(newWeight()))
		return err
	})
	if err != nil {
		return err
	}
	return r.report("Disk writes a day, at one write a second", ours, r.inEtcd(func(e *server) (Figure, error) {
		c := dialEtcd(e)
		defer c.Close()
		return r.writtenInADay(e, func() error { return c.put(r.ctx, "beat", newWeight()) })
	}))
}

// writtenInADay goes by twice the time of a load, after one write that is not counted.
func (r *run) writtenInADay(s *server, write func() error) (Figure, error) {
	writes := max(1, int(2*r.Load/time.Second))
	var written []uint64
	for range 1 + writes {
		if err := write(); err != nil {
			return Figure{}, err
		}
		time.Sleep(time.Second)
		sofar, err := s.bytesWritten()
		if err != nil {
			return Figure{}, err
		}
		written = append(written, sofar)
	}
	const secondsADay = 24 * 60 * 60
	return Figure{Value: float64(written[writes]-written[0]) / float64(writes) * secondsADay / 1e9, Unit: "GB"}, nil
}
