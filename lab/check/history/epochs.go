package history

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
)

// checkEpochs requires one chain of epochs, along which each node only advances.
func (h *index) checkEpochs() {
	type naming struct {
		hash string
		by   *exchange
	}
	names := map[uint64]naming{}
	name := func(number uint64, hash string, x *exchange) {
		if earlier, ok := names[number]; !ok {
			names[number] = naming{hash, x}
			h.count("epochs")
		} else if earlier.hash != hash {
			h.violate(OneSuccessor, "epoch %d is %s in %v and %s in %v", number, earlier.hash, earlier.by, hash, x)
		}
	}
	views := map[[2]int][]*exchange{} // by node and life
	for _, x := range h.exchanges {
		for _, e := range x.answer.Epochs {
			name(e.Number, e.Hash, x)
			if _, ok := names[e.Number-1]; ok {
				name(e.Number-1, e.Parent, x)
			}
		}
		if e := x.answer.Epoch; e != nil && x.Definite() && x.answer.State != "joining" {
			name(e.Number, e.Hash, x)
			if x.aboutDocs() {
				views[[2]int{x.Node, x.life}] = append(views[[2]int{x.Node, x.life}], x)
			}
		}
		h.checkViewNamed(x)
	}
	for _, sent := range views {
		answered := slices.SortedFunc(slices.Values(sent), func(a, b *exchange) int { return cmp.Compare(a.End, b.End) })
		var newest *exchange // of those answered before x was sent
		for _, x := range sent {
			for ; len(answered) > 0 && answered[0].End < x.Start; answered = answered[1:] {
				if newest == nil || answered[0].answer.Epoch.Number > newest.answer.Epoch.Number {
					newest = answered[0]
				}
			}
			if newest != nil && x.answer.Epoch.Number < newest.answer.Epoch.Number {
				h.violate(EpochsAdvance, "%v came after %v", x, newest)
			}
		}
	}
}

// checkViewNamed requires that an answer about documents names one view, in both body and headers.
func (h *index) checkViewNamed(x *exchange) {
	if !x.aboutDocs() || !slices.Contains([]int{http.StatusOK, http.StatusNotFound, http.StatusPreconditionFailed}, x.Status) {
		return
	}
	a := x.answer
	if a.Epoch == nil || a.Stale == nil {
		h.violate(WellFormed, "no view is named in %v", x)
	} else if x.AnswerHeader["Tideline-Epoch"] != strconv.FormatUint(a.Epoch.Number, 10) ||
		x.AnswerHeader["Tideline-Epoch-Hash"] != a.Epoch.Hash || x.AnswerHeader["Tideline-Stale"] != strconv.FormatBool(*a.Stale) {
		h.violate(NoMixedEpochs, "the headers %v name another view than the body of %v", x.AnswerHeader, x)
	}
}

// checkFinality requires that an epoch holds one value for each key, whoever is asked.
func (h *index) checkFinality() {
	for _, key := range h.keys {
		finals := map[uint64]*read{}
		for _, r := range h.readsOf[key] {
			if !r.doc.Final {
				continue
			}
			h.count("final reads")
			if other := finals[r.epoch]; other == nil {
				finals[r.epoch] = r
			} else if Canonical(other.doc.Value) != Canonical(r.doc.Value) {
				h.violate(NoMixedEpochs, "%s has two final values in epoch %d: %v and %v", key, r.epoch, other, r)
			}
		}
	}
}
