package home

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// A survey reads every record, and all of each zone whose home this is. No answer depends on it, since a write
// tidies its own keys first. It takes up zones that have moved here, and finds deadlines and foreign writes.

const (
	// The pause after a survey grows with the keys that it read, so that it takes a few hundredths of a core at the most.
	leastSurveyPause, surveyPausePerKey = time.Second, time.Millisecond
	keysPerRecord                       = 4
	// namedKeys is how many an alarm lists.
	namedKeys = 16
)

type survey struct {
	job
	findings
	// These are the counts when it began. The first leaves out this writer's own.
	changes, epoch, foreign uint64
	dueAt                   time.Time
}

type findings struct {
	held, closed []string // zones
	// quarantined is the first few of the keys that have quarantine entries.
	quarantined          []string
	keys, allQuarantined int
	inherited            inheritance
}

// touch says that a zone's record may have changed.
func (h *Homes) touch() { h.wrote.Store(true) }

func (h *Homes) tendSurvey() {
	s := &h.survey
	_, behind := h.Store.Behind()
	if errors.Is(behind, store.ErrJoining) && h.permit.giveUp() {
		h.wasBack = true
	}
	hasPermit := h.permit.number(h.Store) != 0 // which gives it up after a loss, before an operator can clear that
	if !h.ready(&s.job) || behind != nil && !h.permit.stale.Load() {
		return
	}
	id, _ := h.Store.Epoch()
	changes, routine := s.changes, false
	if hasPermit && !h.host.Now().Before(s.dueAt) {
		changes = h.Changes() - uint64(h.Store.Seq(h.Store.Writer()))
		routine = changes != s.changes || s.allQuarantined > 0 || h.stats.foreign.Load() != s.foreign
	}
	if s.givesWay = !h.wrote.Swap(false); s.givesWay && !routine && id.Number == s.epoch && !h.permit.stale.Load() {
		return
	}
	s.changes, s.epoch, s.foreign = changes, id.Number, h.stats.foreign.Load()
	var found findings
	h.start(&s.job, "survey the zones", func(ctx context.Context) error {
		return cmp.Or(h.permit.tidy(), h.permit.readAgain(), h.surveyAll(ctx, &found))
	}, func(err error) {
		if err != nil {
			h.wrote.Store(true)
		}
		if in := found.inherited; len(in.changes) > 0 {
			h.Keep(in.changes, in.depots)
		}
		s.findings = found
		s.dueAt = h.host.Now().Add(max(leastSurveyPause, time.Duration(found.keys)*surveyPausePerKey))
		if len(found.held) > 0 {
			h.lapsing.Store(true)
		}
		h.wasBack = h.wasBack && (err != nil || len(found.closed) > 0 || h.permit.held.Load() == nil)
	})
}

func (h *Homes) surveyAll(ctx context.Context, found *findings) error {
	var records []zone.Record
	failure := h.read(func(v *view.View) (err error) {
		records, err = collect(v.Zones(ctx))
		return err
	})
	found.keys = keysPerRecord * len(records)
	for i := range records {
		switch z := &records[i]; {
		case z.Home != h.Name || h.Cedes(z.Name) || h.Front.Retired():
		case z.Permit != h.permit.number(h.Store):
			found.closed = append(found.closed, z.Name)
		case z.Moving:
			failure = cmp.Or(failure, h.takeUp(ctx, z, &found.inherited))
		default:
			found.held = append(found.held, z.Name)
			failure = cmp.Or(failure, h.surveyZone(ctx, z, found))
		}
	}
	return failure
}

