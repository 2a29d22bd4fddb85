package bench

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"time"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// With Scenario.Apps, every node keeps an index of a busy field of all the
// documents, and each depot mirrors its own documents from the change feed. At
// the audit, the mirror and a query must both agree with a scan.

const indexName = "by-status"

// A mirror is a checksum of each document, as the change feed last gave it.
type mirror struct {
	cursor string
	sums   map[string]uint32
}

// startApps declares the index, and waits until the node has built it.
func (d *depot) startApps() {
	if !d.Apps {
		return
	}
	d.say("building an index")
	d.lead("declare the index", func() error {
		_, err := d.api.PutIndex(d.ctx, indexName, api.IndexSpec{Prefix: workload.DocumentsPrefix, Fields: []string{workload.Status.String()}})
		return err
	})
	d.step("build the index", func() error {
		d.mirror.sums = map[string]uint32{}
		if err := d.await(func() error { return d.followChanges(d.ctx) }); err != nil {
			return err
		}
		return d.await(d.indexIsReady)
	})
}

func (d *depot) indexIsReady() error {
	index, err := d.api.Index(d.ctx, indexName)
	if err == nil && index.State != api.IndexReady {
		return fmt.Errorf("the index is still %s", index.State)
	}
	return err
}

// keepMirror follows the change feed for as long as the depot's clients read.
func (d *depot) keepMirror() {
	d.every(d.readers.ctx, time.Second, func() {
		began := time.Now()
		if err := d.followChanges(d.until.writes); err != nil {
			d.refused(began, fmt.Errorf("follow the changes: %w", err))
		}
	})
}

// followChanges brings the mirror up to date. Calls must not overlap.
func (d *depot) followChanges(ctx context.Context) error {
	for {
		page, err := d.api.Changes(ctx, workload.Prefix(d.index), d.mirror.cursor, api.MaxPageLimit)
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			d.mirror.sums[change.Key] = crc32.ChecksumIEEE(change.Doc)
			if change.Deleted {
				delete(d.mirror.sums, change.Key)
			}
		}
		d.mirror.cursor = page.Next
		if !page.More {
			return nil
		}
	}
}

func (d *depot) auditApps() error {
	if !d.Apps {
		return nil
	}
	const status = "booked"
	prefix := workload.Prefix(d.index)
	scanned, matching := map[string]uint32{}, map[string]bool{}
	err := d.scan(d.ctx, prefix, func(page api.Page, _ readStart) {
		for _, doc := range page.Docs {
			scanned[doc.Key] = crc32.ChecksumIEEE(doc.Doc)
			if gjson.GetBytes(doc.Doc, workload.Status.String()).Str == status {
				matching[doc.Key] = true
			}
		}
	})
	if err == nil {
		err = d.followChanges(d.ctx)
	}
	if err == nil {
		err = d.await(d.indexIsReady) // or else the query would only scan
	}
	if err != nil {
		return err
	}
	if !maps.Equal(d.mirror.sums, scanned) {
		d.broke(NoSilentGap, "a mirror kept from the change feed has %d documents, and differs from a scan of %d", len(d.mirror.sums), len(scanned))
	}

	found := map[string]bool{}
	search := api.Search{Prefix: prefix, Where: fmt.Appendf(nil, `{%q:%q}`, workload.Status, status)}
	for doc, err := range d.api.Query(d.ctx, search) {
		if err != nil {
			return err
		}
		found[doc.Key] = true
	}
	if !maps.Equal(found, matching) {
		d.broke(QueryEqualsScan, "a query finds %d documents, and differs from the %d that a scan does", len(found), len(matching))
	}
	return nil
}
