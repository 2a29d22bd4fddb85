package replica

import (
	"context"
	"errors"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// A leaf's updates join changes across the cut, so it cannot count on folding an epoch, and fetches each. That would send it
// every new document twice. So if it holds many, it first gets the manifest, and folds what it has. It then fetches only the
// ranges that came out otherwise. See journal 883.

// guessing is the part of [leafing] that does so.
type guessing struct {
	// guessedAt is the last epoch for which it has.
	guessedAt epoch.ID
	guessFold chore
	// endOffer, unless it is nil, lets go of the guess.
	endOffer func()
}

// errGuessFirst ends a fetch once it has the manifest.
type errGuessFirst struct{ manifest *snapshot.Manifest }

func (errGuessFirst) Error() string { return "the leaf will fold what it has first" }

// wantsToGuess may be called on nil, at a full node.
func (l *leafing) wantsToGuess(id epoch.ID) bool {
	return l != nil && l.guessedAt != id && id.Number == l.r.epoch.Number+1 && l.r.manifest != nil && !l.r.damaged() &&
		(l.r.cfg.GuessEagerly || l.r.store.HasLongChanges())
}

// guesses takes the error that has ended a fetch, and reports whether that was to guess first.
func (l *leafing) guesses(id epoch.ID, why error) bool {
	var first errGuessFirst
	if !errors.As(why, &first) {
		return false
	}
	l.dropGuess()
	l.guessedAt = id
	var guess *snapshot.Snapshot
	parent := l.r.epoch
	l.guessFold.start(l.r, "fold the changes that this leaf has", func(ctx context.Context) error {
		guess, _ = l.r.store.GuessAt(ctx, parent, first.manifest.Plan()) // after a failure, it fetches all
		return nil
	}, func(error) {
		if guess != nil {
			l.endOffer = guess.Offer()
		}
	})
	return true
}

// tendGuess lets go of one that has had its use.
func (l *leafing) tendGuess() {
	if l.r.epoch.Number >= l.guessedAt.Number || l.target != l.guessedAt {
		l.dropGuess()
	}
}

func (l *leafing) dropGuess() {
	if l.endOffer != nil {
		l.endOffer()
	}
	l.endOffer = nil
}
