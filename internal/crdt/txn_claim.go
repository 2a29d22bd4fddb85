package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// This file works out what a conditional edit takes for granted, and writes it in the
// transaction's record. [Replay] later checks just that, at the transaction's turn. The two
// must agree: a record that leaves out a claim which its writer saw would fall at once.

// claim notes that the edit claims some paths, and which claims it follows there.
// With no paths it notes only what a plain creation would displace.
func (ed *editor) claim(paths ...Path) {
	d, c := ed.draft, ed.change
	if ed.Exists() || ed.expired {
		for _, l := range ed.roots {
			c.dependOn(ed.State, l.created, mustStand)
			if l.first != nil {
				c.dependOn(ed.State, l.first, anyVerdict)
			}
			ed.followLostEnds(l)
			if !c.rec.owns(l.id) && !slices.Contains(d.incarnations, l.id) {
				d.incarnations = append(d.incarnations, l.id)
			}
		}
	}
	if slices.Contains(paths, "") {
		ed.noteEndedRetries()
	}
	ed.noteDead(func(*incarnation) bool { return true })
	if d.paths, ed.claimed = append(d.paths, paths...), paths; slices.Contains(d.paths, "") {
		ed.repeatEnds()
	}
	ed.restOn(paths)
	if len(paths) == 0 {
		ed.follow([]Path{""})
		return
	}
	ed.follow(paths)
	ed.restOnTotals(paths)
}

// followLostEnds makes a claim come after the deletes of its document that it saw lose, whatever the clocks say.
// If it came first it could displace the claim that they lost to, and they would stand and take it.
func (ed *editor) followLostEnds(l *incarnation) {
	for i := l.lo; i < l.hi && ed.entries[i].Kind <= End; i++ {
		if e := &ed.entries[i]; e.Kind == End && ed.mayYetStand(i) && ed.mayHaveALaterTurn(e) {
			ed.change.dependOn(ed.State, e, anyVerdict)
		}
	}
}

// restOnCreation ties a batch with a condition to the creation of a document that it edits without one.
//
// Say A creates a booking, and then sends a batch that edits the booking and claims a crane.
// B, out of touch, claims the booking's key. If A's creation simply lost to that claim, the
// edit would be quarantined with it while the claim on the crane stood. So the batch defends
// the creation: it and B's claim are rivals, and whichever has the later turn falls whole.
func (ed *editor) restOnCreation(l *incarnation) {
	d := ed.draft
	isFinal := !l.created.Guarded && ed.outlook.Committed(l.creation())
	if isFinal || ed.change.rec.owns(l.id) || len(d.paths) > 0 || d.is(createsPlain) || slices.Contains(d.incarnations, l.id) {
		return
	}
	d.flags |= editsNew
	d.incarnations = append(d.incarnations, l.id)
	if hasItsOwnTurn := ed.status[l.createdAt].mayFall && !ed.isSettling(l.created.txn()) && !slices.Contains(ed.backed, l.id); hasItsOwnTurn || d.is(defends) {
		return
	}
	d.flags |= defends
	ed.noteDead(func(l *incarnation) bool { return l.created != nil && l.created.Value == exclusive })
	// Whatever the clocks say, its turn must come after the claims that it saw come and go.
	var named []clock.WriterID
	for _, i := range ed.claims(ed.inForce) {
		e := &ed.entries[i]
		if e.Kind != Claim || e.Path != "" {
			continue
		}
		if held := ed.incarnation(holderOf(e).incarnation); !e.Guarded && (held == nil || held.created == nil) {
			// A snapshot has kept the claim, though its document is gone.
			d.follows = append(d.follows, e.Dot())
		}
		if !slices.Contains(named, e.Writer) {
			ed.change.dependOn(ed.State, e, anyVerdict)
			named = append(named, e.Writer)
		}
	}
}

