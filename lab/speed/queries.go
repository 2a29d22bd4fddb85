package speed

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// A question is asked several times, since a first answer may warm a cache.
const (
	slowRepeats  = 3
	quickRepeats = 101
)

// median times some answers, each of which must be right.
func median(times int, want string, answer func() (string, error)) (Figure, error) {
	var waits []time.Duration
	for range times {
		began := time.Now()
		got, err := answer()
		waits = append(waits, time.Since(began))
		if err = cmp.Or(err, expect("the answer", got, want)); err != nil {
			return Figure{}, err
		}
	}
	return percentile(waits, 0.5), nil
}

func percentile(waits []time.Duration, share float64) Figure {
	slices.Sort(waits)
	return Figure{Value: waits[int(share*float64(len(waits)-1))].Seconds() * 1000, Unit: "ms"}
}

func (r *run) query() error { return r.queryAs("A query with no index") }

func (r *run) queryAs(what string) error {
	slot := r.data.docs[0].slot
	want := r.data.keysWithSlot(slot)
	took, err := median(slowRepeats, want, func() (keys string, _ error) {
		for doc, err := range r.node.client.Query(r.ctx, api.Search{Prefix: workload.DocumentsPrefix, Where: fmt.Appendf(nil, `{"slot":%q}`, slot)}) {
			if err != nil {
				return "", err
			}
			keys += doc.Key + "\n"
		}
		return keys, nil
	})
	if err != nil {
		return err
	}
	// The empty text keeps it from reading the table by its key.
	return r.report(what, took, r.postgresAnswers(slowRepeats, `SELECT key, doc FROM docs WHERE doc->>'slot' = '`+slot+`' ORDER BY key || ''`, want))
}

func (r *run) totals() error { return r.totalsAs("Totals by a field") }

func (r *run) totalsAs(what string) error {
	want := r.data.weightsByStatus()
	took, err := median(slowRepeats, want, func() (lines string, _ error) {
		totals, err := r.node.client.Totals(r.ctx, api.TotalsQuery{Prefix: workload.DocumentsPrefix, GroupBy: "status", Sum: []string{"weight"}})
		for _, g := range totals.Groups {
			lines += fmt.Sprintf("%s %d %s\n", g.Value[1:len(g.Value)-1], g.Count, g.Sum["weight"])
		}
		return lines, err
	})
	if err != nil {
		return err
	}
	return r.report(what, took, r.postgresAnswers(slowRepeats, `SELECT concat_ws(' ', status, count(*), sum(weight)) FROM
		(SELECT doc->>'status' AS status, (doc->'weight')::numeric AS weight FROM docs) AS fields GROUP BY status ORDER BY status`, want))
}

func (r *run) sort() error {
	built, err := r.node.time(r.buildIndex)
	if err == nil {
		err = r.report("Building an index of two fields", built, r.inPostgres("PostgreSQL", func(db *postgres) (Figure, error) {
			return (*server)(nil).time(func() error {
				return db.exec(r.ctx, `CREATE INDEX lightest ON docs ((doc->>'status'), ((doc->'weight')::numeric), key); ANALYZE docs`)
			})
		}))
	}
	if err == nil {
		err = r.first20()
	}
	if err == nil {
		err = r.node.client.DeleteIndex(r.ctx, "lightest")
	}
	if err == nil && r.postgresOnce != nil {
		err = r.postgresOnce.exec(r.ctx, `DROP INDEX lightest`)
	}
	return err
}

func (r *run) buildIndex() error {
	index, err := r.node.client.PutIndex(r.ctx, "lightest", api.IndexSpec{Fields: []string{"status", "weight"}})
	for ; err == nil && index.State != api.IndexReady; index, err = r.node.client.Index(r.ctx, "lightest") {
		time.Sleep(10 * time.Millisecond)
	}
	return err
}

func (r *run) first20() error {
	status := r.data.docs[0].status
	want := r.data.lightest(status, 20)
	q := api.Search{Prefix: workload.DocumentsPrefix, Where: fmt.Appendf(nil, `{"status":%q}`, status), Sort: []string{"weight"}, Limit: 20}
	took, err := median(quickRepeats, want, func() (keys string, _ error) {
		page, err := r.node.client.QueryPage(r.ctx, q)
		for _, doc := range page.Docs {
			keys += doc.Key + "\n"
		}
		return keys, err
	})
	if err != nil {
		return err
	}
	return r.report("The first 20 of a sort", took, r.postgresAnswers(quickRepeats,
		`SELECT key, doc FROM docs WHERE doc->>'status' = '`+status+`' ORDER BY (doc->'weight')::numeric, key LIMIT 20`, want))
}

// edited asks again once every document has a change that no epoch holds. PostgreSQL's are left as they were.
func (r *run) edited() error {
	for docs := range slices.Chunk(r.data.docs, api.MaxBatchEdits) {
		var edits []api.Edit
		for _, doc := range docs {
			edits = append(edits, api.Edit{Op: api.Increment, Key: doc.key, Doc: []byte(`{"moves":1}`)})
		}
		if _, err := r.node.client.Batch(r.ctx, edits); err != nil {
			return err
		}
	}
	r.node.awaitIdle()
	if err := r.queryAs("That query, when every document has been edited since the epoch"); err != nil {
		return err
	}
	return r.totalsAs("Those totals, likewise")
}
