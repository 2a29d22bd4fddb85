package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// agreeWithin is how long the nodes have to agree, once each holds every write.
const agreeWithin = time.Minute

// auditors is how many depots read what is the same on every node, so that one may fail to.
const auditors = 2

// A Tally sums increments. Over the whole swarm, what the depots sent must equal
// what the owners found.
type Tally struct {
	Count    int64  `json:"count"`
	Checksum uint64 `json:"checksum"` // each weighted by its document, modulo 2^64
	Doubtful int64  `json:"doubtful"` // how much of Count was never acknowledged
}

func (t *Tally) add(count int64, weight uint64) {
	t.Count += count
	t.Checksum += uint64(count) * weight
}

func (t *Tally) merge(other Tally) {
	t.Count += other.Count
	t.Checksum += other.Checksum
	t.Doubtful += other.Doubtful
}

// An Audit is what a depot found once all writes had stopped and spread.
type Audit struct {
	Sent  []Tally `json:"sent"`  // by the document's owner
	Found Tally   `json:"found"` // in the depot's own documents
	// Counted says that all of those were read, though the rest of the audit may not have followed.
	// Lacks has a bit for each depot whose last mark the node did not show before that.
	Counted bool   `json:"counted"`
	Lacks   []byte `json:"lacks,omitempty"`
	// Documents counts those, and Conflicted the ones among them whose read has conflicts.
	Documents  int `json:"documents"`
	Conflicted int `json:"conflicted"`
	// The auditors alone fill in these, for the traced bays.
	Bays       map[int]BayView `json:"bays"`
	LostClaims []Berth         `json:"lost_claims,omitempty"`
}

// audit has each depot check its own documents on its own node. Equal digests
// extend what it finds to every node. If some nodes are left out they cannot do that, and time
// may be short, so they then come last.
func (d *depot) audit() {
	d.say("auditing")
	d.enter(Audited)
	audited, own := d.callTheRoll()
	if len(audited) >= len(d.present()) {
		d.compareDigests(d.until.digests, audited, d.Stopped)
	} else {
		defer d.compareDigests(d.ctx, audited, d.Stopped)
	}
	d.step("audit", func() error {
		audit := &Audit{Sent: d.book.sent, Lacks: own.Lacks}
		var err error
		if place := slices.Index(audited, d.index); place >= 0 {
			err = d.auditNode(audit, place < auditors)
		} else if own.Problem == "" {
			_ = d.auditDocuments(audit) // it is absent already, and Counted tells the rest
		}
		if failure := d.until.failure(); failure != nil {
			return failure
		}
		d.note(func(r *Record) {
			if r.Audit = audit; err != nil {
				r.Absence = &Absence{Depot: d.index, Why: fmt.Sprintf("its audit failed: %.200q", err)}
			}
		})
		return nil
	})
}

// auditNode reads what is the depot's own. An auditor also reads what is the same on every node.
func (d *depot) auditNode(audit *Audit, isAuditor bool) error {
	err := errors.Join(d.auditWatch(), d.auditDocuments(audit), d.auditTraces(isAuditor), d.auditApps(), d.auditReplies(), d.auditHolds(), d.auditSpent())
	if isAuditor {
		err = errors.Join(err, d.auditQuarantine(), d.auditBays(audit), d.auditImport())
	}
	return err
}

// compareDigests waits for some nodes to have one digest. If timed is set, the swarm has not converged until they do.
// It is no breach if they differ while other nodes are behind, or have had less than their minute.
func (d *depot) compareDigests(ctx context.Context, among []int, timed bool) {
	began := time.Now()
	for try := 0; d.halted == nil; try++ {
		asked := time.Now()
		var err error
		var digest string
		if slices.Contains(among, d.index) {
			digest, err = d.takeDigest(ctx)
		}
		d.note(func(r *Record) { r.Digest = digest })
		all := slices.Compact(slices.Sorted(maps.Values(share(d, "share the digests", digest))))
		if all = slices.DeleteFunc(all, func(digest string) bool { return digest == "" }); len(all) <= 1 {
			if try > 0 && timed && d.record.ConvergedMs != 0 {
				d.note(func(r *Record) { r.ConvergedMs = asked.UnixMilli() })
			}
			return
		}
		if d.anyone("share who had no digest", err != nil) {
			return
		}
		if d.anyone("share the time", asked.Sub(began) > agreeWithin) {
			if d.leads() && len(among) >= len(d.present()) {
				d.broke(Converges, "the nodes hold the same writes, and are in %d states: %.200q", len(all), all)
			}
			return
		}
		sleep(d.ctx, time.Second)
	}
}

// takeDigest returns, with an error, a text that is no other node's.
func (d *depot) takeDigest(ctx context.Context) (string, error) {
	var digest api.Digest
	if err := d.awaitUntil(ctx, func() error { return d.getJSON(ctx, "/v1/digest", &digest) }); err != nil {
		return "none from " + nameOf(d.index), err
	}
	return fmt.Sprint("epoch ", digest.Epoch.Number, " digest ", digest.Digest), nil
}