// restOn makes a claim fall with any transaction whose unconditional edits of the paths it
// has read. Transactions that claimed them too are reached through [editor.follow].
func (ed *editor) restOn(paths []Path) {
	if !ed.guarded {
		return
	}
	restOn := func(i int) {
		if e := &ed.entries[i]; e.Guarded && ed.isLive(i) && e.Kind != Object && !isEdition(e) && !ed.hasSuccessor(i) && !ed.claimedByItsTxn(e) {
			ed.change.dependOn(ed.State, e, mustStand)
		}
	}
	for _, l := range ed.roots {
		for _, p := range paths {
			p = subtreeOf(p)
			lo, hi := ed.subtree(l, p)
			for i := lo; i < hi; i++ {
				if ed.entries[i].Kind != Shard || !ed.status[i].mayFall { // see [editor.restOnTotals]
					restOn(i)
				}
			}
			// The claim also replaces any value that stands where it needs an object.
			for above := Path(""); above != p; above = above.toward(p) {
				lo, hi = ed.subtree(l, above)
				for i := lo; i < hi && ed.entries[i].Path == above && above != ""; i++ {
					restOn(i)
				}
			}
		}
	}
}

// hasSuccessor reports whether a later transaction of the same writer has said as much in the same field
// as entry i, and is as likely to stand. An increment that may fall always counts for itself.
func (s *State) hasSuccessor(i int) bool {
	e, mayFall := &s.entries[i], s.status[i].mayFall
	if e.Kind == Taken || e.Kind == Settle || e.Kind == Shard && mayFall {
		return false
	}
	for next := i + 1; next < len(s.entries) && sameSort(e, &s.entries[next]); next++ {
		if by := &s.entries[next]; by.Guarded && s.inForce(next) && s.status[next].mayFall == mayFall {
			return by.Seq > e.Seq && (e.Kind != Removal || removesAsMuch(by, e))
		}
	}
	return false
}

// removesAsMuch reports whether one Removal takes all that another does.
func removesAsMuch(by, other *Entry) bool {
	return by.Value == other.Value && coversAll(by.CausalContext, other.CausalContext)
}

// claimedByItsTxn reports whether a guarded entry's transaction claims its path, or one above it.
func (s *State) claimedByItsTxn(e *Entry) bool { return s.claimOfItsTxn(e) != nil }

func (s *State) claimOfItsTxn(e *Entry) *Entry {
	on := func(p Path) *Entry {
		if i, found := s.slot(&Entry{Kind: Claim, Path: p, Writer: e.Writer, Tag: e.Tag}); found && s.entries[i].Guarded {
			return &s.entries[i]
		}
		return nil
	}
	if claim := on(everyField); claim != nil {
		return claim
	}
	for p := Path(""); ; p = p.toward(e.Path) {
		if claim := on(p); claim != nil || len(p) == len(e.Path) {
			return claim
		}
	}
}

// follow names the standing claims on the paths as those that the edit comes after.
//
// The replay will check the edit against the latest holder of each path, so that one must be
// among them. Usually it is the one with the latest Time, as a claim's Time passes all that
// its writer held. But a claim on an empty key may come after a release that it never heard of.
// So this names each claim that could be the latest. Naming one too many does no harm.
func (ed *editor) follow(paths []Path) {
	d := ed.draft
	d.at = ed.by.Time
	if newest := ed.newestClaim(); newest != nil {
		d.newest = new(*newest)
		d.at = max(d.at, d.newest.Time+1)
	}
	claims := ed.claims(func(i int) bool { return ed.inForce(i) && ed.entries[i].Kind == Claim })
	follow := ed.followClaim
	if ed.needsOnlyAFreeKey(claims) {
		follow = ed.comeAfter
	}
	onWholeKey := func(i int) bool { return ed.entries[i].Path == "" }
	var present, past []int // on the document that the writer found, and on earlier ones
	for _, i := range claims {
		l := ed.incarnation(holderOf(&ed.entries[i]).incarnation)
		if l != nil && (l.fate == standing || slices.Contains(d.incarnations, l.id)) {
			present = append(present, i)
		} else {
			past = append(past, i)
		}
	}

	// Claims on the present document came after the others, whatever their Times.
	ed.followRivals(slices.Concat(present, past), paths, follow)

	// The exception is a claim on a field of a plain creation that was once part of
	// this document, and has since been deleted alone. It still holds that field.
	ed.followRivals(slices.DeleteFunc(claims, func(i int) bool { return onWholeKey(i) && !slices.Contains(present, i) }), paths, follow)

	// Unless a claim created this document, any writer's last release may be the latest claim on the key.
	// A claim on an empty key may pass any release, so it need only be sure to come after them.
	if slices.ContainsFunc(present, onWholeKey) {
		return
	}
	var named []clock.WriterID
	for _, i := range past {
		e := &ed.entries[i]
		if onWholeKey(i) && !slices.Contains(named, e.Writer) && (ed.Exists() || ed.mayHaveALaterTurn(e)) {
			follow(e)
			named = append(named, e.Writer)
		}
	}
}

