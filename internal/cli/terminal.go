package cli

import (
	"fmt"
	"io"
	"strings"
	"unicode"
)

// harmless escapes the control characters by which stored text could command a terminal. Within JSON, they keep their meaning.
type harmless struct {
	out io.Writer
	// begun says that the last write ended in controlLead, which was held back.
	begun bool
}

// controlLead is the first byte of the controls that take two.
const controlLead = "\xc2"

var controlEscapes = func() *strings.Replacer {
	var pairs []string
	for r := range rune(unicode.MaxLatin1) {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			pairs = append(pairs, string(r), fmt.Sprintf(`\u%04x`, r))
		}
	}
	return strings.NewReplacer(pairs...)
}()

func (h *harmless) Write(b []byte) (int, error) {
	text := string(b)
	if h.begun {
		text, h.begun = controlLead+text, false
	}
	if whole, begun := strings.CutSuffix(text, controlLead); begun {
		text, h.begun = whole, true
	}
	if _, err := io.WriteString(h.out, controlEscapes.Replace(text)); err != nil {
		return 0, err
	}
	return len(b), nil
}
