package crdt

import "github.com/tidewater-freight/tideline/internal/base/epoch"

// A rule is a part of the merge that came with some format, and that earlier ones lack: see format.go.
// Whatever changes an epoch's bytes or a verdict needs one, and so does what a writer records only for such a change.
type rule epoch.Format

const inFormat11 = rule(epoch.Format11)

// The rules of format 11. docs/formats/upgrades.md says what each means to a user.
const (
	// A Reset that has been replaced speaks for no set.
	replacedResetsAreMute = inFormat11
	// A delete or a claim tells that it saw only backers of a creation, whose own transaction had fallen.
	creatorsAreAwaited = inFormat11
	// A claim on a key that has been released does not fall with that release.
	claimsOutlastReleases = inFormat11
	// A lost claim that had itself found its document expired is not listed as expired.
	clearersKeepTheirReason = inFormat11
	// A counter that a lost transaction removed and then incremented is listed and retried as a set.
	countersStartAfresh = inFormat11
	// The retry of a lost set or removal takes the increments that it had seen, and no others.
	lostSetsTakeWhatTheySaw = inFormat11
	// A retry by filter goes by what lost claims had seen of one another.
	lostClaimsOrderRetries = inFormat11
	// A value that two depots retried lapses once.
	twinsLapseOnce = inFormat11
	// A retry's document ends with its twin's, though the delete left a void clearing there.
	twinsEndPastClearings = inFormat11
	// A fold drops a hidden copy that can be in no ring.
	ringlessCopiesGo = inFormat11
	// A fold hashes the names that a document's retries leave behind it.
	namesAreHashed = inFormat11
	// A snapshot remembers discarded claims for as long as their document lasts.
	discardsAreGathered = inFormat11
	// The Touch of a leaf's put names the changes that it rests on.
	touchesNameNews = inFormat11
	// A plain put that changes some fields and leaves others alone writes a Touch.
	partialPutsTouch = inFormat11
	// A batch that takes a document over still falls to its deadline, if that also governs a creation that had merged with it.
	sharedDeadlinesFellTakers = inFormat11
	// A delete bids farewell to the copies that do not count for now, as the removal of each field would.
	deletesTakeUnshownCopies = inFormat11
)

func (r rule) holdsIn(format epoch.Format) bool { return !format.Before(epoch.Format(r)) }

// follows is for weighing, judging and writing, which go by the epoch beneath. A fold does all that by its parent.
func (s *State) follows(r rule) bool { return r.holdsIn(s.outlook.Format()) }

// keepsBy is for what a fold keeps, which goes by the new epoch.
func (f *Folding) keepsBy(r rule) bool { return r.holdsIn(f.NewFormat) }

func (f *Folding) movesTo(format epoch.Format) bool {
	return f.ParentFormat.Before(format) && !f.NewFormat.Before(format)
}

// Converts reports whether the fold must look among the documents that have no changes, for those that [Folding.Rewrites].
func (f *Folding) Converts() bool { return f.movesTo(epoch.Format10) || f.movesTo(epoch.Format11) }

// Rewrites reports whether a folded document must be folded again, since its old format may have kept an overwritten copy or a name.
func (f *Folding) Rewrites(entries []Entry) bool {
	return f.movesTo(epoch.Format11) && wasRetried(entries) || f.movesTo(epoch.Format10) && mayHaveTwins(entries)
}
