package leafsim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/proxy"
	"github.com/tidewater-freight/tideline/internal/storage/extract"
)

// TestPartialHistories plays histories of the same sort as [TestHistories], in which every leaf is partial.
func TestPartialHistories(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed, partialLeaves)
		})
	}
}

// worked has every key that [history.work] writes.
var worked = []string{"counter", "crate/", "berth/", "own/"}

func (s *swarm) makePartial(d *depot) {
	d.enroll(slices.Concat(worked, pick(s, nil, []string{"extra/"}, []string{"extra/1"})), worked)
	if d.isLane { // it may write all its keys
		d.enroll(d.share.Read, d.share.Read)
	}
}

func (s *swarm) beginPartial() {
	s.extracts = pick(s, extract.Sizes{}, extract.Sizes{NewsBytes: 4 << 10, PieceBytes: 4 << 10, MemtableBytes: 1})
	s.keepSecrets()
}

// workPartial adds writes across the edge of the leaves' shares, and changes those shares.
func (h *history) workPartial() {
	if d := pick(h.swarm, h.leaves...); d.r == nil {
		h.makePartial(d)
	}
	if d := pick(h.swarm, h.hubs...); d.awake() && h.rng.IntN(4) == 0 {
		_, _ = d.r.Front().Write(ctx, []api.Edit{ // the comparison at the end checks these
			{Op: pick(h.swarm, api.Put, api.Patch), Key: fmt.Sprint("extra/", h.rng.IntN(3)), Doc: fmt.Appendf(nil, `{"n":%d}`, len(h.writes))},
			{Op: api.Put, Key: fmt.Sprint("crate", secret, len(h.writes)/10), Doc: fmt.Appendf(nil, `{%q:%[1]q}`, secret), IfAbsent: true},
		}, "")
	}
}

// forward has a depot make a partial leaf's claim. Once that is acknowledged, the loss of any one disk must not lose it.
func (h *history) forward(w *write, edits []api.Edit) {
	w.by.r.Forward(proxy.Request{Verb: proxy.Write, Edits: edits, IdempotencyKey: pick(h.swarm, "", w.value)}, 0, func(r api.Receipt, err error) {
		if changes, _ := front.ParseChange(r.Change); err == nil {
			w.key, w.change, w.onDisk, h.writes = edits[0].Key, changes[0], false, append(h.writes, w)
			h.tracef("%s has had %s written to %s as %s", w.by.Name, w.value, w.key, r.Change)
		}
	})
}

// missingAt lists the recent creations that a partial leaf does not show. Its clock cannot tell, since that names only some writers.
func (h *history) missingAt(d *depot) (changes []clock.Dot) {
	for _, w := range h.writes[max(len(h.writes)-int(2*leaf.FreshFor/step), 0):] {
		if w.kind == creation && d.share.IsPartial() {
			if _, _, err := d.r.Front().Get(ctx, w.key); api.CodeOf(err) == api.CodeNotFound {
				changes = append(changes, w.change)
			}
		}
	}
	return changes
}
