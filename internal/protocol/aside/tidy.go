package aside

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// A list's owner keeps it small, or else its leader does once the owner has been removed. It counts the list's age,
// folds marks into tombstones, merges small segments, and writes again those that have settled or expired values.
// The last three are one operation: a rewrite, whose draft takes the place of its inputs once it is on all the disks.

type tidying struct {
	hoursDue int64
	// purgeDue is by [entry.everywhere]. The two sorts are never merged, or a whole backlog would go to every depot.
	purgeDue map[bool]bool
	foldedAt time.Time
	// weighed is the segments that [Aside.tendSurplus] last read.
	weighed   []*segment.Segment
	weighedAt time.Time
	// rewrite is the one whose draft is being copied. A restart forgets it, and the draft is then dropped.
	rewrite *rewrite
}

type rewrite struct {
	inputs []entry
	marks  []string
	output entry // it has no id if nothing was left
	// everywhere is that of the inputs and the output.
	everywhere bool
}

func (a *Aside) tidy(d *duty, current bool) {
	ch := change{}
	for _, e := range d.segments {
		if e.stage == merged && (d.rewrite == nil || d.rewrite.output.id != e.id) {
			ch.drop(e.id)
		}
	}
	l, src := d.List, a.sourceOf(d.record)
	var marks []string
	done := func(error) {}
	switch hours := d.hoursDue; {
	case len(ch) > 0:
	case hours > 0:
		d.grow(hours, ch)
		purge := d.age/purgeHours != (d.age+hours)/purgeHours || src.isSmall()
		done = func(err error) {
			if err == nil {
				d.hoursDue -= hours
			}
			if err == nil && purge {
				d.purgeDue[false], d.purgeDue[true] = true, true
			}
		}
	case d.rewrite != nil:
		marks = a.endRewrite(d, ch)
	case a.tendSurplus(d, src, current):
	case current && !src.short:
		// A tombstone must be wherever its value is.
		spread := slices.ContainsFunc(d.segments, func(e entry) bool { return e.everywhere && e.values > 0 })
		if !a.beginRewrite(d, src, spread, true) && spread {
			a.beginRewrite(d, src, false, false)
		}
	}
	if len(ch)+len(marks) == 0 {
		return
	}
	a.run("tidy a list of values kept aside", func(context.Context) error {
		if err := a.catalog.change(l, ch); err != nil {
			return err
		}
		return a.node.Store.DeleteSystem(marks) // these are the same writer's later changes, so no node has them first
	}, done)
}

func (d *duty) grow(hours int64, ch change) {
	age := d.age + hours
	ch.set(ageField, strconv.FormatInt(age, 10))
	for _, e := range d.segments {
		if e.born == unborn {
			e.born = d.age
			ch.name(e)
		}
		if age-e.born > e.hours {
			ch.drop(e.id)
		}
	}
}

// endRewrite returns the marks that are done with.
func (a *Aside) endRewrite(d *duty, ch change) (marks []string) {
	w := d.rewrite
	e, named := d.find(w.output.id)
	switch {
	case w.output.id == segment.ID{}:
	case !named || !a.has(e.id):
		d.rewrite = nil
		return nil
	case !a.isKept(d, e.id) || !a.hasSpread(e):
		return nil
	default:
		e.stage = owed
		ch.name(e)
	}
	for _, input := range w.inputs {
		ch.drop(input.id)
	}
	d.rewrite = nil
	return w.marks
}

func (src *source) isSmall() bool {
	bytes := 0
	for _, s := range src.segments {
		bytes += s.Bytes
	}
	return bytes < smallListBytes
}

// beginRewrite starts on the segments of one sort, and with mayFold on the marks, if anything is due.
func (a *Aside) beginRewrite(d *duty, src source, everywhere, mayFold bool) (begun bool) {
	now, r := a.host.Now(), d.record
	// Marks that came with an epoch, or before a restart, have not been counted.
	fold := mayFold && (d.purgeDue[everywhere] || a.catalog.countMarks(d.List, false) >= manyMarks || now.Sub(d.foldedAt) >= markPatiences*a.Patience)
	purge, inputs := d.purgeDue[everywhere], a.mergeable(r, everywhere)
	if !fold && !purge && len(inputs) == 0 {
		return false
	}
	if fold {
		a.catalog.countMarks(d.List, true)
		d.foldedAt = now
	}
	w := &rewrite{inputs: inputs, everywhere: everywhere}
	a.run("rewrite a list of values kept aside", func(ctx context.Context) (err error) {
		if fold {
			w.marks, err = a.marksOf(ctx, r.List)
		}
		if err == nil {
			purge, err = a.rewrite(ctx, r, src, w, purge || len(w.marks) > 0 && src.isSmall())
		}
		return err
	}, func(err error) {
		if d.purgeDue[everywhere] = purge && err == nil; err == nil && len(w.inputs)+len(w.marks) > 0 {
			d.rewrite = w
		}
		if everywhere && len(w.marks) > 0 && src.isSmall() {
			d.purgeDue[false] = true
		}
	})
	return true
}

