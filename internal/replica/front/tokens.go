package front

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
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

// TokenHashes lists the tokens that this node honours, in order.
func (f *Front) TokenHashes() ([]string, error) {
	tokens, err := f.Settings(TokenSettings)
	return slices.Sorted(maps.Keys(tokens)), err
}

// HeldTokens describes a few of those.
func (f *Front) HeldTokens(hashes []string) (held []HeldToken, err error) {
	_, err = f.Read(func(v *view.View) error {
		entries, err := v.Entries(SettingsKey(TokenSettings))
		for _, hash := range hashes {
			if i := slices.IndexFunc(entries, func(e crdt.Entry) bool { return e.Kind == crdt.Value && strings.Contains(string(e.Path), hash) }); i >= 0 {
				held = append(held, HeldToken{hash, entries[i].Dot(), entries[i].Incarnation})
			}
		}
		return err
	})
	return held, err
}

// RevokedAmong returns the hashes of the tokens that this node has had, and has no more.
// Unless it is sound, damage may have taken them, so it then passes on only what it has been told.
func (f *Front) RevokedAmong(held []HeldToken, sound func() bool) (revoked []string) {
	if len(held) == 0 {
		return nil
	}
	gone, wasSound := map[string]bool{}, sound()
	_, err := f.Read(func(v *view.View) error {
		tokens, err := f.settingsIn(v, TokenSettings)
		for _, t := range held {
			_, shows := tokens[t.Hash]
			gone[t.Hash] = !shows && v.Covers(t.Set) && v.Covers(t.Within)
		}
		return err
	})
	knows := err == nil && wasSound && sound()
	for _, t := range held {
		if _, told := f.revoked.Load(t.Hash); told || knows && gone[t.Hash] {
			revoked = append(revoked, t.Hash)
		}
	}
	return revoked
}

// NoteRevoked hides a token from [Front.Settings], though the change that revoked it has yet to arrive.
func (f *Front) NoteRevoked(hash string) { f.revoked.Store(hash, true) }

// ForgetRevoked leaves it to the node's own documents again. A token whose write a neighbour had given up for lost may have come back.
func (f *Front) ForgetRevoked() { f.revoked.Clear() }

// CheckHasTokens keeps a partial leaf from saying that the swarm has none.
func (f *Front) CheckHasTokens() error {
	if f.store.IsPartial() {
		return api.Errorf(api.CodeOutsideShare, "a partial leaf has none of the swarm's tokens; list them at a depot")
	}
	return nil
}
