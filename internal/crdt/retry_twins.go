package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Two depots that retry one entry of an absent document each create it. Those creations are the same write, so a
// delete that takes one retry's copies also ends the document that was created for the other. Its End lists the
// retries that it took, and the End of the twin is worked out from that when the document is read.
//
// A replay reads no documents, and yet must go by those Ends as by any other:
//
//   - A batch that edits such a document falls to a delete that had not seen it, and that took any retry of the key.
//     Its record excepts the retries that its writer knew to be harmless. From format 10 on it also says what its
//     document was copied from, and so excepts those that it had not heard of, unless they are twins.
//   - A claim on the key has no rival in a twin of what it saw deleted, or deletes. Its record
//     names those retries, and each retry's own record says what it has copied.

// anyTwin stands, in a [ledger], for all of a key's incarnations that retries created.
func anyTwin(key string) life { return lifeOf(key, clock.Dot{}) }

func (s *State) isCreatedByARetry(id clock.Dot) bool {
	return slices.ContainsFunc(s.copies.settles, func(by *retried) bool { return by.dot == id })
}

// retriesInto lists the retries that stand, and have copied something into an incarnation.
func (s *State) retriesInto(l *incarnation) (retries []clock.Dot) {
	for _, by := range s.copies.settles {
		if by.stands && by.into == l.id && slices.ContainsFunc(by.notes, func(n note) bool { return n.form != formAbsent }) {
			retries = append(retries, by.dot)
		}
	}
	return retries
}

// takersOf returns the Ends in force that took a retry's copies.
func (s *State) takersOf(by *retried) (ends []*Entry) {
	if l := s.incarnation(by.into); l != nil {
		for end := range s.ends(l) {
			if slices.Contains(endingOf(end).took, by.dot) {
				ends = append(ends, end)
			}
		}
	}
	return ends
}

// takenByForgottenDeletes lists a snapshot's retries that were taken by Ends which it no longer has.
func (s *State) takenByForgottenDeletes() (retries []clock.Dot) {
	for _, by := range s.copies.settles {
		if by.is(takenByADelete) && len(s.takersOf(by)) == 0 {
			retries = append(retries, by.dot)
		}
	}
	return retries
}

// endWith adds Ends for the document that a retry created, if a delete has taken a twin of it from another.
func (s *State) endWith(ends []Entry, by, twin *retried) []Entry {
	l := s.incarnation(by.dot)
	if l == nil || by.into != by.dot || twin.into == by.into || l.fate == deleted && !l.provisional {
		return ends
	}
	causes := s.takersOf(twin)
	if twin.is(takenByADelete) {
		causes = []*Entry{{}}
	}
	for _, cause := range causes {
		end := Entry{Incarnation: l.id, Kind: End, Writer: cause.Writer, Tag: cause.Tag, Seq: cause.Seq, Time: cause.Time, Guarded: cause.Guarded}
		detail := endingOf(cause)
		end.Value = ending{claimed: detail.claimed, witness: detail.witness}.encode()
		// The delete may have left a clearing in that slot. A fold drops one that is void.
		if i, found := s.slot(&end); !found || s.status[i].void && s.entries[i].Seq <= end.Seq && s.follows(twinsEndPastClearings) {
			ends = append(ends, end)
		}
	}
	return ends
}

// noteHarmlessRetries brings [part.harmless] up to date. It has all that the writer holds, except the
// twins that lie in another incarnation and have yet to be deleted.
func (ed *editor) noteHarmlessRetries() {
	d, s := ed.draft, ed.found
	if d.editsATwin = slices.ContainsFunc(d.edited, s.isCreatedByARetry); !d.editsATwin {
		return
	}
	d.harmless = witness{}
	ed.noteOrigins()
	for _, by := range s.copies.settles {
		if len(by.notes) == 0 {
			continue
		}
		d.harmless.saw = raise(d.harmless.saw, by.dot)
		hasTwins := func(n note) bool {
			return s.copies.hasTwins(s.copies.byPlace[copyPlace{by.dot, n.path, n.form == formCount}], s.outlook.Cuts())
		}
		hasHadItsEffect := by.is(takenByADelete) || len(s.takersOf(by)) > 0 && s.status[by.at].verdict != Waits
		if !slices.Contains(d.edited, by.into) && !hasHadItsEffect && slices.ContainsFunc(by.notes, hasTwins) {
			d.harmless.missed = append(d.harmless.missed, by.dot)
		}
	}
	// An End outlasts the notes of a retry that it took, if that fell. With no notes it is nobody's twin.
	for i := range s.incarnations {
		for end := range s.ends(&s.incarnations[i]) {
			for _, retry := range endingOf(end).took {
				if s.outlook.Committed(retry) {
					d.harmless.saw = raise(d.harmless.saw, retry)
				}
			}
		}
	}
	d.harmless.tidy()
}

// noteOrigins has a batch's part say what the retries that created its document had copied.
func (ed *editor) noteOrigins() {
	if ed.isBeforeFormat10() {
		return
	}
	var notes []note
	for _, by := range ed.found.copies.settles {
		if ed.found.isRoot(by.dot) {
			notes = append(notes, by.notes...)
		}
	}
	ed.draft.flags, ed.draft.copied = ed.draft.flags|hasCopied, provenanceOf(notes)
}

