package derived_test

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// doomed spans several sectors, and the log can mend only one.
var doomed = func() (text string) {
	for range 100 {
		text += rand.Text()
	}
	return text
}()

// files reads a running depot's folder until two readings agree. One alone may mix moments, as no crash does.
func (d *depot) files() (files map[string][]byte) {
	nodetest.Eventually(d.T, "the folder stands still", func() bool {
		var readings [2]map[string][]byte
		for i := range readings {
			readings[i] = map[string][]byte{}
			d.must(nil, fs.WalkDir(os.DirFS(d.DataDir()), ".", func(path string, _ fs.DirEntry, err error) error {
				if content, err := os.ReadFile(filepath.Join(d.DataDir(), path)); err == nil {
					readings[i][path] = content
				}
				return err
			}))
		}
		files = readings[0]
		return maps.EqualFunc(files, readings[1], bytes.Equal)
	})
	return files
}

// crash leaves a depot stopped, with its files as they were just before. Every copy of a text in them is zeroed.
func (d *depot) crash(spoiled string, beforeStop ...func()) {
	image := fstest.MapFS{}
	for path, content := range d.files() {
		for piece := range slices.Chunk([]byte(spoiled), 20) { // as it may be compressed here and there
			if bytes.Contains(content, piece) {
				content = bytes.ReplaceAll(content, piece, make([]byte, len(piece)))
			}
		}
		image[path] = &fstest.MapFile{Data: content}
	}
	for _, f := range beforeStop {
		f()
	}
	d.Stop()
	d.must(nil, os.RemoveAll(d.DataDir()))
	d.must(nil, os.CopyFS(d.DataDir(), image))
}

// wantRepairing requires that nothing which covers m/own answers without it, while other documents are served.
func (d *depot) wantRepairing() {
	d.Helper()
	c := client.New(d.URL, client.WithRetryFor(0))
	nodetest.Eventually(d.T, "other documents are served", func() bool {
		_, _, err := c.Get(d.Context(), "m/00000")
		return err == nil
	})
	if _, _, err := c.Get(d.Context(), "m/own"); api.CodeOf(err) != api.CodeRepairing {
		d.Fatalf("a read gets %v", err)
	}
	for range 200 { // the index may be in any state
		if page, err := c.QueryPage(d.Context(), api.Search{Prefix: "m/", Where: []byte(`{"ship":"Ada"}`)}); api.CodeOf(err) != api.CodeRepairing {
			d.Fatalf("a query by the index %q gets %d documents, %v", page.Index, len(page.Docs), err)
		}
		if page, err := c.Changes(d.Context(), "m/", d.cursor, 0); api.CodeOf(err) != api.CodeRepairing && !page.More {
			d.Fatalf("the feed gives %+v, %v", page.Changes, err)
		}
	}
	if page, err := c.QueryPage(d.Context(), api.Search{Prefix: "m/0", Where: []byte(`{"ship":"Bea"}`)}); err != nil || len(page.Docs) != 3 {
		d.Errorf("a query of other documents gets %d, %v", len(page.Docs), err)
	}
}

// indexedPair is two converged depots, of which the first has its tables ready.
func indexedPair(t *testing.T) (alpha, beta *depot) {
	t.Parallel()
	alpha = newDepot(t, nodetest.Found(t))
	alpha.fill(3, func(int) string { return `{"ship":"Bea"}` })
	alpha.declare("by-ship", "ship", "tons")
	alpha.declare("by-moves", "moves")
	beta = newDepot(t, alpha.Join("beta"))
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	nodetest.Eventually(t, "both vote", func() bool {
		alpha.must(alpha.Client.Compact(t.Context()))
		status, err := alpha.Client.Status(t.Context())
		return err == nil && len(status.Voters) == 2
	})
	// A checkpoint follows each swap. It must be over, or it would move the writes to be damaged out of the log.
	alpha.Stop()
	alpha.Start()
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	alpha.awaitIndexes(2)
	alpha.pull()
	return alpha, beta
}

func (d *depot) awaitMended(other *depot) {
	d.Helper()
	other.Start()
	nodetest.Eventually(d.T, "the write shows", func() bool {
		_, _, err := d.Node.Get(d.Context(), "m/own")
		return err == nil
	})
	d.checkQueries(false)
	d.checkFeed()
	d.awaitIndexes(2)
	d.checkQueries(true)
}

func TestAStrandedWriteIsNotLeftOut(t *testing.T) {
	alpha, beta := indexedPair(t)
	beta.Stop()
	alpha.put("other", `{"text":"`+doomed+`"}`)
	alpha.put("m/own", `{"ship":"Ada"}`)
	alpha.crash(doomed)
	alpha.Start()
	alpha.wantRepairing()
	alpha.awaitMended(beta)
}

func TestAWriteWhoseDocumentWasLostIsNotLeftOut(t *testing.T) {
	alpha, beta := indexedPair(t)
	beta.put("m/own", `{"text":"`+doomed+`"}`)
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	beta.Stop()
	alpha.must(alpha.Client.Patch(t.Context(), "m/own", map[string]string{"ship": "Ada"}))
	alpha.crash(doomed)
	alpha.Start()
	alpha.wantRepairing()
	alpha.awaitMended(beta)
}

func TestDamageToTheSpareFileRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	d.pull()
	d.Stop()
	file, err := os.OpenFile(filepath.Join(d.DataDir(), "derived", "SPARE"), os.O_WRONLY, 0)
	d.must(nil, err)
	d.must(file.WriteAt([]byte{1}, 5000))
	d.must(nil, file.Close())
	d.Start()
	d.checkFeed()
	if status, _ := d.Client.Status(t.Context()); len(status.Alarms) == 0 {
		t.Error("there is no alarm")
	}
}
