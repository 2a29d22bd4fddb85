package history

import (
	"net/http"
	"slices"
	"time"
)

// NoticeCutWithin is how long a node may take to learn that it is cut off.
const NoticeCutWithin = 30 * time.Second

// LongWait is long enough to expose a timer in a change's wait for those that it builds on.
const LongWait = 20 * time.Second

// checkService requires that a running node with a view answers every request about documents.
func (h *index) checkService() {
	for _, x := range h.exchanges {
		if !x.aboutDocs() {
			continue
		}
		h.count("requests about documents")
		if x.Redis != nil && x.Status == http.StatusOK {
			h.count("requests answered by Redis commands")
		}
		if x.answer.Stale != nil && *x.answer.Stale {
			h.count("answers marked stale")
		}
		if h.emptyAndAlone(x) {
			h.count("answers from an empty disk")
			if x.Status != 0 && (x.Status != http.StatusServiceUnavailable || x.answer.Code != "joining") {
				h.violate(EmptyDiskJoins, "a node with no disk and no peers answered %v", x)
			}
		} else if !x.Definite() && !h.excused(x) {
			h.violate(KeepsServing, "a running node failed %v", x)
		}
		if x.Method == http.MethodGet && x.Definite() && x.Status != http.StatusOK && x.Status != http.StatusNotFound {
			h.violate(KeepsServing, "a good read was refused: %v", x)
		}
	}
	for _, w := range h.writes {
		if !w.rejected() {
			continue
		}
		// Nobody else writes an Own key, so its client's conditions are always true.
		if w.result.Status != http.StatusPreconditionFailed || len(w.edits) == 0 || h.family(w.edits[0].Key) == Own {
			h.violate(KeepsServing, "a good write was refused: %v", w)
		}
	}
}

// excused reports whether a fault explains why x failed.
func (h *index) excused(x *exchange) bool {
	if h.Run.OutsideFaults {
		return x.Status == 0 || x.answer.Code == "unavailable"
	}
	if x.life == 1 && h.disk.Kind == Flip && x.answer.Code == "repairing" {
		return true
	}
	if x.answer.Code == "joining" && h.mayLackOwnWrites(x) {
		return true
	}
	return slices.ContainsFunc(h.Faults, func(f *Fault) bool {
		if f.Kind == Cut || !slices.Contains(f.Nodes, x.Node) || !f.overlaps(x.Span) {
			return false
		}
		return x.Status == 0 || x.answer.Code == "unavailable" || x.answer.Code == "joining" && f == h.disk
	})
}

// mayLackOwnWrites reports whether x went to a disk that a neighbour may have shown to lack its depot's writes.
// That can be until it is first fresh; and afterwards only just after another node has come back with more.
func (h *index) mayLackOwnWrites(x *exchange) bool {
	if x.life != 1 || h.disk.Kind == Flip {
		return false
	}
	wasFresh := slices.ContainsFunc(h.exchanges, func(o *exchange) bool { return o.life == 1 && o.End < x.Start && o.fresh() })
	return !wasFresh || slices.ContainsFunc(h.Faults, func(f *Fault) bool {
		return f != h.disk && f.Start < h.disk.End && f.End > h.disk.Start && x.Start < f.End+NoticeCutWithin
	})
}

func (h *index) emptyAndAlone(x *exchange) bool {
	return x.life == 1 && h.disk.Kind == Wipe && slices.ContainsFunc(h.Faults, func(f *Fault) bool {
		return f.Kind == Cut && slices.Equal(f.Nodes, h.disk.Nodes) && f.contains(Span{h.disk.Down, x.End})
	})
}

func (h *index) checkStaleness() {
	var beforeRestore uint64 // the newest epoch that a restored node had reached
	for _, x := range h.exchanges {
		if x.answer.State != "" && x.answer.State != "current" && x.fresh() {
			h.violate(StaleMarked, "a node is not current, yet not stale: %v", x)
		}
		if x.answer.Epoch == nil || !x.aboutDocs() || !h.tampered(x.Node) || h.disk.Kind != Restore {
			continue
		}
		if x.life == 0 {
			beforeRestore = max(beforeRestore, x.answer.Epoch.Number)
		} else if x.fresh() && x.answer.Epoch.Number < beforeRestore {
			h.violate(StaleMarked, "an old disk is not stale, though the node had reached epoch %d: %v", beforeRestore, x)
		}
	}
	for _, f := range h.Faults {
		if f.Kind == Cut && 2*len(f.Nodes) <= len(h.Run.Nodes) {
			for _, node := range f.Nodes {
				h.checkMinority(f, node)
			}
		}
	}
}

func (x *exchange) fresh() bool { return x.answer.Stale != nil && !*x.answer.Stale }

// checkMinority follows one node that cut parted from the majority.
func (h *index) checkMinority(cut *Fault, node int) {
	// It has no excuse once it has had time to notice, or has been started
	// afresh with no companion to tell it old news of the majority.
	knows := cut.Start + NoticeCutWithin
	for _, f := range h.Faults {
		if len(cut.Nodes) == 1 && f.Down > cut.Start && f.Start > cut.Start && slices.Contains(f.Nodes, node) {
			knows = min(knows, f.Down)
		}
	}
	for _, x := range h.exchanges {
		if x.Node != node || !(Span{knows, cut.End}).contains(x.Span) {
			continue
		}
		h.count("answers from a node that must know it is cut off")
		if x.fresh() {
			h.violate(StaleMarked, "cut off since %v, yet not stale: %v", cut.Start, x)
		}
		if x.Method == http.MethodPost && x.route == "/v1/epochs" && x.Status == http.StatusOK {
			h.violate(OneSuccessor, "a minority committed an epoch: %v", x)
		}
	}
}

// checkRetries requires that a write sent again is answered as the same change.
// That it took effect once is for the checks of values to say.
func (h *index) checkRetries() {
	for _, w := range h.writes {
		if !w.acked() {
			continue
		}
		h.count("writes acknowledged")
		if w.result != w.exchange {
			h.count("writes acknowledged only on a retry")
		}
		for _, x := range w.attempts {
			if x == w.result || !x.Definite() {
				continue
			}
			h.count("acknowledged writes sent again")
			if x.Status != http.StatusOK || x.answer.Change != w.result.answer.Change {
				h.violate(Idempotent, "%v was first answered %v", x, w.result)
			}
		}
	}
}
