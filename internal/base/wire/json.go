package wire

import (
	"bytes"
	"strings"
	"unicode/utf8"
)

// AlteredByJSON reports whether s, decoded from text by encoding/json, has a U+FFFD
// that the text does not. That is what the decoder makes of half a surrogate
// pair, and a key that it has so repaired is another key.
func AlteredByJSON(s string, text []byte) bool {
	return strings.ContainsRune(s, utf8.RuneError) && !bytes.ContainsRune(text, utf8.RuneError) &&
		!bytes.Contains(bytes.ToLower(text), []byte(`\ufffd`))
}