func (h *Homes) surveyZone(ctx context.Context, z *zone.Record, found *findings) error {
	if err := h.checkHeld(z); err != nil {
		return err
	}
	var keys []string
	outdated, err := h.surveyMarks(ctx, z, found)
	if err != nil {
		return err
	}
	err = h.read(func(v *view.View) (err error) {
		prefix := api.ZonePrefix(z.Name)
		if keys, err = collect(v.StoredKeys(ctx, prefix, prefix+"\xff")); err != nil {
			return err
		}
		for stored, err := range v.KeysWhere(ctx, zone.FirstGrant(z.Name), z.Grants()+"\xff", mayBeLate) {
			if err != nil {
				return err
			}
			key, _ := zone.ClientKey(stored)
			if keys = append(keys, key); stored < z.Grants() {
				outdated = append(outdated, stored)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.Sort(keys)
	slices.Sort(outdated)
	keys, outdated = slices.Compact(keys), slices.Compact(outdated)
	found.keys += len(keys)
	for some := range slices.Chunk(outdated, maxExpiring) {
		err = cmp.Or(err, h.clearOutdated(ctx, z, some))
	}
	for some := range slices.Chunk(keys, maxExpiring) {
		err = cmp.Or(err, h.sweep(ctx, z, some), h.noteQuarantine(ctx, some, found))
	}
	return cmp.Or(err, h.clearNotes(ctx, z, outdated))
}

// tidy expires those of some keys that are due, and clears foreign writes out of them.
func (h *Homes) tidy(ctx context.Context, z *zone.Record, keys []string) error {
	due, err := h.clearForeign(ctx, z, keys)
	if err == nil {
		_, err = h.expire(ctx, z, due, false)
	}
	return err
}

// sweep is [Homes.tidy] for the home's own jobs. It puts off a document that a long write is busy with, so that the others expire in time.
func (h *Homes) sweep(ctx context.Context, z *zone.Record, keys []string) error {
	var busy []string
	due, err := h.clearForeign(ctx, z, keys)
	if err == nil {
		busy, err = h.expire(ctx, z, due, true)
	}
	h.deadlines.putOff(keys, busy, h.Wall().Add(retryAfter).UnixMilli())
	return err
}

// clearForeign returns the grants that are due, and notes the deadlines of the others.
func (h *Homes) clearForeign(ctx context.Context, z *zone.Record, keys []string) (due []dueGrant, _ error) {
	var scripts []store.Script
	var outdated []string
	err := h.read(func(v *view.View) (err error) {
		var differing []string
		for _, key := range keys {
			stored, err := v.Stored(z.GrantKey(key))
			itsCopy, copyErr := v.Stored(key)
			if err := cmp.Or(err, copyErr, ctx.Err()); err != nil {
				return err
			}
			g := zone.ReadGrant(stored.Doc)
			if !isCopy(itsCopy.Doc, itsCopy.Expires != nil || len(itsCopy.Conflicts) > 0, g) {
				scripts = append(append(scripts, h.listingRemovals(z, key)), h.felling(z, key)...)
				scripts, differing = append(scripts, h.restoring(z, key)), append(differing, key)
			}
			if g.Due(v.Now) {
				due = append(due, dueGrant{key, stored.Version})
			} else {
				h.deadlines.note(key, g.Until)
			}
		}
		outdated, err = inEarlierTerms(ctx, v, z, differing)
		return err
	})
	if err == nil { // a late grant knows more than its copy
		err = h.clearOutdated(ctx, z, outdated)
	}
	if err == nil {
		err = h.performAll(ctx, scripts)
	}
	if api.CodeOf(err) == api.CodeConflict && !errors.Is(err, errOtherTerm) { // a batch could not be felled, which is no reason to refuse a client
		err = nil
	}
	return due, err
}

// noteQuarantine counts the keys that wait for an operator. It discards the entries that need none.
func (h *Homes) noteQuarantine(ctx context.Context, keys []string, found *findings) error {
	return h.read(func(v *view.View) error {
		for _, key := range keys {
			doc, err := v.Stored(key)
			if err != nil {
				return err
			} else if len(doc.Quarantined) == 0 {
				continue
			}
			own, err := v.DisplacedCopies(key)
			for i := 0; i < len(own) && err == nil; i++ {
				_, err = h.Store.Discard(ctx, own[i], "")
			}
			if err != nil {
				return err
			}
			if len(own) < len(doc.Quarantined)+doc.MoreQuarantined {
				if found.allQuarantined++; len(found.quarantined) < namedKeys {
					found.quarantined = append(found.quarantined, key)
				}
			}
		}
		return nil
	})
}

// Alarms belongs to the loop.
func (h *Homes) Alarms() (alarms []api.Alarm) {
	s := &h.survey
	if len(s.closed) > 0 {
		why := "its disk has been replaced, copied, restored or damaged, and may lack some grants"
		if h.permit.unread.Load() {
			why = "its disk refuses to read the file " + permitFile + ". They open by themselves if that passes"
		} else if h.wasBack {
			why = "a neighbour has shown that its disk is an old one. Whatever it has granted since it started may have been granted twice: see those keys' conflicts and quarantine"
		}
		alarms = append(alarms, api.Alarmf(api.AlarmHomeClosed, "this depot has closed its zones %.300q, since %s. "+
			"Make sure that no other copy of it is running, and for each zone run here: tideline home open NAME", s.closed, why))
	}
	if h.waiting.Load() && len(s.held) > 0 {
		alarms = append(alarms, api.Alarmf(api.AlarmHomeClosed, "this depot's zones %.300q are closed until it has caught up with the swarm, %s", s.held, h.whyWaiting()))
	}
	if s.allQuarantined > 0 {
		alarms = append(alarms, api.Alarmf(api.AlarmForeignWrite, "zones whose home is here have quarantined writes that did not come from their home, as a late grant of an earlier home's "+
			"or a write of an older release, under %d keys: %.300q. Their clients were told that they had succeeded. Discard or retry each", s.allQuarantined, s.quarantined))
	}
	return alarms
}