// mayHaveALaterTurn reports whether a wrong clock may put an entry's transaction after this one.
func (ed *editor) mayHaveALaterTurn(e *Entry) bool {
	return e.Time > ed.by.Time || e.Guarded && ed.outlook.Delayed(e.txn())
}

// followRivals follows those of the claims, given newest first, that hold any of the paths.
func (ed *editor) followRivals(claims []int, paths []Path, follow func(*Entry)) {
	at := 0
	for h := range rivals(ed.holders(claims), paths) {
		for ed.entries[claims[at]].Dot() != h.dot {
			at++
		}
		follow(&ed.entries[claims[at]])
	}
}

// followClaim makes the edit fall if a claim does, unless a delete has made that claim moot.
func (ed *editor) followClaim(e *Entry) {
	d, incarnation := ed.draft, holderOf(e).incarnation
	needs := mustStand
	if covers(d.dead, incarnation) && !slices.Contains(d.incarnations, incarnation) {
		needs = anyVerdict
	} else if e.Path != "" && slices.Contains(d.incarnations, incarnation) && ed.Exists() {
		needs = mustHold
	}
	// Its document is back if the claim that ended it falls, and then this one may not pass it.
	if l := ed.incarnation(incarnation); l != nil && l.provisional && needs == mustStand {
		for end := range ed.ends(l) {
			ed.change.dependOn(ed.State, end, mustStand)
		}
		needs = anyVerdict // those have been checked against it
	}
	ed.change.dependOn(ed.State, e, needs)
	if !slices.Contains(d.follows, e.Dot()) {
		d.follows = append(d.follows, e.Dot())
	}
}

// noteDead records the incarnations that unconditional deletes have ended, and waits for those deletes.
//
// Say A claims the key, B deletes the document without a condition, and C claims the empty key. The
// replay sees only transactions, so it would take A to hold the key still. C's record tells it otherwise.
func (ed *editor) noteDead(matters func(*incarnation) bool) {
	d, c := ed.draft, ed.change
	var undecided clock.WriterID // has an earlier creation that waits for a verdict, and so may yet stand
	for i := range ed.incarnations {
		l := &ed.incarnations[i]
		if l.fate == orphaned && l.created != nil && !ed.endedPlainly(l) {
			undecided = l.id.Writer
		}
		// Without the creation, the writer may lack earlier ones too, and cannot say that they are dead.
		if !ed.endedPlainly(l) || !ed.outlook.Covers(l.id) || !matters(l) {
			continue
		}
		// A creation that waits holds nothing here. To name it would be to call the earlier one dead too.
		if l.id.Writer == undecided && ed.status[l.createdAt].verdict == Waits {
			continue
		}
		d.dead = raise(d.dead, l.id)
		for end := range ed.ends(l) {
			keepsAClaimOut := keepsOut(end) && l.isExclusive() && !ed.isKeptOut(l) && !ed.isBeforeFormat10()
			if l.provisional && !endingOf(end).claimed || keepsAClaimOut { // a plain delete in a conditional batch
				c.dependOn(ed.State, end, mustStand)
			}
		}
		// Whatever the clocks say, a batch that created it must have its turn before ours.
		if l.created != nil && l.created.Value != exclusive && ed.status[l.createdAt].mayFall && ed.inForce(l.createdAt) {
			c.dependOn(ed.State, l.created, anyVerdict)
		}
	}
	// A replica that lacks those deletes still has the claims that they made moot.
	for _, id := range d.dead {
		if l := ed.incarnation(id); l != nil {
			for end := range ed.ends(l) {
				c.dependOn(ed.State, end, anyVerdict)
			}
		}
	}
	ed.noteNotDead()
}

