package front

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A depot that has yet to hear of a revocation passes on what the revoked one writes. That must not give a thief a token.
// So each token says who made it, and a revocation or a removal says which of those it knew. See journal 390.

// SetSerial gives the front that of the node's present certificate. It must come before any client.
func (f *Front) SetSerial(serial func() string) { f.serial = serial }

// SetTokenCuts is given [roster.Roster.TokenCuts].
func (f *Front) SetTokenCuts(cuts map[roster.Issuer][]clock.Vector) { f.tokenCuts.Store(&cuts) }

// signed adds this node's name and certificate to the description of a new token.
func (f *Front) signed(description *string) *string {
	var fields map[string]any
	if description == nil || f.serial == nil || json.Unmarshal([]byte(*description), &fields) != nil {
		return description
	}
	fields["issuer"], fields["issuer_serial"] = f.self.Name, f.serial()
	text, _ := json.Marshal(fields) // it has just been parsed
	return new(string(text))
}

func issuersOf(description string) []roster.Issuer {
	return []roster.Issuer{{Name: gjson.Get(description, "issuer").Str}, {Serial: gjson.Get(description, "issuer_serial").Str}}
}

// eachMaking visits the change that made each of some tokens.
func eachMaking(v *view.View, tokens map[string]string, visit func(hash string, made clock.Dot)) error {
	entries, err := v.Entries(SettingsKey(TokenSettings))
	for i := range entries {
		if e := &entries[i]; e.Kind == crdt.Value && tokens[e.Path.Names()[0]] != "" {
			visit(e.Path.Names()[0], e.Dot())
		}
	}
	return err
}

// dropVoid takes out the tokens that lie beyond a cut of their issuer's.
func (f *Front) dropVoid(v *view.View, tokens map[string]string) error {
	cuts := f.tokenCuts.Load()
	if cuts == nil || len(*cuts) == 0 {
		return nil
	}
	return eachMaking(v, tokens, func(hash string, made clock.Dot) {
		for _, issuer := range issuersOf(tokens[hash]) {
			if slices.ContainsFunc((*cuts)[issuer], func(cut clock.Vector) bool { return !cut.Covers(made) }) {
				delete(tokens, hash)
			}
		}
	})
}

// shutOut is [Front.amend] for a patch that removes or revokes an issuer.
func (f *Front) shutOut(ctx context.Context, issuer roster.Issuer, decide amendment) error {
	return f.amend(ctx, func(list roster.Roster, voters []epoch.Voter) (key string, patch []byte, err error) {
		if key, patch, err = decide(list, voters); err != nil {
			return "", nil, err
		}
		known := clock.Vector{}
		_, err = f.Read(func(v *view.View) error {
			tokens, err := f.settingsIn(v, TokenSettings)
			return cmp.Or(err, eachMaking(v, tokens, func(hash string, made clock.Dot) {
				if slices.Contains(issuersOf(tokens[hash]), issuer) {
					known.Raise(made)
				}
			}))
		})
		if err != nil { // damage must not hold up the revocation, and a short cut would void honest tokens
			return key, patch, nil //nolint:nilerr // as above
		}
		return key, roster.WithTokenCut(patch, roster.Writer(f.self.Writer), issuer.Serial, known), nil
	})
}
