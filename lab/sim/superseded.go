package sim

import (
	"context"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/model"
)

// The depots keep their superseded values as real ones do. A history reads their files for itself, and holds them to this:
//
//   - A value leaves its document only once another disk has it.
//   - From then on some disk always has it, until a fault takes the last. It is then forfeited.
//   - A healed swarm has every value on four disks again, or on all if all once had it, lists it at any depot, and lists none that was discarded.

const (
	markForfeited = "aside: a fault took the last copy of a value"
	markKeptAside = "aside: values that no document had were kept"
	markDiscarded = "aside: a value was discarded"
	markRewritten = "aside: a value's tombstone was on a disk"
	markDisplaced = "aside: a write listed a value that it displaced"
)

// isAListing reports whether a span changes the catalog of a list.
func isAListing(span crdt.Span) bool { return strings.Contains(span.Rows, crdt.SystemPrefix+"aside/") }

// keptAside is what a history knows of the values that have been listed.
type keptAside struct {
	// keepers is the same for all depots, as it is no operator's to set. Three lets a small swarm do as a large one does.
	keepers *int
	values  []*keptValue
	lapsed  []*keptValue              // see lapsed.go
	depots  map[clock.WriterID]string // that the writers belong to
	disks   []*disk                   // all that there have been
	// contents has the values and the tombstones of each segment that has been seen.
	contents map[segment.ID]map[segment.Serial]bool
}

type keptValue struct {
	segment.Value
	list aside.List
	disk *disk // that listed it
	// sifted says that it left its document before any other disk had it, and withdrawn that it waited for a copy.
	sifted, withdrawn, forfeited bool
	// everywhere says that a healed swarm must have it on every disk.
	everywhere bool
	// discardedBy is the last change of a discard that was acknowledged. mayBeDiscarded is set by any attempt.
	discardedBy    clock.Dot
	mayBeDiscarded bool
	// spool starts the names of the files that have a lapsed value until it is listed, and shards those if its epoch was folded in shards.
	spool, shards string
	incarnation   clock.Dot // that a lapsed value lay in
}

func valueOf(v store.Superseded) segment.Value {
	return segment.Value{Key: v.Key, Field: v.Path.Pointer(), Value: v.Value, Change: v.Change}
}

func (s *swarm) asideOptions() aside.Options {
	if s.aside.keepers == nil {
		s.aside.keepers = new(pick(s, 0, 3, 3))
	}
	return aside.Options{Keepers: *s.aside.keepers, Patience: pick(s, time.Second, 5*time.Second), Linger: pick(s, 3*time.Second, time.Hour)}
}

// noteListed is told of the values that the depot has listed.
func (d *depot) noteListed(values []store.Superseded) error {
	s := d.s
	for _, v := range values {
		s.tracef("%s lists %s=%s of %s as superseded", d.Name, v.Path.Pointer(), v.Value, v.Key)
		for _, machine := range s.depots {
			if machine.Name == d.Name && v.Epoch > 0 {
				machine.disk.dropped = append(machine.disk.dropped, v)
			} else if machine.Name == d.Name { // each must show what was written under its name
				machine.disk.listed.add(v.Key, v.Path.Pointer(), v.Value)
			}
		}
		isShared := slices.ContainsFunc(s.others(d), func(o *depot) bool { return o.Name != d.Name && o.disk.durable.Covers(v.Change) })
		s.aside.values = append(s.aside.values, &keptValue{Value: valueOf(v), list: aside.List{Reason: api.ReasonSuperseded, Owner: d.Name}, disk: d.disk, sifted: !v.Waits && !isShared, everywhere: v.Everywhere})
	}
	s.after(s.between(0, 3*time.Second), func() { s.meddle(aside.List{Reason: api.ReasonSuperseded, Owner: d.Name}) })
	return nil
}