// mergeable returns the smallest segments, if there are enough of about one size. So a value is sent again only a few times.
func (a *Aside) mergeable(r *record, everywhere bool) (inputs []entry) {
	bytes := map[segment.ID]int{}
	for _, e := range r.segments {
		if s := a.folder.Get(e.id); s != nil && e.stage == owed && e.everywhere == everywhere && s.Bytes < largeBytes && s.Size < segment.FullBytes/mergeAtOnce {
			inputs, bytes[e.id] = append(inputs, e), s.Bytes
		}
	}
	slices.SortStableFunc(inputs, func(x, y entry) int { return cmp.Compare(bytes[x.id], bytes[y.id]) })
	for i := 0; i+mergeAtOnce <= len(inputs); i++ {
		if alike := inputs[i : i+mergeAtOnce]; bytes[alike[mergeAtOnce-1].id] <= mergeAtOnce*bytes[alike[0].id]+firstPartBytes {
			return alike
		}
	}
	return nil
}

func (a *Aside) marksOf(ctx context.Context, l List) ([]string, error) {
	v, err := a.node.Store.RawView()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	return scanKeys(ctx, v, markPrefix+l.Tag())
}

// longestKeep is how much longer any of a list's values will be kept.
func (r *record) longestKeep() (longest time.Duration) {
	for _, e := range r.segments {
		if e.values > 0 {
			longest = max(longest, time.Duration(e.hours)*time.Hour-r.elapsed(e))
		}
	}
	return longest
}

// rewrite stores and names the draft. With purge it adds inputs that have dead values, and reports whether it has left any out.
func (a *Aside) rewrite(ctx context.Context, r *record, src source, w *rewrite, purge bool) (more bool, err error) {
	var out segment.Content
	remember := max(DefaultKeepFor, r.longestKeep()) // a tombstone must outlast its value
	settled := map[segment.Serial]bool{}
	for _, mark := range w.marks {
		if serial, ok := serialOfMark(mark); ok {
			out.Tombstones, settled[serial] = append(out.Tombstones, segment.Tombstone{Serial: serial, Keep: remember + time.Hour}), true
		}
	}
	size := 0
	for _, e := range r.segments {
		s, chosen := a.folder.Get(e.id), slices.Contains(w.inputs, e)
		if s == nil && chosen || ctx.Err() != nil {
			return false, cmp.Or(ctx.Err(), errShort)
		} else if !chosen && (!purge || e.stage != owed || e.everywhere != w.everywhere || s == nil) {
			continue
		}
		values, err := s.All()
		if err != nil {
			return false, err
		}
		elapsed, count := r.elapsed(e), len(values)
		values = slices.DeleteFunc(values, func(v segment.Value) bool {
			serial := v.Serial()
			return v.Keep < elapsed || settled[serial] || src.settles(serial)
		})
		if !chosen && (len(values) == count || size >= segment.FullBytes) {
			more = more || len(values) < count
			continue
		} else if !chosen {
			w.inputs = append(w.inputs, e)
		}
		for _, v := range values {
			v.Keep -= elapsed
			out.Values, size = append(out.Values, v), size+v.Size()
		}
		for _, t := range s.Tombstones {
			if t.Keep -= elapsed; t.Keep >= 0 {
				out.Tombstones = append(out.Tombstones, t)
			}
		}
	}
	if len(out.Values)+len(out.Tombstones) == 0 {
		return more, nil
	}
	out.Values = distinct(r.List, out.Values)
	if w.output, err = a.write(r.List, out, merged); err != nil {
		return false, err
	}
	w.output.born, w.output.everywhere = r.age, w.everywhere
	return more, a.catalog.change(r.List, change{}.name(w.output))
}

// distinct leaves one of each value, which stays as long as any of them would have.
func distinct(l List, values []segment.Value) []segment.Value {
	at := make(map[segment.Serial]int, len(values))
	once := values[:0]
	for _, v := range values {
		serial := v.Serial()
		if i, seen := at[serial]; seen && once[i].Key == v.Key {
			once[i].Keep = max(once[i].Keep, v.Keep)
			if l.Reason == api.ReasonSuperseded {
				once[i].Details = sharedDetails(&once[i], &v)
			}
		} else {
			at[serial], once = len(once), append(once, v)
		}
	}
	return once
}
