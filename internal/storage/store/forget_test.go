package store_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// The merge keeps notes beside a document's values: of removals, claims, sums and deadlines. None of them may
// keep a value, and few a name. Each here is a word that is used once.
func TestTwoEpochsLeaveNoWordThatDoesNotShow(t *testing.T) {
	word := regexp.MustCompile(`(name|value)\d+x`)
	for seed := range uint64(300) {
		d, dice := newDepot(t, seed), rand.New(rand.NewPCG(seed, 0))
		endEpoch := func() {
			noError(t, d.CloseTotals())
			noError(t, d.compactBy(epoch.Plan{Time: d.cfg.Wall().UnixMilli()}))
		}
		var story []string
		for n := range 2 + dice.IntN(12) {
			name := fmt.Sprintf("name%dx", n-dice.IntN(n+1))
			e := []api.Edit{
				{Op: api.Put, Doc: fmt.Appendf(nil, `{%q:"value%dx"}`, name, n)},
				{Op: api.Patch, Doc: fmt.Appendf(nil, `{%q:"value%dx"}`, name, n)},
				{Op: api.Patch, Doc: fmt.Appendf(nil, `{"in":{%q:"value%dx"}}`, name, n)},
				{Op: api.Patch, Doc: fmt.Appendf(nil, `{%q:null}`, name)},
				{Op: api.Patch, Doc: []byte(`{"in":null}`)},
				{Op: api.Increment, Doc: fmt.Appendf(nil, `{%q:1}`, name)},
				{Op: api.Delete},
			}[dice.IntN(7)]
			e.Key, e.IfMatch = "a", []api.Condition{"", "*"}[dice.IntN(2)]
			if e.Op != api.Delete && dice.IntN(6) == 0 {
				e.TTL = api.TTLOf(time.Hour.Milliseconds())
			}
			edits := []api.Edit{e, {Op: api.Increment, Key: "b", Doc: []byte(`{"n":1}`)}}[:1+dice.IntN(2)]
			if _, err := d.Write(edits, ""); err == nil { // some conditions are false
				story = append(story, fmt.Sprintf("%s %s if %q for %q, in a batch of %d", e.Op, e.Doc, e.IfMatch, e.TTL, len(edits)))
			}
			if dice.IntN(3) == 0 {
				endEpoch()
				story = append(story, "an epoch")
			}
		}
		endEpoch()
		endEpoch()

		v, err := d.View()
		noError(t, err)
		doc, _ := v.Get("a") // it may have been deleted
		var kept string
		for c, more := v.Snapshot.Cursor(), true; more; {
			if more = c.Seek(c.Key() + "\x00"); more {
				kept += fmt.Sprintf("\n%q %+v", c.Key(), withoutTracesOfFields(c.Entries()))
			}
		}
		v.Close()
		for _, w := range word.FindAllString(kept, -1) {
			if !strings.Contains(string(doc.Doc), w) {
				t.Fatalf("seed %d: the document is %s, and the snapshot has %s, after\n%s\n%s", seed, doc.Doc, w, strings.Join(story, "\n"), kept)
			}
		}
		noError(t, d.Close())
	}
}

// withoutTracesOfFields leaves out the names that docs/security.md says stay: those of a field that was claimed or counted
// in, or removed under a deadline. A depot that has been away may yet send a write that must be judged by them.
// See journal/bugs/removed-fields-names-stay-in-backups.md.
func withoutTracesOfFields(entries []crdt.Entry) []crdt.Entry {
	for i := range entries {
		if e := &entries[i]; e.Kind == crdt.Claim || e.Kind >= crdt.Shard {
			e.Path = ""
		} else if e.Kind == crdt.Touch {
			e.Value = regexp.MustCompile(`name\d+x`).ReplaceAllString(e.Value, "")
		}
	}
	return entries
}