// meddle has some depot discard one of a list's values, or its own lists grow older.
func (s *swarm) meddle(list aside.List) {
	d := pick(s, s.depots...)
	if s.settling && s.now() > s.healedAt+5*time.Second || !d.awake() || d.jobs.abandon != nil {
		return
	}
	lists := d.replica.Aside()
	page, err := lists.Read(list, aside.Query{})
	if err != nil || len(page.Values) == 0 || s.oneIn(3) {
		lists.Age(pick[int64](s, 1, 24))
		return
	}
	chosen := pick(s, page.Values...)
	s.tracef("%s discards %s=%s of %s", d.Name, chosen.Field, chosen.Value.Value, chosen.Key)
	err = lists.Settle([]aside.Listed{chosen})
	st := d.replica.Store()
	for _, v := range s.aside.values {
		if v.Serial() == chosen.Serial() && v.list == chosen.List {
			if v.mayBeDiscarded = true; err == nil {
				v.discardedBy = clock.Dot{Writer: st.Writer(), Seq: st.Seq(st.Writer())}
				s.marks[markDiscarded]++
			}
		}
	}
	d.observe()
	d.stepped()
}

// holds reports whether a disk has a sound file with a value, or with its tombstone.
func (s *swarm) holds(k *disk, v *keptValue) bool {
	serial := v.Serial()
	return k.hasSpoolOf(v) || slices.ContainsFunc(slices.Concat(k.filesIn(segment.Dir), k.filesIn(segment.ShelfDir)), func(name string) bool {
		id, named := segment.ParseID(strings.TrimSuffix(path.Base(name), ".mirror"))
		if known := s.aside.contents[id]; !named || known != nil && !known[serial] {
			return false
		}
		blob, err := vfs.ReadAll(k.FS, name)
		if err != nil || segment.IDOf(blob) != id {
			return false
		}
		return s.contentsOf(blob)[serial]
	})
}

func (s *swarm) contentsOf(blob []byte) map[segment.Serial]bool {
	id := segment.IDOf(blob)
	if s.aside.contents[id] != nil {
		return s.aside.contents[id]
	}
	var values []segment.Value
	parsed, err := segment.Parse(blob)
	if err == nil {
		values, err = parsed.All()
	}
	if err != nil {
		s.failf("segment %s has the right hash, and cannot be read: %v", id, err)
	}
	serials := map[segment.Serial]bool{}
	for i := range values {
		serials[values[i].Serial()] = true
	}
	for _, t := range parsed.Tombstones {
		serials[t.Serial] = true
		s.marks[markRewritten]++
	}
	s.aside.contents[id] = serials
	return serials
}

func (s *swarm) liveCopies(v *keptValue) (count int) {
	for _, d := range s.depots {
		if s.holds(d.disk, v) {
			count++
		}
	}
	return count
}

// checkWithdrawal is told of values just before they leave their documents.
func (d *depot) checkWithdrawal(values []store.Superseded) {
	for _, withdrawn := range values {
		serial := new(valueOf(withdrawn)).Serial()
		for _, v := range d.s.aside.values {
			if v.disk == d.disk && !v.withdrawn && v.Serial() == serial {
				d.letGo(v)
				d.s.marks[markWithdrawn]++
			}
		}
	}
}

// letGo requires a second disk, though that may have gone since it answered.
func (d *depot) letGo(v *keptValue) {
	s := d.s
	v.withdrawn, v.forfeited = true, s.harm.hasTakenAny() && s.liveCopies(v) == 0
	isCopy := func(k *disk) bool { return k != d.disk && (s.holds(k, v) || k.asideWounded) }
	if len(d.replica.Members()) > 1 && !slices.ContainsFunc(s.aside.disks, isCopy) {
		s.failf("promise 1: %s lets go of %s=%s of %s, which no other disk has", d.Name, v.Field, v.Value.Value, v.Key)
	}
}

// madeUp is the reason of lists whose values come from no document. Few values are
// superseded before a history's faults end, so these make the lists busy meanwhile.
const madeUp = "made-up"

