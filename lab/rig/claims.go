package rig

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// Claims are not made up. Each depot has a real store in memory, in which it books and releases the
// berths of the contend workload while it is cut off, so they race. The berths are in no epoch, so that store is empty.

// claimsPerScale is how many claims a depot makes at full size. All of them together are about as many as begin an early compaction.
const claimsPerScale = 350

// holdTTL outlasts the oldest swarm that the rig is likely to play, so that no hold expires.
const holdTTL api.TTL = "8760h"

// makeClaims saves a run for each depot, and returns how many claims they hold.
func (r *Rig) makeClaims() (int, error) {
	r.say("making claims")
	each := max(20, int(r.Scale*claimsPerScale))
	runs := make([][]run, Depots)
	err := r.forEachDepot(func(depot int) (err error) {
		own := *r
		own.closers = nil
		runs[depot], err = own.claimAlone(depot, each)
		return errors.Join(err, own.closeAll())
	})
	if err != nil {
		return 0, err
	}
	return each * Depots, claimsFile.save(r, slices.Concat(runs...))
}

func (r *Rig) claimAlone(depot, claims int) (_ []run, err error) {
	n := &node{Rig: r, nowMs: r.timeOf(r.writeAt(r.leftAt()))}
	cfg := n.config(memfs.New(r.Seed), writerOf(Depots+depot))
	if _, err := store.Init(r.ctx, cfg, epoch.Hash{1}, func(func(crdt.Doc, error) bool) {}, importer); err != nil {
		return nil, err
	}
	if n.Store, err = store.Open(r.ctx, cfg); err != nil {
		return nil, err
	}
	r.closers = append(r.closers, n.Close)

	var held [][]string // the keys of each booking, oldest first
	for step, made := int64(0), 0; made < claims; step++ {
		n.nowMs += 200 + int64(depot%7)
		var edits []api.Edit
		if len(held) < r.work.BookingsHeld() {
			var keys []string
			wish := r.work.Wish(depot, step)
			for _, berth := range wish.Berths {
				keys = append(keys, workload.BerthKey(wish.Bay, berth))
				edits = append(edits, api.Edit{Op: api.Put, Key: keys[len(keys)-1], Doc: fmt.Appendf(nil, `{"booking":%d}`, step*Depots+int64(depot)), IfAbsent: true, TTL: holdTTL})
			}
			if slices.ContainsFunc(slices.Concat(held...), func(key string) bool { return slices.Contains(keys, key) }) {
				continue
			}
			held = append(held, keys)
		} else {
			if edits, err = n.releases(held[0]); err != nil {
				return nil, err
			}
			held = held[1:]
		}
		if _, err := n.Write(edits, ""); err != nil {
			return nil, err
		}
		made++
	}
	spans, err := n.scan([]clock.Dot{{Writer: cfg.Writer}})
	if err != nil {
		return nil, err
	}
	runs, err := n.pack(spans)
	if err != nil {
		return nil, err
	}
	return countRuns(runs, spans), nil
}

func (n *node) releases(keys []string) (edits []api.Edit, err error) {
	v, err := n.View()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	for _, key := range keys {
		doc, err := v.Get(key)
		if err != nil {
			return nil, err
		}
		edits = append(edits, api.Edit{Op: api.Delete, Key: key, IfMatch: api.Matching(doc.Version)})
	}
	return edits, nil
}
