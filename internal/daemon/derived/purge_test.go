package derived_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestAnIndexedValueThatHasGoneLeavesTheDiskWithinADay(t *testing.T) {
	t.Parallel()
	const secret = "zq71-Xw9k-0pLm"
	d := newDepot(t, nodetest.Found(t))
	onDisk := func() bool {
		names, _ := filepath.Glob(filepath.Join(d.DataDir(), "derived", "*")) // the pattern is valid
		for _, name := range names {
			if text, _ := os.ReadFile(name); bytes.Contains(text, []byte(secret)) { // it may have just been deleted
				return true
			}
		}
		return false
	}
	d.put("m/1", `{"ship":"`+secret+`"}`)
	d.must(d.Client.PutIndex(d.Context(), "ships", api.IndexSpec{Prefix: "m/", Fields: []string{"ship"}}))
	nodetest.Eventually(t, "the index has the value", onDisk)
	d.awaitIndexes(1) // a key is in the journal before it can be counted
	keys := d.Node.Keys()
	d.must(d.Client.Delete(d.Context(), "m/1"))
	nodetest.Eventually(t, "the index has dropped it", func() bool { return d.Node.Keys() < keys })
	if !onDisk() {
		t.Fatal("it has gone too soon to show anything")
	}
	d.must(nil, d.Node.Age(d.Context(), 20*time.Hour))
	nodetest.Eventually(t, "it has left the disk", func() bool { return !onDisk() })
}
