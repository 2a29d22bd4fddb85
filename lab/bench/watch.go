package bench

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// Each depot watches its own documents. After it increments one that is traced,
// the watch must name that key, or say that the client has to read afresh.
type watched struct {
	// changedAt holds when the last increment of each key was sent.
	changedAt map[string]time.Time
	namedAt   map[string]time.Time
	resetAt   time.Time // of the watch's start, or its last reset
}

func (w *watched) expect(key string, sent time.Time) {
	if w.changedAt == nil {
		w.changedAt = map[string]time.Time{}
	}
	if sent.After(w.changedAt[key]) {
		w.changedAt[key] = sent
	}
}

func (d *depot) watch() {
	d.mu.Lock()
	d.watched.namedAt = map[string]time.Time{}
	d.mu.Unlock()
	// This client reconnects and resumes, as an application's would.
	patient := client.New(apiAddr, client.WithHTTPClient(d.http))
	for event, err := range patient.Watch(d.observer.ctx, client.WatchOptions{Prefix: workload.Prefix(d.index)}) {
		if err != nil {
			d.refused(time.Now(), fmt.Errorf("watch: %w", err))
			return
		}
		d.mu.Lock()
		now := time.Now()
		if event.Type == api.EventReady || event.Type == api.EventReset {
			d.watched.resetAt = now
		}
		for _, key := range event.Keys {
			if doc, ok := d.work.ParseKey(key); ok && d.isTraced(doc) {
				d.watched.namedAt[key] = now
			}
		}
		d.mu.Unlock()
	}
}

// auditWatch waits for the watch to have told of every increment.
func (d *depot) auditWatch() error {
	err := d.await(func() error {
		d.mu.Lock()
		defer d.mu.Unlock()
		for key, sent := range d.watched.changedAt {
			if d.watched.namedAt[key].Before(sent) && d.watched.resetAt.Before(sent) {
				return errors.New("the watch never told of a change to " + key)
			}
		}
		return nil
	})
	if err != nil && d.ctx.Err() == nil {
		d.broke(NoSilentGap, "%v", err)
		return nil
	}
	return err
}
