package selector

import (
	"errors"
	"io"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"

	"github.com/tidwall/gjson"
)

const (
	// maxRegexBytes bounds a selector's regular expressions together. A few bytes of text can ask for a million steps.
	maxRegexBytes = 16 << 20
	// stepBytes is what one step takes, in the program and in the machine that runs it.
	stepBytes = 160
)

// compiling lets one expression be read at a time. Its size is not known until then,
// and 64 KiB of Unicode classes take a hundred megabytes for that moment.
var compiling sync.Mutex

func (s *Selector) regexCondition(text string) (test, error) {
	compiling.Lock()
	defer compiling.Unlock()
	parsed, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, err
	}
	steps, runes := sizeOf(parsed)
	if s.regexBytes += steps*stepBytes + runes*4; s.regexBytes > maxRegexBytes {
		return nil, errors.New("the selector's regular expressions are too large, once their repeats are multiplied out")
	}
	// The empty group keeps Go from making a second program, which has a copy of every class for every step.
	pattern, err := regexp.Compile("()" + text)
	return func(m *Meter, v gjson.Result) bool { return v.Type == gjson.String && m.Match(pattern, steps, v.Str) }, err
}

// Match is [regexp.Regexp.MatchString], for a pattern of about so many steps. Its answer means nothing if the meter has stopped.
func (m *Meter) Match(pattern *regexp.Regexp, steps int, text string) bool {
	if len(text) < checkEvery/steps {
		return m.spend(steps*len(text)) && pattern.MatchString(text)
	}
	return pattern.MatchReader(&meteredText{strings.NewReader(text), m, steps})
}

// sizeOf is about how many steps an expression compiles to, and how many runes its classes hold.
// Go refuses repeats that come to over 1,000 together, so neither can overflow.
func sizeOf(re *syntax.Regexp) (steps, runes int) {
	steps, runes = 1, len(re.Rune)
	if re.Op == syntax.OpLiteral {
		steps = len(re.Rune)
	}
	for _, sub := range re.Sub {
		subSteps, subRunes := sizeOf(sub)
		steps, runes = steps+subSteps, runes+subRunes
	}
	switch re.Op {
	case syntax.OpRepeat:
		steps *= max(re.Min, re.Max, 1)
	case syntax.OpCapture, syntax.OpAlternate:
		steps += len(re.Sub)
	}
	return steps, runes
}

// meteredText ends early if its meter stops, which is the only way to interrupt a match.
type meteredText struct {
	text  *strings.Reader
	meter *Meter
	steps int // that each rune may cost
}

func (t *meteredText) ReadRune() (r rune, size int, err error) {
	if !t.meter.spend(t.steps) {
		return 0, 0, io.EOF
	}
	return t.text.ReadRune()
}
