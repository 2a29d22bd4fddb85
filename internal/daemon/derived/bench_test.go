package derived_test

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
)

var benchDocs = flag.Int("docs", 100_000, "how many documents BenchmarkTables has")

// manifests yields documents of about 1.3 KB. Each ship has 200 of them, far apart.
func manifests(count int) io.Reader {
	r, w := io.Pipe()
	go func() {
		out := bufio.NewWriter(w)
		rng := rand.New(rand.NewPCG(5, 6))
		for i := range count {
			fmt.Fprintf(out, `{"key":"m/%08d","doc":{"ship":"ship-%d","tons":%d,"moves":0,"status":"idle","cargo":"`, i, i%(count/200), rng.IntN(100))
			for range 200 {
				fmt.Fprintf(out, "w%04d ", rng.IntN(1+rng.IntN(3000)))
			}
			fmt.Fprintln(out, `"}}`)
		}
		w.CloseWithError(out.Flush())
	}()
	return r
}

// BenchmarkTables reports what each stage of an index's and a feed's life costs. Run it with -benchtime 1x.
func BenchmarkTables(b *testing.B) {
	must := func(_ any, err error) {
		b.Helper()
		if err != nil {
			b.Fatal(err)
		}
	}
	ctx, dir := b.Context(), b.TempDir()
	must(nil, credential.NewSwarm(dir))
	must(nil, credential.Enroll(dir, "alpha"))
	cfg := node.Config{DataDir: filepath.Join(dir, "data"), CredentialFile: filepath.Join(dir, "alpha.pem"), Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
	must(node.Init(ctx, node.InitConfig{DataDir: cfg.DataDir, CredentialFile: cfg.CredentialFile, Import: manifests(*benchDocs)}))
	n, err := node.Start(cfg)
	must(nil, err)
	defer func() { n.Close() }()

	timed := func(unit string, f func()) {
		began := time.Now()
		f()
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	query := func(ship int) {
		found := 0
		for q := (api.Search{Prefix: "m/", Where: fmt.Appendf(nil, `{"ship":"ship-%d"}`, ship), Limit: 1000}); ; {
			page, err := n.Query(ctx, q)
			must(nil, err)
			found += len(page.Docs)
			if page.Next == nil {
				break
			}
			q.After = *page.Next
		}
		if found != 200 {
			b.Fatalf("found %d", found)
		}
	}
	awaitIndex := func() {
		for list, _ := n.Indexes(ctx); len(list) == 0 || list[0].State != api.IndexReady; list, _ = n.Indexes(ctx) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	cursor := ""
	pull := func(want int) {
		for more := true; more; {
			page, err := n.Changes(ctx, api.Query{Prefix: "m/", After: cursor, Limit: 1000})
			must(nil, err)
			cursor, more = page.Next, page.More
			want -= len(page.Changes)
		}
		if want != 0 {
			b.Fatalf("the feed is out by %d", want)
		}
	}

	timed("s/unindexed-query", func() { query(0) })
	must(nil, n.PutIndex(ctx, "by-ship", api.IndexSpec{Prefix: "m/", Fields: []string{"ship"}}))
	timed("s/index-build", awaitIndex)
	var waits []time.Duration
	for i := range 200 {
		began := time.Now()
		query(i * 37 % (*benchDocs / 200)) // a new ship each time, so that its documents are not cached
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	b.ReportMetric(waits[100].Seconds()*1e3, "ms/query-p50")
	b.ReportMetric(waits[198].Seconds()*1e3, "ms/query-p99")
	timed("s/first-feed", func() { pull(*benchDocs) })
	var edits []api.Edit
	for i := range 1000 {
		edits = append(edits, api.Edit{Op: api.Increment, Key: fmt.Sprintf("m/%08d", i*(*benchDocs/1000)), Doc: []byte(`{"moves":1}`)})
	}
	must(n.Write(ctx, edits, ""))
	timed("s/feed-of-1000", func() { pull(1000) })

	must(nil, n.Close())
	n, err = node.Start(cfg)
	must(nil, err)
	timed("s/index-after-restart", awaitIndex)
	timed("s/feed-after-restart", func() { pull(0) })
}
