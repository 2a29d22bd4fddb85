package roster

import (
	"encoding/hex"
	"encoding/json"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Issuer names what has made a token: a node by its name, or a certificate by its serial number.
type Issuer struct{ Name, Serial string }

// WithTokenCut adds to the patch of a removal, or of the revocation of a serial number, a clock that covers the tokens
// which that issuer is known to have made. Any other token of its is void, whoever brings it.
func WithTokenCut(doc []byte, by Writer, serial string, known clock.Vector) []byte {
	var fields map[string]any
	_ = json.Unmarshal(doc, &fields) // this package has made it
	fields["token_cuts"] = map[string]string{clock.WriterID(by).String() + " " + serial: hex.EncodeToString(known.Append(nil))}
	_, doc = patch("", fields)
	return doc
}

// TokenCuts returns all those of each issuer.
func (r Roster) TokenCuts() map[Issuer][]clock.Vector {
	cuts := map[Issuer][]clock.Vector{}
	for _, m := range r {
		for label, text := range m.TokenCuts {
			var issuer Issuer
			if _, issuer.Serial, _ = strings.Cut(label, " "); issuer.Serial == "" {
				issuer.Name = m.Name
			}
			encoded, _ := hex.DecodeString(text) // what cannot be read covers nothing
			cuts[issuer] = append(cuts[issuer], clock.ReadVector(wire.NewReader(string(encoded))))
		}
	}
	return cuts
}
