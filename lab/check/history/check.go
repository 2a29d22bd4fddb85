package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Promise is a row of the table in docs/promises.md.
type Promise string

const (
	NothingLost        Promise = "nothing-lost"
	NothingInvented    Promise = "nothing-doubled-or-invented"
	NoNeedlessHoldback Promise = "no-needless-quarantine"
	RacesQuarantined   Promise = "races-quarantined"
	LaterShows         Promise = "later-write-shows"
	SupersededKept     Promise = "superseded-is-kept"
	OneSuccessor       Promise = "one-successor"
	EpochsAdvance      Promise = "epochs-advance"
	NoMixedEpochs      Promise = "no-mixed-epochs"
	StaleMarked        Promise = "stale-marked"
	KeepsServing       Promise = "keeps-serving"
	EmptyDiskJoins     Promise = "empty-disk-joins"
	ReadYourWrites     Promise = "read-your-writes"
	BatchesAtomic      Promise = "batches-atomic"
	OneClaimStands     Promise = "one-claim-stands"
	FinalIsFinal       Promise = "final-is-final"
	Idempotent         Promise = "idempotent-retries"
	RetriedOnce        Promise = "retried-once"
	NoSilentGap        Promise = "no-silent-gap"
	FeedMirrors        Promise = "feed-mirrors"
	IndexAgrees        Promise = "index-agrees"
	UnsharedCounted    Promise = "unshared-counted"
	Converges          Promise = "converges"
	WellFormed         Promise = "well-formed"
)

// Promises lists all that Check looks at.
var Promises = []Promise{
	NothingLost, NothingInvented, NoNeedlessHoldback, RacesQuarantined, LaterShows, SupersededKept, OneSuccessor, EpochsAdvance,
	NoMixedEpochs, StaleMarked, KeepsServing, EmptyDiskJoins, ReadYourWrites, BatchesAtomic, OneClaimStands, FinalIsFinal,
	Idempotent, RetriedOnce, NoSilentGap, FeedMirrors, IndexAgrees, UnsharedCounted, Converges, WellFormed,
}

// examplesShown bounds the violations that a report prints for each promise.
const examplesShown = 3

// A Report is the verdict on a record.
type Report struct {
	Broken map[Promise][]string // each violation, with the calls that show it
	// Seen counts the situations that the run reached. A promise that was never
	// put to the test holds trivially, and this is how to tell.
	Seen map[string]int
}

// Check holds a record to every promise.
func Check(rec *Record) *Report {
	h := newIndex(rec)
	h.checkEpochs()
	h.checkFinality()
	h.checkService()
	h.checkStaleness()
	h.checkRetries()
	h.checkRegisters()
	h.checkListings()
	h.checkScrapes()
	h.checkMirrors()
	h.checkLulls()
	settled, closing := h.checkConvergence(Settled), h.checkConvergence(Closing)
	if settled != nil {
		h.checkRaces(settled)
	}
	if settled != nil && closing != nil {
		h.checkOperations(settled, closing)
		h.checkWatches()
	}
	return h.report
}

// OK reports whether every promise held.
func (r *Report) OK() bool { return len(r.Broken) == 0 }

func (r *Report) String() string {
	var b strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Seen)) {
		fmt.Fprintf(&b, "%8d %s\n", r.Seen[name], name)
	}
	for _, p := range Promises {
		violations := r.Broken[p]
		if len(violations) == 0 {
			fmt.Fprintf(&b, "    held %s\n", p)
			continue
		}
		fmt.Fprintf(&b, "  BROKEN %s, %d times\n", p, len(violations))
		for _, v := range violations[:min(len(violations), examplesShown)] {
			fmt.Fprintf(&b, "         - %s\n", v)
		}
	}
	return b.String()
}

func (h *index) violate(p Promise, format string, args ...any) {
	if h.report.Broken == nil {
		h.report.Broken = map[Promise][]string{}
	}
	h.report.Broken[p] = append(h.report.Broken[p], fmt.Sprintf(format, args...))
}

func (h *index) count(situation string) { h.report.Seen[situation]++ }