func (d *depot) auditDocuments(audit *Audit) error {
	found := map[workload.Doc]bool{}
	err := d.scan(d.ctx, workload.Prefix(d.index), func(page api.Page, start readStart) {
		for _, doc := range page.Docs {
			audit.Documents++
			audit.Conflicted += min(1, len(doc.Conflicts))
		}
		d.checkPage("", page.Docs, start, func(doc workload.Doc, count int64) {
			found[doc] = true
			audit.Found.add(count, d.work.Weight(doc))
		})
	})
	if err != nil {
		return err
	}
	start := d.beginRead()
	for _, doc := range d.book.owned() {
		if !found[doc] {
			d.checkDoc(doc, nil, start)
		}
	}
	audit.Counted = true
	return nil
}

// auditTraces reads what the node shows of each traced document, and then what it lists, which takes longer.
func (d *depot) auditTraces(isAuditor bool) error {
	docs := []workload.Doc{workload.Board}
	for owner := range int32(d.Spec.Depots) {
		for number := range int32(d.Spec.Docs) {
			if doc := (workload.Doc{Depot: owner, Number: number}); d.isTraced(doc) && !d.work.Deletable(doc) {
				docs = append(docs, doc)
			}
		}
	}
	var keys []string
	for _, doc := range docs {
		key := d.work.Key(doc)
		switch err := d.auditShown(key, isAuditor); {
		case err == nil:
			keys = append(keys, key)
		case api.CodeOf(err) != api.CodeNotFound: // else it is the board, which most workloads lack, or its owner reports it
			return err
		}
	}
	for _, key := range keys {
		if err := d.auditListed(key); err != nil {
			return err
		}
	}
	return nil
}

func (d *depot) auditShown(key string, isAuditor bool) error {
	ctx, cancel := context.WithTimeout(d.ctx, d.Patience)
	defer cancel()
	doc, _, err := d.api.Get(ctx, key)
	if err == nil && doc.MoreConflicts > 0 {
		var page api.Page
		if page, err = d.api.ConflictsPage(ctx, api.Query{Prefix: key, Limit: 1}); len(page.Docs) > 0 && page.Docs[0].Key == key {
			doc = page.Docs[0]
		}
	}
	if err != nil {
		return err
	}
	for f := range workload.Fields {
		for _, conflict := range doc.Conflicts["/"+f.String()] {
			d.noteListed(key, f, d.work.ParseValue(f, conflict.Value))
		}
	}
	if isAuditor {
		d.note(func(r *Record) {
			r.trace(key).Shown = &Shown{d.values(doc.Doc), gjson.GetBytes(doc.Doc, workload.Counter).Int()}
		})
	}
	return nil
}

func (d *depot) noteListed(key string, f workload.Field, v workload.Value) {
	d.note(func(r *Record) { r.trace(key).Listed[f] = append(r.trace(key).Listed[f], v) })
}

func (d *depot) auditListed(key string) error {
	err := d.quarantine(url.Values{"reason": {"superseded"}, "prefix": {key}}, func(entry api.QuarantineEntry) {
		for f, v := range d.values(entry.Doc) {
			if v != 0 && entry.Key == key {
				d.noteListed(key, workload.Field(f), v)
			}
		}
	})
	if problem, ok := errors.AsType[*api.Error](err); ok && problem.Status == http.StatusBadRequest {
		err = nil // this build has no such list, so it must keep every beaten value as a conflict
	}
	return err
}

func (d *depot) values(body []byte) (values [workload.Fields]workload.Value) {
	for f := range workload.Fields {
		values[f] = d.work.ParseValue(f, []byte(gjson.GetBytes(body, f.String()).Raw))
	}
	return values
}

// auditQuarantine checks that nothing but bookings is in quarantine. No other
// write of any workload races a delete or a claim.
func (d *depot) auditQuarantine() error {
	for _, prefix := range []string{workload.DocumentsPrefix, beaconPrefix, noticePrefix, importPrefix, d.work.Key(workload.Board)} {
		err := d.quarantine(url.Values{"prefix": {prefix}}, func(entry api.QuarantineEntry) {
			d.broke(NoNeedlessQuarantine, "%s is quarantined as %s: %.80s", entry.Key, entry.Reason, entry.Doc)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *depot) auditBays(audit *Audit) error {
	audit.Bays = map[int]BayView{}
	for bay := range d.work.Bays() {
		if !d.work.Contended() || !d.isTracedBay(bay) {
			continue
		}
		view, err := d.readBay(bay)
		if err != nil {
			return err
		}
		audit.Bays[bay] = view.BayView
		err = d.quarantine(url.Values{"prefix": {d.bayPrefix(bay)}}, func(entry api.QuarantineEntry) {
			berth, _ := berthOf(entry.Key)
			if id := gjson.GetBytes(entry.Doc, "booking").Int(); id != 0 {
				audit.LostClaims = append(audit.LostClaims, Berth{id, berth})
			}
			if entry.Reason == api.ReasonOrphaned {
				d.broke(NoNeedlessQuarantine, "%s is still orphaned, though no disk was lost", entry.Key)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *depot) auditImport() error {
	var whole int64
	err := d.scan(d.ctx, importPrefix, func(page api.Page, _ readStart) {
		for _, doc := range page.Docs {
			if text := gjson.GetBytes(doc.Doc, "text").Str; len(text) == importDocBytes {
				whole++
			}
		}
	})
	if err == nil && whole != d.importDocs() && !d.seat.IsLost(d.Spec.Depots-1) {
		d.broke(NothingLost, "%d of the import's %d documents arrived whole", whole, d.importDocs())
	}
	return err
}
