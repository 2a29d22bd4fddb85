package home

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// fewReceipts take under a second at 64 kbit/s.
const fewReceipts = 256

// receiptsPerDoc keeps a document of receipts well under the limit on size.
const receiptsPerDoc = 2048

func receiptsPrefix(name string) string { return zone.ReceiptsPrefix + name + "/" }

type receiptsDoc struct {
	Receipts []byte `json:"receipts"`
}

// unfiledReceipts returns those of a zone's receipts that are in no document yet, and an act for each document that there is.
func (h *Homes) unfiledReceipts(ctx context.Context, name string) ([]receipt.Receipt, []store.Act, error) {
	receipts, err := h.Store.ReceiptsWithin(receipt.ScopeOf(name))
	for i := range receipts {
		receipts[i].Version = forAnyRelease(receipts[i].Version)
	}
	filed, docs, readErr := h.filedReceipts(ctx, name)
	latest := make(map[receipt.Key]receipt.Outcome, len(filed))
	for _, r := range filed {
		latest[r.Key] = r.Outcome
	}
	return slices.DeleteFunc(receipts, func(r receipt.Receipt) bool { return latest[r.Key] == r.Outcome }), docs, cmp.Or(err, readErr)
}

// forAnyRelease turns the refusal of a broken rule into that of a false condition. Release 0.4.0 would take it for a grant.
func forAnyRelease(version uint64) uint64 {
	if version == versionOf(api.CodeRuleBroken) {
		return versionOf(api.CodePreconditionFailed)
	}
	return version
}

func versionOf(refusal api.Code) uint64 { return uint64(slices.Index(refusals, refusal) + 1) }

// filing returns the acts that put receipts in documents, which follow so many others.
func filing(z *zone.Record, receipts []receipt.Receipt, others int) (acts []store.Act) {
	for some := range slices.Chunk(receipts, receiptsPerDoc) {
		var doc receiptsDoc
		for _, r := range some {
			doc.Receipts = r.Append(doc.Receipts)
		}
		key := fmt.Sprintf("%s%s/%d/%06d", receiptsPrefix(z.Name), z.Term, z.Step, others+len(acts))
		body, _ := json.Marshal(doc) // bytes always encode
		acts = append(acts, store.Act{Key: key, Make: setTo(key, body)})
	}
	return acts
}

// filedReceipts reads those documents, oldest first, and returns an act that deletes each.
func (h *Homes) filedReceipts(ctx context.Context, name string) (receipts []receipt.Receipt, deletes []store.Act, err error) {
	err = h.read(func(v *view.View) error {
		prefix := receiptsPrefix(name)
		for key, err := range v.StoredKeys(ctx, prefix, prefix+"\xff") {
			if err != nil {
				return err
			}
			stored, err := v.Stored(key)
			var doc receiptsDoc
			if err == nil && stored.Doc != nil {
				err = json.Unmarshal(stored.Doc, &doc)
			}
			r := wire.NewReader(string(doc.Receipts))
			for r.Len() > 0 {
				receipts = append(receipts, receipt.Read(r))
			}
			if err := cmp.Or(err, r.Err()); err != nil {
				return fmt.Errorf("read the receipts of the zone %s: %w", name, err)
			}
			deletes = append(deletes, store.Act{Key: key, Make: setTo(key, nil)})
		}
		return nil
	})
	return receipts, deletes, err
}

// changeOf is that which wrote one of those documents.
func (h *Homes) changeOf(key string) (change clock.Dot, _ error) {
	err := h.read(func(v *view.View) error {
		entries, err := v.Entries(key)
		for _, e := range crdt.Resolve(entries, v).Authors() {
			change = e.Dot()
		}
		return err
	})
	return change, err
}
