package speed

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	markPrefix = "mark/"
	markDigits = 6
	markEvery  = 100 * time.Millisecond
	// hearWithin is how long after the last mark every watcher must have heard of them all.
	hearWithin = time.Minute
)

// stream is one watch. Its events have the keys that changed somewhere in their bytes.
type stream struct {
	next func() ([]byte, error)
	io.Closer
}

func (r *run) watchers() error {
	writer, err := r.node.dial()
	if err != nil {
		return err
	}
	defer writer.Close()
	p99, err := r.timeMarks(r.watchNode, func(key string) error {
		_, err := writer.do("PUT /v1/docs/"+key, []byte(`{}`))
		return err
	})
	if err != nil {
		return err
	}
	return r.report(fmt.Sprintf("%d watchers of one prefix, p99", r.Watchers), p99, r.inEtcd(func(e *server) (Figure, error) {
		writer := dialEtcd(e)
		defer writer.Close()
		return r.timeMarks(
			func() (stream, error) { return dialEtcd(e).watch(r.ctx, markPrefix) },
			func(key string) error { return writer.put(r.ctx, key, []byte(`{}`)) })
	}))
}

func (r *run) watchNode() (stream, error) {
	c, err := r.node.dial()
	if err != nil {
		return stream{}, err
	}
	body, err := c.open("GET /v1/watch?prefix="+markPrefix, nil)
	if err != nil {
		c.Close()
		return stream{}, err
	}
	lines := bufio.NewReader(body)
	return stream{next: func() ([]byte, error) { return lines.ReadBytes('\n') }, Closer: c}, nil
}

// timeMarks opens a connection for each watcher, and writes ten keys a second. It times each from when it was due until each watcher hears of it.
func (r *run) timeMarks(watch func() (stream, error), put func(key string) error) (Figure, error) {
	var streams []stream
	closeAll := func() {
		for _, s := range streams {
			s.Close()
		}
	}
	defer closeAll()
	for range r.Watchers {
		s, err := watch()
		if err != nil {
			return Figure{}, err
		}
		streams = append(streams, s)
	}
	marks := max(1, int(r.Load/markEvery))
	ctx, cancel := context.WithTimeout(r.ctx, r.Load+hearWithin)
	defer cancel()
	all, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, closeAll)

	first := time.Now().Add(time.Second) // by when the listeners have all begun
	due := func(mark int) time.Time { return first.Add(time.Duration(mark) * markEvery) }
	waits := make([][]time.Duration, len(streams))
	for i, s := range streams {
		all.Go(func() (err error) {
			waits[i], err = hear(s, marks, due)
			return err
		})
	}
	all.Go(func() (err error) {
		for mark := 0; mark < marks && err == nil; mark++ {
			time.Sleep(time.Until(due(mark)))
			err = put(fmt.Sprintf("%s%0*d", markPrefix, markDigits, mark))
		}
		return err
	})
	if err := all.Wait(); err != nil {
		return Figure{}, err
	}
	return percentile(slices.Concat(waits...), 0.99), nil
}

// hear returns how long it waited for each mark.
func hear(s stream, marks int, due func(mark int) time.Time) ([]time.Duration, error) {
	waits := make([]time.Duration, marks)
	for heard := 0; heard < marks; {
		event, err := s.next()
		if err != nil {
			return nil, fmt.Errorf("a watcher heard of %d marks of %d: %w", heard, marks, err)
		}
		for _, rest := range bytes.Split(event, []byte(markPrefix))[1:] {
			mark, err := strconv.Atoi(string(rest[:min(len(rest), markDigits)]))
			if err == nil && mark < marks && waits[mark] == 0 {
				waits[mark] = time.Since(due(mark))
				heard++
			}
		}
	}
	return waits, nil
}