// races is [stake.isRacedBy], but knows what retries have copied. A delete that took no twin of a batch's document does not tear it.
func (r *Replay) races(l life, s stake, end ender) bool {
	if s.harmless == nil || !s.isRacedBy(end, r.format) {
		return s.isRacedBy(end, r.format)
	}
	parts := r.record(r.txn(s.batch), new(recordDecoder)).parts
	if i := slices.IndexFunc(parts, func(p part) bool { return p.is(hasCopied) && anyTwin(p.key) == l }); i >= 0 {
		end.took = slices.DeleteFunc(slices.Clone(end.took), func(retry clock.Dot) bool { return !parts[i].copied.meets(r.originsOf(l, retry), r.cuts) })
	}
	return s.isRacedBy(end, r.format)
}

// originsOf is all that a retry copied, if it has had its turn or stands in the snapshot.
func (r *Replay) originsOf(twins life, retry clock.Dot) provenance {
	if t := r.find(retry); t != nil {
		return r.record(t, new(recordDecoder)).parts[0].copied
	}
	text, _ := r.items.Get(retriedList + string(twins) + dotKey(retry))
	kept := wire.NewReader(text)
	return provenance{clock.ReadDots(kept), readCounts(kept)}
}

// endsNoTwin reports whether a delete that took a retry has no such effect. It has none while the retry
// is yet to arrive or waits, nor once an epoch has found that it fell. A snapshot keeps all those that stand.
func (r *Replay) endsNoTwin(twins life, retry clock.Dot) bool {
	if t := r.find(retry); t != nil {
		return !t.HasTurn
	}
	return !r.has(retriedList + string(twins) + dotKey(retry))
}

// rejudgeTwins queues what a delete bears on, if it has come before a retry that it took.
func (r *Replay) rejudgeTwins(retry *record) {
	if len(retry.parts) == 0 || !retry.parts[0].is(hasCopied) {
		return
	}
	l := anyTwin(retry.parts[0].key)
	for _, end := range r.enders(l) {
		if slices.Contains(end.took, retry.id) {
			r.rejudgeRaced(l, end)
		}
	}
}

// noteEndedRetries fills in [part.ending] and [part.ended]. A replay must have those retries, and the deletes that took them.
func (ed *editor) noteEndedRetries() {
	d, c := ed.draft, ed.change
	name := func(list *[]clock.Dot, by *retried) {
		if !slices.Contains(*list, by.dot) {
			*list, d.flags = append(*list, by.dot), d.flags|endsRetries
			c.dependOn(ed.State, &ed.entries[by.at], anyVerdict)
		}
	}
	for _, by := range ed.copies.settles {
		if !by.stands || len(by.notes) == 0 || by.is(takenByADelete) { // the snapshot says so
			continue
		}
		if ed.Exists() && ed.isRoot(by.into) {
			name(&d.ending, by)
		}
		for _, end := range ed.takersOf(by) {
			if !endingOf(end).claimed { // or else it has displaced the twin itself
				name(&d.ended, by)
				c.dependOn(ed.State, end, mustStand)
			}
		}
	}
}

// goesWithATwin reports whether a claim on the whole key may pass a holder that it had not seen, because a delete ends
// that one's document as a twin. The claim's own delete does so only to the creation: claims on the document are its rivals.
func (r *Replay) goesWithATwin(p *part, h holder) bool {
	if !p.is(endsRetries) && len(p.base.retries.taken) == 0 || !p.claimsKey() || slices.Contains(p.incarnations, h.incarnation) {
		return false
	}
	copied := r.copiedBy(h.incarnation, p)
	isTwin := func(retry clock.Dot) bool {
		return retry != h.incarnation && copied.meets(r.copiedBy(retry, p), r.cuts)
	}
	return !copied.isEmpty() &&
		(slices.ContainsFunc(p.ended, isTwin) || slices.ContainsFunc(p.base.retries.taken, isTwin) || h.shared && slices.ContainsFunc(p.ending, isTwin))
}

// copiedBy is empty unless a change is a retry on a part's key.
func (r *Replay) copiedBy(change clock.Dot, p *part) provenance {
	t := r.find(change)
	if t == nil {
		return p.base.retries.copied[change]
	}
	if rec := r.record(t, new(recordDecoder)); len(rec.parts) == 1 {
		return rec.parts[0].copied
	}
	return provenance{}
}

// finalRetries is what a [baseline] knows of a key's retries.
type finalRetries struct {
	copied map[clock.Dot]provenance
	taken  []clock.Dot // by deletes
}

func (s *State) finalRetries() (all finalRetries) {
	for _, by := range s.copies.settles {
		carried := slices.DeleteFunc(slices.Clone(by.notes), func(n note) bool {
			return !s.copies.byPlace[copyPlace{by.dot, n.path, n.form == formCount}].carries()
		})
		if len(carried) == 0 {
			continue
		}
		if all.copied == nil {
			all.copied = map[clock.Dot]provenance{}
		}
		if all.copied[by.dot] = provenanceOf(carried); by.is(takenByADelete) {
			all.taken = append(all.taken, by.dot)
		}
	}
	return all
}