// noteNotDead deals with the incarnations that [part.dead] covers, though no such delete has ended them.
// It names only each writer's last, and so covers that writer's earlier ones too. If a verdict
// keeps one of those from standing, the claim rests on that verdict. If only a writer's word does,
// an epoch may overrule that, and the record lists the incarnation as doubtful.
func (ed *editor) noteNotDead() {
	d, c := ed.draft, ed.change
	for i := range ed.incarnations {
		l := &ed.incarnations[i]
		if l.created == nil && l.fate == deleted && ed.hasStandingEdit(l) { // damage has taken the creation
			ed.doubt(l)
		}
		if l.created == nil || ed.endedPlainly(l) {
			continue
		}
		if !covers(d.dead, l.id) {
			if ed.isMarkedLost(l) {
				ed.noteLost(l)
			}
			continue
		}
		if ed.mayYetStand(l.createdAt) {
			c.dependOn(ed.State, l.created, mustFall)
		} else if l.fate == lost {
			ed.noteLost(l)
		}
		for end := range ed.ends(l) {
			c.dependOn(ed.State, end, mustStand)
		}
	}
}

// noteLost lists an incarnation in [part.doubtful], unless an epoch has decided its fate.
func (ed *editor) noteLost(l *incarnation) {
	// An epoch may hold a creation that waits, and so have decided nothing.
	_, foundLost := ed.slot(&Entry{Incarnation: l.id, Kind: Lost})
	if waited := l.created.Guarded && !foundLost; waited || !ed.outlook.Committed(l.creation()) {
		ed.doubt(l)
	}
}

// doubt lists an incarnation in [part.doubtful].
func (ed *editor) doubt(l *incarnation) {
	if d := ed.draft; !slices.Contains(d.doubtful, l.id) {
		d.doubtful = append(d.doubtful, l.id)
		d.flags |= doubts
	}
	// A batch that defends it would fall if it had its turn after this write.
	for i := l.lo; i < l.hi; i++ {
		if ed.status[i].mayFall && ed.inForce(i) && ed.entries[i].Kind > Settle {
			ed.change.dependOn(ed.State, &ed.entries[i], anyVerdict)
		}
	}
}

// hasStandingEdit reports whether a conditional write that stands, and may yet fall, wrote to an incarnation.
func (s *State) hasStandingEdit(l *incarnation) bool {
	return slices.ContainsFunc(s.status[l.lo:l.hi], func(st status) bool { return st.verdict == Stands && st.mayFall })
}

// isMarkedLost reports whether a writer has said that a plain creation lost, whatever becomes of the winner.
func (s *State) isMarkedLost(l *incarnation) bool {
	for i := l.lo; i < l.hi && s.entries[i].Kind <= Lost; i++ {
		if s.entries[i].Kind == Lost && s.inForce(i) {
			return true
		}
	}
	return false
}

// endedPlainly reports whether an unconditional delete has ended an incarnation.
func (s *State) endedPlainly(l *incarnation) bool {
	for end := range s.ends(l) {
		if !end.Guarded || !endingOf(end).claimed {
			return true
		}
	}
	return false
}

// followLosers makes a release come after the rivals that it saw lose. Otherwise they
// could find the key free at their turn, and stand after all.
func (ed *editor) followLosers() {
	var named []clock.WriterID
	mayYetStand := func(i int) bool { return ed.mayYetStand(i) && ed.entries[i].Path == "" }
	follow := func(i int) {
		e := &ed.entries[i]
		// A writer's earlier rivals have had their turns by then, unless a clock was wrong.
		if !slices.Contains(named, e.Writer) || ed.mayHaveALaterTurn(e) {
			ed.change.dependOn(ed.State, e, anyVerdict)
			named = append(named, e.Writer)
		}
	}
	for _, i := range ed.claims(mayYetStand) {
		follow(i)
	}
	// A plain creation in a conditional batch is a rival too, though it claims nothing.
	named = nil
	for _, l := range slices.Backward(ed.incarnations) {
		if l.created != nil && l.created.Value != exclusive && mayYetStand(l.createdAt) {
			follow(l.lo)
		}
	}
}