// putAside has some depot add to any depot's list, and let go of the values once they are kept. It then comes round again.
func (s *swarm) putAside() {
	if s.settling {
		return
	}
	s.after(s.between(0, 2*time.Second), s.putAside)
	d, list := pick(s, s.depots...), aside.List{Reason: madeUp, Owner: pick(s, "a", "b")}
	if !d.awake() || d.jobs.abandon != nil {
		return
	}
	var values []segment.Value
	var kept []*keptValue
	for range pick(s, 1, 3) {
		text := strconv.Quote(fmt.Sprint(s.rng.Perm(pick(s, 2, 2, 2, 3000))))
		change := clock.Dot{Writer: d.writer, Seq: clock.Seq(s.rng.Uint32())}
		values = append(values, segment.Value{Key: fmt.Sprint("k/", s.rng.Uint32()), Field: "/f", Value: text, Change: change, Keep: 1e5 * time.Hour})
		kept = append(kept, &keptValue{Value: values[len(values)-1], list: list, disk: d.disk})
	}
	run, lists := d.run, d.replica.Aside()
	add := lists.Add
	if s.oneIn(2) {
		add = lists.AddEverywhere
		for _, v := range kept {
			v.everywhere = true
		}
	}
	err := add(list, values)
	s.tracef("%s adds %s and %d more to %v: %v", d.Name, kept[0].Key, len(kept)-1, list, err)
	s.aside.values = append(s.aside.values, kept...)
	d.observe()
	d.stepped()
	var poll func()
	poll = func() {
		switch {
		case err != nil || d.run != run || run.lostAside:
		case d.Paused() || d.jobs.abandon != nil:
			s.after(time.Second, poll)
		case lists.Lost(list):
			run.lostAside = true
		case !lists.Kept(list):
			s.after(s.between(0, time.Second), poll)
		default:
			s.tracef("%s lets go of %s", d.Name, kept[0].Key)
			for _, v := range kept {
				d.letGo(v)
			}
			s.marks[markKeptAside]++
			s.meddle(list)
		}
	}
	poll()
}

func (h *harm) hasTakenAny() bool { return h.rotting != nil || h.diskGone }

// checkSomeDiskHasEach is called before a fault takes files away, and at the end.
func (s *swarm) checkSomeDiskHasEach() {
	s.releaseReplaced()
	for _, v := range slices.Concat(s.aside.values, s.aside.lapsed) {
		if v.withdrawn && !v.forfeited && s.liveCopies(v) == 0 {
			s.failf("promise 1: no disk has %s=%s of %s, which %s withdrew, and no fault took the last copy", v.Field, v.Value.Value, v.Key, v.list.Owner)
		}
	}
}

// noteForfeits is called after such a fault.
func (s *swarm) noteForfeits() {
	for _, v := range slices.Concat(s.aside.values, s.aside.lapsed) {
		if v.withdrawn && !v.forfeited && s.liveCopies(v) == 0 {
			v.forfeited = true
			s.marks[markForfeited]++
		}
	}
}

// backUp writes a backup's view. Once it has been restored, addLists puts there the segments that the depot can get.
func (d *depot) backUp(w io.Writer) (addLists func(*disk), err error) {
	var named []aside.Named
	b, err := d.replica.Front().BeginBackup(context.Background(), w, func(v *view.View) (err error) {
		named, _, err = d.replica.Aside().NamedIn(context.Background(), v)
		return err
	})
	if err != nil {
		return nil, err
	}
	return func(k *disk) {
		folder, _ := segment.Open(k.FS, d.Name) // it is empty
		for _, n := range named {
			d.replica.Aside().Fetch(n, func(blob []byte, err error) {
				if err == nil && len(k.writers) == 0 { // or else the backup was cut short
					_, _ = folder.Put(blob, false) // it has no faults before it is used
				}
			})
		}
	}, b.End()
}

