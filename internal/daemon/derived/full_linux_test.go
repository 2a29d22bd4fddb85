package derived_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestFeedIsServedOnAFullDisk(t *testing.T) {
	dir := nodetest.OnSmallDisk(t)
	if dir == "" {
		return
	}
	d := newDepot(t, nodetest.Found(t))
	write := func(round int) { d.fill(2000, func(i int) string { return fmt.Sprintf(`{"ship":%d}`, round*i) }) }

	// The first request ever comes when the disk is full, and its cursor goes on when there is room.
	write(1)
	free := nodetest.FillDisk(t, dir)
	d.checkFeed()
	free()
	write(2)
	d.checkFeed()
	d.Stop()
	d.Start()
	d.declare("by-ship", "ship", "tons")
	d.declare("by-moves", "moves")
	d.awaitIndexes(2)
	d.checkFeed()

	// A cursor that was issued on the full disk outlasts a stop there. The documents then
	// change back to what the database on the disk last had for them.
	write(3)
	d.must(d.Client.Delete(t.Context(), "m/00007"))
	d.put("m/new", `{}`)
	free = nodetest.FillDisk(t, dir)
	d.checkFeed()
	d.checkQueries(false)
	newDepot(t, d.Depot).checkFeed()
	d.crash("", free)
	d.Start()
	write(2)
	d.must(d.Client.Delete(t.Context(), "m/new"))
	d.checkFeed()
	d.awaitIndexes(2)
	d.checkQueries(true)
}

// longKeys is documents whose rows take 9 MB in each feed, and which are under many prefixes of "m/".
func longKeys() (keys []string) {
	rng := rand.NewChaCha8([32]byte{})
	for range 4500 {
		noise := make([]byte, 490)
		_, _ = rng.Read(noise) // it cannot fail
		keys = append(keys, "m/------------"+hex.EncodeToString(noise))
	}
	slices.Sort(keys)
	return keys
}

func (d *depot) editAll(op api.Op, keys []string, doc string) {
	for some := range slices.Chunk(keys, api.MaxBatchEdits) {
		var edits []api.Edit
		for _, key := range some {
			edits = append(edits, api.Edit{Op: op, Key: key, Doc: []byte(doc)})
		}
		d.must(d.Client.Batch(d.Context(), edits))
	}
}

// spendTheSpare reads so many feeds from the start, each of which has all the documents.
func (d *depot) spendTheSpare(feeds, docs int) {
	for i := range feeds {
		seen := map[string]bool{}
		for page := (api.Changes{More: true}); page.More; {
			var err error
			page, err = d.Client.Changes(d.Context(), "m/-"+strings.Repeat("-", i), page.Next, api.MaxPageLimit)
			d.must(nil, err)
			for _, change := range page.Changes {
				seen[change.Key] = true
			}
		}
		if len(seen) != docs {
			d.Fatalf("feed %d gave %d of %d documents", i, len(seen), docs)
		}
	}
}

func (d *depot) wantLevelCopy() {
	d.Helper()
	if d.pull(); !maps.Equal(d.copy, d.scan()) {
		d.Fatalf("the copy has %d documents, and differs from the node's %d", len(d.copy), len(d.scan()))
	}
}

func TestFeedsOfAnySizeAreServedOnAFullDisk(t *testing.T) {
	dir := nodetest.OnSmallDisk(t)
	if dir == "" {
		return
	}
	d, keys := newDepot(t, nodetest.Found(t)), longKeys()
	d.editAll(api.Put, keys[:1500], `{"v":0}`)
	d.checkFeed()
	d.editAll(api.Put, keys[200:], `{"v":1}`)
	d.editAll(api.Delete, keys[:100], `{}`)
	free := nodetest.FillDisk(t, dir)
	d.spendTheSpare(12, len(keys)-100) // whose rows would take more than the memory that stands in for the disk
	d.checkFeed()
	late := newDepot(t, d.Depot)
	late.wantLevelCopy()
	onFullDisk := &depot{T: t, Depot: d.Depot, copy: maps.Clone(d.copy), cursor: d.cursor}

	// No row says that the clients have these as they are: they change back, come back, or go with no row.
	free()
	d.editAll(api.Put, keys[200:210], `{"v":0}`)
	d.editAll(api.Put, keys[:10], `{"v":0}`)
	d.editAll(api.Delete, keys[4000:4010], `{}`)
	d.wantLevelCopy()
	d.Node.TryTheDiskAgain()
	d.Node.MissChanges()
	d.editAll(api.Put, keys[200:205], `{"v":1}`)
	d.editAll(api.Put, keys[210:220], `{"v":0}`)
	d.editAll(api.Delete, keys[4010:4020], `{}`)
	for d.Node.Bypasses() {
		time.Sleep(10 * time.Millisecond)
	}
	d.Stop()
	d.Start()
	for _, client := range []*depot{d, late, onFullDisk} {
		client.wantLevelCopy()
		client.checkFeed()
	}
}

func TestACursorThatNoRowBearsOutIsRefusedAfterARestart(t *testing.T) {
	dir := nodetest.OnSmallDisk(t)
	if dir == "" {
		return
	}
	d, keys := newDepot(t, nodetest.Found(t)), longKeys()
	d.editAll(api.Put, keys, `{}`)
	free := nodetest.FillDisk(t, dir)
	d.spendTheSpare(8, len(keys))
	d.checkFeed()
	free()
	d.must(nil, d.Node.SaveAndForget())
	d.editAll(api.Delete, keys[:10], `{}`)
	if _, err := d.Client.Changes(t.Context(), "m/", d.cursor, 10); api.CodeOf(err) != api.CodeCursorGone {
		d.wantLevelCopy() // the node may have been quick enough to make the rows
	}
}

// forbidWrites fails every write to a file by this process. The log has its last word first, since its failure would outlast the test.
func (d *depot) forbidWrites() (allow func()) {
	d.must(nil, d.Node.SyncLog())
	var usual syscall.Rlimit
	d.must(nil, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	d.must(nil, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: usual.Max}))
	return func() { d.must(nil, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual)) }
}

// Each opening has every feed compare all its rows again, which can take longer than the wait between two.
func TestFeedsStayOpenOnADiskThatHasRoomAndTakesNoWrites(t *testing.T) {
	if nodetest.OnSmallDisk(t) == "" { // for a process of its own
		return
	}
	d := newDepot(t, nodetest.Found(t))
	d.checkFeed()
	d.put("m/last", `{}`)
	allow := d.forbidWrites()
	d.Node.Tables.TryTheDiskAgain()
	d.checkFeed()
	if reopened, err := d.Node.Tables.TendLate(); reopened || err != nil {
		t.Errorf("they were opened again: %v", err)
	}
	allow()
	nodetest.Eventually(t, "they go back to the disk", func() bool {
		_, err := d.Node.Tables.TendLate()
		return err == nil && !d.Node.Tables.Forked()
	})
	d.checkFeed()
}

func TestFeedsOutliveAPassingErrorOnADiskThatTakesNoWrites(t *testing.T) {
	if nodetest.OnSmallDisk(t) == "" { // for a process of its own
		return
	}
	d := newDepot(t, nodetest.Found(t))
	d.checkFeed()
	d.put("m/last", `{}`)
	defer d.forbidWrites()()
	d.Node.Tables.TryTheDiskAgain()
	d.checkFeed()
	d.must(nil, d.Node.Tables.Fail(syscall.EMFILE))
	_, err := d.Node.Tables.TendLate()
	if err = errors.Join(err, d.Node.Tables.Failure()); err != nil {
		t.Fatalf("they are still out of use: %v", err)
	}
	d.checkFeed()
}
