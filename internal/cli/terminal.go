package cli

import (
	"fmt"
	"io"
	"os"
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

func isEscaped(r rune) bool { return unicode.IsControl(r) && r != '\n' && r != '\t' }

var controlEscapes = func() *strings.Replacer {
	var pairs []string
	for r := range rune(unicode.MaxLatin1) {
		if isEscaped(r) {
			pairs = append(pairs, string(r), fmt.Sprintf(`\u%04x`, r))
		}
	}
	return strings.NewReplacer(pairs...)
}()

// beginsControl has the first bytes of those.
var beginsControl = func() (first [256]bool) {
	for r := range rune(unicode.MaxLatin1) {
		first[string(r)[0]] = first[string(r)[0]] || isEscaped(r)
	}
	return first
}()

// mayHaveControls is far quicker than the replacer, and nearly all text has none.
func mayHaveControls(b []byte) bool {
	for _, c := range b {
		if beginsControl[c] {
			return true
		}
	}
	return false
}

func (h *harmless) Write(b []byte) (int, error) {
	if !h.begun && !mayHaveControls(b) {
		return h.out.Write(b)
	}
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

// verbatim is standard output for text that is meant to be read back, which escapes would lengthen. Only a file is spared them, since a pipe may end at a terminal.
func (c *call) verbatim() io.Writer {
	if file, ok := c.binary.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return c.binary
		}
	}
	return c.stdout
}