// checkSupersededAreKept requires of a converged swarm that every beaten value is still in its document, or is listed.
func (s *swarm) checkSupersededAreKept() supersededList {
	s.awaitDroppedAreListed()
	count := len(s.aside.values)
	listed, serials := supersededList{}, map[aside.List]map[segment.Serial]bool{}
	for _, v := range s.aside.values {
		if serials[v.list] != nil {
			continue
		}
		serials[v.list] = map[segment.Serial]bool{}
		for _, l := range s.awaitList(pick(s, s.depots...), v.list) {
			listed.add(l.Key, l.Field, l.Value.Value)
			serials[v.list][l.Serial()] = true
		}
	}
	for began := s.now(); ; s.world.Run(time.Second) {
		i := slices.IndexFunc(s.aside.values, func(v *keptValue) bool {
			wanted := min(4, len(s.depots))
			if v.everywhere && v.withdrawn && !v.forfeited {
				wanted = len(s.depots)
			}
			return serials[v.list][v.Serial()] && s.liveCopies(v) < wanted
		})
		if i < 0 {
			break
		} else if v := s.aside.values[i]; s.now()-began > 2*settleWithin {
			s.failf("%s in %v is on %d disks, and its holders are %v%s", v.Key, v.list, s.liveCopies(v), s.depots[0].replica.Aside().Holders(v.list), s.describe())
		}
	}
	s.await("promise 5: the swarm did not stay converged", s.converged)
	if len(s.aside.values) > count { // and those may have left their documents too
		return s.checkSupersededAreKept()
	}
	s.checkSomeDiskHasEach()
	for _, v := range s.aside.values {
		if v.list.Reason == madeUp && v.withdrawn && !v.forfeited && !v.mayBeDiscarded && !serials[v.list][v.Serial()] && s.named(v.list.Owner) != nil {
			s.failf("promise 1: %s was kept, and is not in %v", v.Key, v.list)
		}
		// A value that has never left its disk may go with that, like any unshared write.
		unshared := v.sifted && (v.disk.rotten || !slices.ContainsFunc(s.depots, func(d *depot) bool { return d.disk == v.disk }))
		if v.forfeited || unshared || v.mayBeDiscarded {
			listed.add(v.Key, v.Field, v.Value.Value)
		}
		if serials[v.list][v.Serial()] && v.discardedBy.Seq > 0 && s.depots[0].clock.Covers(v.discardedBy) && s.harm.rotting == nil {
			s.failf("%s=%s of %s was discarded by %s, and is listed again", v.Field, v.Value.Value, v.Key, v.discardedBy)
		}
	}
	v := listed.showIn(s.depots[0].outlook().view("the swarm", s.model.keys...))
	maps.DeleteFunc(v.Keys, func(key string, _ model.Answer) bool { return !traceable(key) || s.clients.untraceable[key] })
	if err := s.rules.CheckKept(v, func(model.Write) bool { return false }); err != nil {
		s.failRule(err)
	}
	return listed
}

// awaitList asks a depot for all of a list. The operator may give up what is lost, but only if a fault has taken some disk's files.
func (s *swarm) awaitList(d *depot, list aside.List) (values []aside.Listed) {
	q := aside.Query{Limit: pick(s, 3, 1000)}
	for began, cleared := s.now(), false; ; {
		var page aside.Page
		var err error
		answered := false
		d.replica.Aside().Page(list, q, func(p aside.Page, failure error) { page, err, answered = p, failure, true })
		s.world.RunUntil(func() bool { return answered }, 2*settleWithin)
		switch waited := s.now() - began; {
		case answered && (err == nil || api.CodeOf(err) == api.CodeNotFound): // its depot may have gone before any other heard of it
			if values, q.After = append(values, page.Values...), page.Next; page.Next == "" {
				return values
			}
		case waited < settleWithin:
			s.world.Run(time.Second)
		case s.harm.hasTakenAny() && !cleared && d.jobs.abandon == nil:
			s.tracef("the operator gives up what is lost of %v: %v", list, err)
			_, _ = d.replica.Aside().ClearLoss(context.Background(), list.Tag()) // or else the list stays refused
			began, cleared = s.now(), true
		default:
			s.failf("%s cannot list %v: %v%s", d.Name, list, err, s.describe())
		}
	}
}
