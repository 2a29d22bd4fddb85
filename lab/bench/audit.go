package bench

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// A Tally sums increments. Over the whole swarm, what depots sent must equal
// what owners found: that is how increments made by visitors are checked.
type Tally struct {
	Count    int64  `json:"count"`
	Checksum uint64 `json:"checksum"` // each weighted by its document, modulo 2^64
}

func (t *Tally) add(count int64, weight uint64) {
	t.Count += count
	t.Checksum += uint64(count) * weight
}

func (t *Tally) merge(other Tally) {
	t.Count += other.Count
	t.Checksum += other.Checksum
}

// Audited is the record of an Audit.
type Audited struct {
	Writes      int64  `json:"writes"` // that the depot has made in all
	Sent        Tally  `json:"sent"`
	Doubtful    int64  `json:"doubtful"` // how much of Sent.Count was not acknowledged
	Found       Tally  `json:"found"`    // in the depot's own documents
	Quarantined int64  `json:"quarantined"`
	Digest      string `json:"digest"`
	Epoch       uint64 `json:"epoch"`
	Usage       Usage  `json:"usage"`
}

// Audit checks every document that the depot owns, on its own node. It is meant
// for when all writes have stopped and spread; equal digests then extend its
// findings to every node. pid is the node's process, or 0 if that is not known.
func (d *Depot) Audit(ctx context.Context, pid int) (*Part, error) {
	part := d.newPart()
	a := &Audited{Writes: d.bookmark.Next}
	part.Audited = a

	// These come first, so that they do not count the audit's own work.
	var err error
	if a.Usage, err = d.usage(ctx, pid); err != nil {
		return nil, err
	}
	digest, err := d.node.Digest(ctx)
	if err != nil {
		return nil, fmt.Errorf("get the digest: %w", err)
	}
	a.Digest, a.Epoch = digest.Digest, digest.Epoch.Number

	expected := d.bookmark.expectations(d.work)
	for doc, e := range expected {
		a.Sent.add(e.added, d.work.Weight(doc))
	}
	for _, w := range d.bookmark.Doubtful {
		a.Doubtful += w.By
	}
	if err := d.auditDocuments(ctx, expected, part); err != nil {
		return nil, err
	}
	for _, err := range d.node.Quarantine(ctx) {
		if err != nil {
			return nil, fmt.Errorf("list the quarantine: %w", err)
		}
		a.Quarantined++
	}
	d.bookmark.Audited = d.bookmark.Next
	return part, nil
}

func (d *Depot) auditDocuments(ctx context.Context, expected map[workload.Doc]expectation, part *Part) error {
	unseen := map[string]workload.Doc{}
	for number := range d.work.Docs {
		doc := workload.Doc{Depot: int32(d.bookmark.Depot), Number: int32(number)}
		unseen[d.work.Key(doc)] = doc
	}
	for doc := range expected {
		if int(doc.Depot) == d.bookmark.Depot {
			unseen[d.work.Key(doc)] = doc
		}
	}
	audit := func(key string, body json.RawMessage) {
		doc, ok := unseen[key]
		if !ok {
			part.Wrong.add(fmt.Errorf("%s is listed twice, or nobody wrote it", key))
			return
		}
		delete(unseen, key)
		count, err := d.check(doc, body, expected[doc], true)
		if err != nil {
			part.Wrong.add(fmt.Errorf("%s: %w", key, err))
		}
		part.Audited.Found.add(count, d.work.Weight(doc))
	}
	err := d.scan(ctx, workload.Prefix(d.bookmark.Depot), func(page api.Page) {
		for _, doc := range page.Docs {
			audit(doc.Key, doc.Doc)
		}
	})
	if err != nil {
		return err
	}
	for key := range unseen {
		audit(key, nil)
	}
	return nil
}
