package resp

import (
	"errors"
	"math"
	"math/big"
	"math/rand/v2"
	"regexp"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// hscan is HSCAN key cursor [MATCH pattern] [COUNT n] [NOVALUES]. A document is
// small, so like Redis with a small hash it answers with all of it at once.
func hscan(r *request, args []string) error {
	if cursor, ok := parseInteger(args[1]); !ok || cursor < 0 {
		return refusal("ERR invalid cursor")
	}
	var pattern *glob
	withValues := true
	for options := args[2:]; len(options) > 0; {
		var err error
		switch option := strings.ToLower(options[0]); {
		case option == "novalues":
			withValues = false
			options = options[1:]
			continue
		case len(options) == 1:
			err = errSyntax
		case option == "match":
			_, pattern, err = compileGlob(options[1])
		case option == "count":
			_, err = parseCount(options[1])
		default:
			err = errSyntax
		}
		if err != nil {
			return err
		}
		options = options[2:]
	}
	answer := func(r *reply, m *selector.Meter, h hash) {
		var words []string
		for _, f := range h {
			if !pattern.matches(m, f.name) {
				continue
			}
			words = append(words, f.name)
			if withValues {
				words = append(words, f.value)
			}
		}
		r.array(2)
		r.text("0")
		r.texts(words)
	}
	if pattern == nil {
		return reading(func(r *reply, h hash, _ []string) { answer(r, nil, h) })(r, args)
	}
	r.plannedBytes += pattern.steps * stepBytes
	r.addStep(store.Step{Key: args[0], See: func(doc []byte) (bool, error) { return false, r.postpone(doc, answer) }})
	return nil
}

func parseCount(text string) (int64, error) {
	n, ok := parseInteger(text)
	if !ok || n < 1 {
		return 0, errSyntax
	}
	return n, nil
}

// hrandfield is HRANDFIELD key [count [WITHVALUES]]. A negative count allows repeats.
func hrandfield(r *request, args []string) error {
	if len(args) == 1 {
		return reading(oneRandomField)(r, args)
	}
	count, ok := parseInteger(args[1])
	withValues := len(args) == 3
	switch {
	case !ok:
		return errNotInteger
	case len(args) > 3 || withValues && !strings.EqualFold(args[2], "withvalues"):
		return errSyntax
	case count < -math.MaxInt64/2:
		return refusal("ERR value is out of range")
	}
	return reading(func(r *reply, h hash, _ []string) {
		order := rand.Perm(len(h))
		n := int(min(count, int64(len(h))))
		pick := func(i int) field { return h[order[i]] }
		if count < 0 {
			n = int(-count) * min(len(h), 1)
			pick = func(int) field { return h[rand.IntN(len(h))] }
		}
		if withValues && !r.resp3 {
			r.array(2 * n)
		} else {
			r.array(n)
		}
		for i := 0; i < n && r.checkSize() == nil; i++ {
			switch f := pick(i); {
			case !withValues:
				r.text(f.name)
			case r.resp3:
				r.texts([]string{f.name, f.value})
			default:
				r.text(f.name)
				r.text(f.value)
			}
		}
	})(r, args)
}

func oneRandomField(r *reply, h hash, _ []string) {
	if len(h) == 0 {
		r.null()
	} else {
		r.text(h[rand.IntN(len(h))].name)
	}
}

// errOvertaken says that a field changed between being read and being written.
var errOvertaken = errors.New("the field has changed")

// hincrbyfloat reads a field, adds to it and sets it. Counters hold only integers,
// so unlike HINCRBY this does not add up with the same command at other depots.
func (s *session) hincrbyfloat(args []string) error {
	key, name := args[0], args[1]
	if err := s.checkKeys(token.Write, key); err != nil {
		return err
	}
	amount, ok := parseFloat(args[2])
	if !ok {
		return refusal("ERR value is not a valid float")
	}
	// Guess that the field is absent. An attempt that finds otherwise learns its value for the next.
	old, exists := "", false
	for s.ctx.Err() == nil {
		sum, err := addFloat(old, exists, amount)
		if err != nil {
			return err
		}
		var p patch
		p.set(name, sum)
		body, _, err := p.finish()
		if err != nil {
			return err
		}
		t := &store.Transaction{Guard: s.guardOf(s.secret), Author: s.author(), Steps: []store.Step{{Key: key, Op: api.Patch, Doc: body, Refills: true, See: func(doc []byte) (bool, error) {
			value, found := hashOf(doc).get(name)
			if value != old || found != exists {
				old, exists = value, found
				return false, errOvertaken
			}
			return true, nil
		}}}}
		s.view = s.backend.Transact([]*store.Transaction{t})[0]
		if t.Err == nil {
			s.out.text(sum)
		}
		if !errors.Is(t.Err, errOvertaken) {
			return t.Err
		}
	}
	return api.Errorf(api.CodeUnavailable, "the node is stopping")
}

// Redis adds C's long doubles, which on x86 have this many bits and about this range.
const (
	floatBits   = 64
	maxFloatExp = 16384
)

// floatSyntax bounds the digits and the exponent, either of which could make parsing slow.
var floatSyntax = regexp.MustCompile(`^[+-]?((\d{1,1000}\.?\d{0,1000}|\.\d{1,1000})([eE][+-]?\d{1,4})?|[iI]nf)$`)

func parseFloat(text string) (*big.Float, bool) {
	if !floatSyntax.MatchString(text) {
		return nil, false
	}
	f, _, err := big.ParseFloat(text, 10, floatBits, big.ToNearestEven)
	return f, err == nil && f.MantExp(nil) <= maxFloatExp
}

func addFloat(old string, exists bool, amount *big.Float) (string, error) {
	if !exists {
		old = "0"
	}
	sum, ok := parseFloat(old)
	if !ok {
		return "", refusal("ERR hash value is not a float")
	}
	if amount.IsInf() {
		return "", refusal("ERR value is NaN or Infinity")
	}
	if sum.Add(sum, amount).IsInf() || sum.MantExp(nil) > maxFloatExp {
		return "", refusal("ERR increment would produce NaN or Infinity")
	}
	text := strings.TrimSuffix(strings.TrimRight(sum.Text('f', 17), "0"), ".")
	if text == "-0" {
		return "0", nil
	}
	return text, nil
}
