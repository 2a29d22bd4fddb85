package extract

import (
	"errors"
	"fmt"
	"strings"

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
	k, known := keys{Share: s}, map[clock.WriterID]bool{}
	for _, span := range spans {
		introduction, err := k.checkRows(leaf, span)
		if err == nil && !known[span.Writer] {
			known[span.Writer], err = true, checkWriter(v, leaf, span.Writer, introduction)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRows also returns the entries with which the span's writer gives its name, if it has those.
func (k *keys) checkRows(leaf string, span crdt.Span) (introduction []crdt.Entry, err error) {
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
		} else if !isBookkeeping && !reportsLoss(leaf, key, &e) {
			written = []string{key}
		}
		for _, key := range written {
			if k.checkWrite(key) != nil {
				return nil, fmt.Errorf("the change %s writes %.100q, and %w", e.Dot(), key, ErrRefused)
			}
		}
	}
	return introduction, nil
}

// checkWriter goes by the writer's first change: the upstream's copy if it has one, and otherwise the span's.
func checkWriter(v *view.View, leaf string, w clock.WriterID, introduction []crdt.Entry) (err error) {
	if v.Covers(clock.Dot{Writer: w, Seq: 1}) {
		if introduction, err = v.Entries(view.IntroductionKey(w)); err != nil {
			return err
		}
	}
	_, want := view.Introduction(w, leaf)
	if found := crdt.Resolve(crdt.Squash(introduction), crdt.Committed{w: 1}); !found.Exists() || string(found.JSON()) != string(want) {
		return fmt.Errorf("a change is by the writer %s, which is not %s, and %w", w, leaf, ErrRefused)
	}
	return nil
}

// reportsLoss reports whether a row is part of a leaf's report that damage has taken some of its writes.
// That is all that it may put in its listing: with the rest it could give itself a vote, or undo its removal.
func reportsLoss(leaf, key string, e *crdt.Entry) bool {
	return key == view.RosterPrefix+leaf && !e.Guarded && (e.Kind == crdt.Create || strings.HasPrefix(e.Path.Pointer()+"/", "/losses/"))
}
