package rules

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// reportPrefix and a site's name are the key of its report. That has a [Mark] under the id of each rule that it enforces.
const reportPrefix = crdt.SystemPrefix + "enforcing/"

// Mark names a site's writes from before a rule: an epoch's number, and then its last changes beyond that, all separated by commas.
type Mark string

// MarkOf names those from before a watershed.
func MarkOf(w store.Watershed) Mark {
	text := strconv.FormatUint(w.Epoch, 10)
	for _, last := range w.Last {
		text += "," + last.String()
	}
	return Mark(text)
}

func (m Mark) parse() (epoch uint64, last []clock.Dot, err error) {
	number, changes, hasChanges := strings.Cut(string(m), ",")
	if epoch, err = strconv.ParseUint(number, 10, 64); err == nil && hasChanges {
		last, err = front.ParseChange(changes)
	}
	return epoch, last, err
}

// IsHeld reports whether a view has all of those writes.
func (m Mark) IsHeld(v *view.View) bool {
	epoch, last, err := m.parse()
	return err == nil && epoch <= v.Epoch().Number && !slices.ContainsFunc(last, func(d clock.Dot) bool { return !v.Covers(d) })
}

// readKept returns, by site, the ids of the rules that it enforces and for which a view holds its earlier writes.
func readKept(ctx context.Context, v *view.View) (map[string][]string, error) {
	kept := map[string][]string{}
	for q := (api.Query{Prefix: reportPrefix, Limit: api.MaxPageLimit}); ; {
		page, err := v.ScanSystem(ctx, q)
		if err != nil {
			return nil, fmt.Errorf("read which sites enforce the rules: %w", err)
		}
		for _, doc := range page.Docs {
			site := doc.Key[len(reportPrefix):]
			for id, earlier := range gjson.ParseBytes(doc.Doc).ForEach {
				if Mark(earlier.Str).IsHeld(v) {
					kept[site] = append(kept[site], id.Str)
				}
			}
		}
		if page.Next == nil {
			return kept, nil
		}
		q.After = *page.Next
	}
}

// statement is what a site has to report.
type statement struct {
	site    string
	ids     []string
	earlier Mark
}

// record adds to a site's report whatever that lacks, which is usually nothing. It takes only the ids
// of rules that this node has, and reports whether those were all.
func (b Book) record(s statement) (isWhole bool, err error) {
	set, err := b.Store.Rules()
	if err != nil {
		return false, err
	}
	v, err := b.Store.View()
	if err != nil {
		return false, err
	}
	defer v.Close()
	doc, err := v.Stored(reportPrefix + s.site)
	if err != nil {
		return false, err
	}
	reported, patch := gjson.ParseBytes(doc.Doc).Map(), map[string]*Mark{}
	isWhole = true
	for _, id := range s.ids {
		old, isReported := reported[id]
		delete(reported, id)
		switch {
		case !slices.Contains(set.IDs, id):
			isWhole = false
		case !isReported:
			patch[id] = &s.earlier
		case !Mark(old.Str).IsHeld(v) && s.earlier.IsHeld(v): // the site has lost some of those writes, so they would be awaited for ever
			patch[id] = &s.earlier
		}
	}
	if len(patch) == 0 {
		return isWhole, nil
	}
	for id := range reported { // those of rules that have gone leave only now, so that dropping a rule costs the sites nothing
		patch[id] = nil
	}
	text, _ := json.Marshal(patch) // strings always encode
	_, err = b.Store.WriteSystem(reportPrefix+s.site, text)
	return isWhole, err
}
