package front

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// TokenSettings is the group that describes each swarm-wide token, under the hash of its secret. No hash is ever used again.
const TokenSettings = "tokens"

// HeldToken is a token that a node honours, and the two changes that another node needs in order to show it.
type HeldToken struct {
	Hash        string
	Set, Within clock.Dot
}

// HeldTokens lists those that this node honours.
func (f *Front) HeldTokens() (held []HeldToken, err error) {
	_, err = f.read(func(v *view.View) error {
		tokens, err := f.settingsIn(v, TokenSettings)
		if err != nil || len(tokens) == 0 {
			return err
		}
		entries, err := v.Entries(settingsKey(TokenSettings))
		for _, hash := range slices.Sorted(maps.Keys(tokens)) {
			if i := slices.IndexFunc(entries, func(e crdt.Entry) bool { return e.Kind == crdt.Value && strings.Contains(string(e.Path), hash) }); i >= 0 {
				held = append(held, HeldToken{hash, entries[i].Dot(), entries[i].Incarnation})
			}
		}
		return err
	})
	return held, err
}

// RevokedAmong returns the hashes of the tokens that this node has had, and has no more. A stale node says nothing: damage may have taken them.
func (f *Front) RevokedAmong(held []HeldToken) (revoked []string) {
	about, err := f.read(func(v *view.View) error {
		tokens, err := f.settingsIn(v, TokenSettings)
		for _, t := range held {
			if _, shows := tokens[t.Hash]; !shows && v.Covers(t.Set) && v.Covers(t.Within) {
				revoked = append(revoked, t.Hash)
			}
		}
		return err
	})
	if err != nil || about.Stale {
		return nil
	}
	return revoked
}

// NoteRevoked hides a token from [Front.Settings] until the node stops, though the change that revoked it has yet to arrive.
func (f *Front) NoteRevoked(hash string) { f.revoked.Store(hash, true) }
