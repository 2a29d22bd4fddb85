// Package jsonvalue compares JSON texts by what they mean.
//
// Values are kept as the text that was sent, and JSON libraries spell one value in many ways:
// "ø" or "\u00f8", 1.50 or 1.5, an object's members in any order. A client that reads a
// document and puts it back has not changed the fields that its library respelt.
package jsonvalue

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// MaxDepth is the deepest nesting that is compared by meaning.
const MaxDepth = 64

// Same reports whether two texts spell one JSON value. Numbers are compared
// exactly, and never rounded. The empty text equals only itself.
func Same(a, b string) bool {
	if a == b || a == "" || b == "" {
		return a == b
	}
	if a[0] == '"' && !strings.Contains(a, `\`) && !strings.Contains(b, `\`) {
		return false // most values: there is nothing to respell
	}
	if differInADigit(a, b) {
		return false
	}
	x, y := speller{rest: a}, speller{rest: b}
	return x.value(0) == y.value(0)
}

// differInADigit reports whether that is the first difference between two texts, in which no power, escape or order of members could make up for it.
func differInADigit(a, b string) bool {
	i := 0
	for i < min(len(a), len(b))-1 && a[i] == b[i] {
		i++
	}
	return a[i] != b[i] && a[i]-'0' < 10 && b[i]-'0' < 10 && !mayBeRespelt(a) && !mayBeRespelt(b)
}

func mayBeRespelt(text string) bool {
	for i := range len(text) {
		if c := text[i]; c == 'e' || c == 'E' || c == '\\' || c == '{' {
			return true
		}
	}
	return false
}

// SameDigits reports whether two texts that are the [Same] also spell their numbers alike.
func SameDigits(a, b string) bool {
	x, y := speller{a, true}, speller{b, true}
	return a == b || x.value(0) == y.value(0)
}

// speller gives each JSON value one spelling, which need not be JSON. It makes
// no sense of text that is not valid, but comes to its end.
type speller struct {
	rest        string
	keepsDigits bool
}

// skipBlanks passes white space and separators, and reports whether anything is left.
func (s *speller) skipBlanks() bool {
	s.rest = strings.TrimLeft(s.rest, " \t\r\n,:")
	return s.rest != ""
}

func (s *speller) value(depth int) string {
	if !s.skipBlanks() {
		return ""
	}
	first := s.rest[0]
	switch {
	case first == '"':
		return strconv.Quote(s.text())
	case (first == '[' || first == '{') && depth <= MaxDepth:
		return s.container(depth)
	}
	n := 1 + strings.IndexAny(s.rest[1:], " \t\r\n,]}")
	if n == 0 {
		n = len(s.rest)
	}
	word := s.rest[:n]
	s.rest = s.rest[n:]
	if !s.keepsDigits && (first == '-' || '0' <= first && first <= '9') {
		return SpellNumber(word)
	}
	return word
}

// container spells an array, or an object with its members in order.
func (s *speller) container(depth int) string {
	type member struct{ name, value string }
	var members []member
	opening := s.rest[:1]
	for s.rest = s.rest[1:]; s.skipBlanks() && s.rest[0] != ']' && s.rest[0] != '}'; {
		var m member
		if opening == "{" {
			m.name = s.value(depth + 1)
		}
		m.value = s.value(depth + 1)
		members = append(members, m)
	}
	s.rest = s.rest[min(1, len(s.rest)):]
	if opening == "{" {
		slices.SortStableFunc(members, func(a, b member) int { return strings.Compare(a.name, b.name) })
	}
	out := []byte(opening)
	for _, m := range members {
		out = append(append(append(out, m.name...), m.value...), ',')
	}
	return string(append(out, ')'))
}

// text takes a string, and undoes its escapes. Half of a surrogate pair stays apart from
// every other character, where a general decoder would turn them all into U+FFFD.
func (s *speller) text() string {
	var out []byte
	for s.rest = s.rest[1:]; s.rest != "" && s.rest[0] != '"'; {
		if r, ok := s.codeUnit(); ok {
			out = s.appendCharacter(out, r)
			continue
		}
		c := s.rest[0]
		if c == '\\' && len(s.rest) > 1 {
			s.rest = s.rest[1:]
			c = s.rest[0]
			if i := strings.IndexByte("bfnrt", c); i >= 0 {
				c = "\b\f\n\r\t"[i]
			}
		}
		out, s.rest = append(out, c), s.rest[1:]
	}
	s.rest = s.rest[min(1, len(s.rest)):]
	return string(out)
}

// appendCharacter adds the character that starts with a code unit, and takes its other half if it has one.
func (s *speller) appendCharacter(out []byte, r rune) []byte {
	if !utf16.IsSurrogate(r) {
		return utf8.AppendRune(out, r)
	}
	ahead := *s
	if low, _ := ahead.codeUnit(); utf16.DecodeRune(r, low) != utf8.RuneError {
		*s = ahead
		return utf8.AppendRune(out, utf16.DecodeRune(r, low))
	}
	return append(out, 0xff, byte(r>>8), byte(r))
}

// codeUnit takes an escape such as \u00f8, if one is next.
func (s *speller) codeUnit() (r rune, ok bool) {
	if len(s.rest) < 6 || !strings.HasPrefix(s.rest, `\u`) {
		return 0, false
	}
	n, err := strconv.ParseUint(s.rest[2:6], 16, 16)
	if err == nil {
		s.rest = s.rest[6:]
	}
	return rune(n), err == nil
}

// SpellNumber writes a number as its significant digits and a power of ten.
func SpellNumber(text string) string {
	unsigned := strings.TrimPrefix(text, "-")
	mantissa, power, hasPower := strings.Cut(strings.ToLower(unsigned), "e")
	exponent, err := strconv.ParseInt(power, 10, 32)
	if hasPower && err != nil {
		return text // no library writes such a power, so it is left as it is
	}
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	significant := strings.TrimRight(digits, "0")
	if significant == "" {
		return "0"
	}
	exponent += int64(len(digits) - len(significant) - len(fraction))
	return text[:len(text)-len(unsigned)] + significant + "e" + strconv.FormatInt(exponent, 10)
}
