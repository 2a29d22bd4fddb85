package extract

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// ErrRefused marks changes that a partial leaf's credential does not allow.
var ErrRefused = errors.New("the leaf's credential does not allow it")

// CheckSpans says why an upstream must not take some spans from a partial leaf, if it must not. It then
// refuses them whole: to drop some rows would leave two nodes with equal clocks and different documents.
func CheckSpans(v *view.View, leaf string, s share.Share, spans []crdt.Span) error {
	g, known := guard{keys: keys{Share: s}, view: v, leaf: leaf}, map[clock.WriterID]bool{}
	for _, span := range spans {
		introduction, err := g.checkRows(span)
		if err == nil && !known[span.Writer] {
			known[span.Writer], err = true, g.checkWriter(span.Writer, introduction)
		}
		if err != nil {
			return cmp.Or(g.failure, err)
		}
	}
	return nil
}

type guard struct {
	keys
	view *view.View
	leaf string
	// failure is the first at reading a listing.
	failure error
}

// checkRows also returns the entries with which the span's writer gives its name, if it has those.
func (g *guard) checkRows(span crdt.Span) (introduction []crdt.Entry, err error) {
	introductionKey := view.IntroductionKey(span.Writer)
	rows := wire.NewReader(span.Rows)
	for rows.Len() > 0 {
		var e crdt.Entry
		key := crdt.ReadRow(rows, &e)
		if rows.Err() != nil || e.Writer != span.Writer {
			return nil, wire.ErrMalformed
		}
		written, isBookkeeping := crdt.Bookkeeping(key, &e)
		if key == introductionKey && e.Seq == 1 {
			introduction = append(introduction, e)
		} else if !isBookkeeping && !g.mayList(key, &e) {
			written = []string{key}
		}
		for _, key := range written {
			if g.checkWrite(key) != nil {
				return nil, fmt.Errorf("the change %s writes %.100q, and %w", e.Dot(), key, ErrRefused)
			}
		}
	}
	return introduction, nil
}

// checkWriter goes by the writer's first change: the upstream's copy if it has one, and otherwise the span's.
func (g *guard) checkWriter(w clock.WriterID, introduction []crdt.Entry) (err error) {
	if g.view.Covers(clock.Dot{Writer: w, Seq: 1}) {
		if introduction, err = g.view.Entries(view.IntroductionKey(w)); err != nil {
			return err
		}
	}
	var text string
	if found := crdt.Resolve(crdt.Squash(introduction), crdt.Committed{w: 1}); found.Exists() {
		text = string(found.JSON())
	}
	name := gjson.Get(text, "node").Str
	if _, want := view.Introduction(w, name); text != string(want) || !g.mayHaveBeen(name) {
		return fmt.Errorf("a change is by the writer %s, which is not %s, and %w", w, g.leaf, ErrRefused)
	}
	return nil
}

// listing is what operators have said of a name.
type listing struct {
	Writer  string
	Removed bool
	Revoked map[string]bool
}

func (g *guard) listingOf(name string) (l listing) {
	doc, err := g.view.Stored(view.RosterPrefix + name)
	if g.failure = cmp.Or(g.failure, err); doc.Doc != nil {
		g.failure = cmp.Or(g.failure, json.Unmarshal(doc.Doc, &l))
	}
	return l
}

// mayHaveBeen reports whether a name is the leaf's, or one that its disk may have had: a removed leaf comes back under a new one.
func (g *guard) mayHaveBeen(name string) bool {
	if name == g.leaf {
		return true
	}
	l := g.listingOf(name)
	return l.Removed && l.Writer == ""
}

// mayList reports whether a row belongs in the leaf's own listing. It may report that damage has taken some of its writes, and repeat
// a removal or a revocation that the listing has already. With anything else it could give itself a vote, or undo its removal.
func (g *guard) mayList(key string, e *crdt.Entry) bool {
	name, isListing := strings.CutPrefix(key, view.RosterPrefix)
	if !isListing || e.Guarded || !g.mayHaveBeen(name) {
		return false
	}
	field := e.Path.Pointer()
	if e.Kind == crdt.Create || strings.HasPrefix(field+"/", "/losses/") {
		return true
	}
	l := g.listingOf(name)
	if e.Kind == crdt.Object {
		return field == "/revoked" && len(l.Revoked) > 0
	}
	serial, isRevocation := strings.CutPrefix(field, "/revoked/")
	isSaid := field == "/removed" && l.Removed || isRevocation && l.Revoked[serial]
	return isSaid && e.Kind == crdt.Value && e.Value == "true" && len(e.CausalContext) == 0
}
