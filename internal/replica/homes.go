package replica

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// Homes is the node's part in the zones.
func (r *Replica) Homes() *home.Homes { return r.homes }

func (r *Replica) openHomes() (err error) {
	name := r.cfg.Store.Name
	r.homes, err = home.Open(r.host, home.Config{
		Name: name, Disk: r.cfg.Store.FS, Store: r.store, Front: r.front, Log: r.log,
		Copied: r.cfg.Origin == catchup.Copied, Waits: r.cfg.HomeWaits, Wall: r.TimeOfDay,
		Changes:    r.changes.Load,
		ListLapsed: func(values []segment.Value) error { return r.lapsed.List(name, values) },
		LapsedKept: func() bool { return r.lapsed.IsKept(name) },
		Current:    func() bool { return r.state == api.StateCurrent },
		Members:    r.Members,
		InTouch:    func(depot string) bool { return r.mesh.InTouch(depot) },
		Removed:    r.members.Removed,
		WriterOf:   func(depot string) clock.WriterID { return clock.WriterID(r.members.List().Find(depot).Writer) },
		Offer:      func(last clock.Dot) { r.relay.Offer(last) },
		Ask: func(depot string, request []byte, wait time.Duration, done func(ask.Outcome)) {
			if r.members.List().Find(depot).Format == epoch.Format8 { // its release would take this for another kind of request
				r.host.GoUrgently(func(context.Context) {}, func() { done(ask.Outcome{}) })
				return
			}
			r.ask.Call(depot, append([]byte{askHome}, request...), wait, done)
		},
	})
	return err
}

// FetchLeft estimates how long the node will go on fetching an epoch, and so take no changes. It is zero if there is no telling.
func (r *Replica) FetchLeft() time.Duration { return r.rejoin.Progress().Left }
