package view

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Withheld lists, in order, the keys of acknowledged writes that a view lacks because
// damage has stranded them: they follow a change that was lost. To answer for one of these
// documents would deny a client its own write. It also has the keys whose transactions cannot be judged,
// for damage to a document that they depend on. It is nearly always empty.
type Withheld []string

func (w Withheld) and(more []string) Withheld {
	switch {
	case len(more) == 0:
		return w
	case len(w) == 0:
		return more
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(w, more))))
}

// Check refuses a key that is withheld.
func (w Withheld) Check(key string) error {
	if _, found := slices.BinarySearch(w, key); found {
		return withheldError(key)
	}
	return nil
}

// CheckPrefix refuses an answer that speaks for all the documents under a prefix.
func (w Withheld) CheckPrefix(prefix string) error {
	return w.checkPage(api.Query{Prefix: prefix}, api.Page{})
}

// checkPage refuses a page that would pass over a withheld key.
func (w Withheld) checkPage(q api.Query, page api.Page) error {
	first, _ := slices.BinarySearch(w, max(q.Prefix, q.After+"\x00"))
	if first == len(w) || !strings.HasPrefix(w[first], q.Prefix) {
		return nil
	}
	if page.Next != nil && *page.Next < w[first] {
		return nil
	}
	return withheldError(w[first])
}

func (v *View) checkOwed(key string, s *crdt.State) error {
	return CheckOwed(key, s, v.Owed, v.OwedRefused)
}

// CheckOwed refuses to answer for a document without a write that the client is owed, and then sets refused unless that is nil.
// A node's own write never waits, unless damage has taken a peer's change that it builds on.
func CheckOwed(key string, s *crdt.State, owed clock.Vector, refused *atomic.Bool) error {
	if len(owed) > 0 && key < crdt.SystemPrefix && s.Waiting(owed) {
		if refused != nil {
			refused.Store(true)
		}
		return fmt.Errorf("a write to %q %w", key, errOwed)
	}
	return nil
}

var errOwed = fmt.Errorf("builds on a peer's change that was %w, and shows when that is back, or is listed by the next epoch", vfs.ErrDamaged)

// OwesAny reports whether any document is refused by [View.checkOwed]. It reads all of the overlay.
func (v *View) OwesAny(ctx context.Context) (bool, error) {
	for doc, err := range v.Overlay.Docs(ctx, "") {
		if err == nil && slices.ContainsFunc(doc.Entries, func(e crdt.Entry) bool { return v.Owed.Covers(e.Dot()) }) {
			_, err = v.Get(doc.Key)
		}
		if errors.Is(err, errOwed) {
			return true, nil
		} else if err != nil && v.Withheld.Check(doc.Key) == nil {
			return false, err
		}
	}
	return false, nil
}

// checkJudged refuses a key whose verdicts are guesses. Whatever resolves a document must heed that.
func (v *View) checkJudged(key string) error { return Withheld(v.verdicts.Spoilt).Check(key) }

func withheldError(key string) error {
	return fmt.Errorf("a write to %q depends on something that was %w, and waits for word from the other depots", key, vfs.ErrDamaged)
}
