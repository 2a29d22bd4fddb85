// Package rule decides whether a write keeps the swarm's rules. It does no I/O.
//
// The rules are a group of settings: a JSON object with the text of a [Setting] under each name.
// A [Set] is that object, parsed. Nothing here changes once it is made, so all of it is safe for concurrent use.
package rule

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
)

const (
	// maxRegexBytes bounds the memory of one rule's regular expressions, which every node keeps.
	maxRegexBytes = 256 << 10
	// maxWork bounds the test of one document by one rule, at about half a second. Other writers may be waiting.
	maxWork = 1 << 25
)

// Setting is a rule as it is stored.
type Setting struct {
	api.RuleSpec
	// ID is new each time that the rule is set or changed. Sites say by it what they enforce.
	ID string `json:"id"`
}

// Text is the value of the setting.
func (s Setting) Text() string {
	var text bytes.Buffer
	enc := json.NewEncoder(&text)
	enc.SetEscapeHTML(false)
	_ = enc.Encode(s) // its selector has been parsed
	return string(bytes.TrimSpace(text.Bytes()))
}

// Says reports whether the text of a setting is that of a rule, whatever its id.
func Says(text string, spec api.RuleSpec) bool {
	return text == Setting{spec, gjson.Get(text, "id").Str}.Text()
}

// Rule is one that this release can enforce.
type Rule struct {
	Name string
	Setting
	clauses []clause
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// Validate says what is wrong with a new rule, in words for whoever set it.
func Validate(name string, spec api.RuleSpec) error {
	switch {
	case !validName.MatchString(name):
		return api.Errorf(api.CodeBadRequest, "a rule's name is 1 to 64 letters, digits, dots, dashes and underscores")
	case len(spec.Prefix) > api.MaxKeyBytes || !utf8.ValidString(spec.Prefix):
		return api.Errorf(api.CodeBadRequest, "a prefix is at most %d bytes of UTF-8", api.MaxKeyBytes)
	case spec.Require == nil && !spec.CreateOnly:
		return api.Errorf(api.CodeBadRequest, `a rule needs a selector in "require", or "create_only": true`)
	case spec.Require != nil && !(json.Valid(spec.Require) && gjson.ParseBytes(spec.Require).IsObject()):
		return api.Errorf(api.CodeBadRequest, `require: a selector is a JSON object, such as {"kg": {"$type": "number"}}`)
	case len(Setting{RuleSpec: spec}.Text()) > api.MaxRuleBytes:
		return api.Errorf(api.CodeTooLarge, "a rule has at most %d bytes of JSON; split it into several with one prefix", api.MaxRuleBytes)
	}
	whole, err := selector.Parse(spec.Require)
	if err == nil {
		_, err = selector.Parse(Violators(spec)) // which is one level deeper
	}
	if err == nil && whole.RegexBytes() > maxRegexBytes {
		err = errors.New("its regular expressions are too large for a rule, once their repeats are multiplied out")
	}
	if err != nil {
		return api.Errorf(api.CodeBadRequest, "require: %v", err)
	}
	return nil
}

// Violators is the selector of the documents that break a rule. It is nil if none can.
func Violators(spec api.RuleSpec) json.RawMessage {
	if spec.Require == nil {
		return nil
	}
	return fmt.Appendf(nil, `{"$not":%s}`, spec.Require)
}

// parse fails for a setting that has anything which this release does not know, and so could not enforce.
func parse(name, text string) (r *Rule, err error) {
	r = &Rule{Name: name}
	dec := json.NewDecoder(bytes.NewReader([]byte(text)))
	dec.DisallowUnknownFields()
	if err := dec.Decode(&r.Setting); err != nil {
		return nil, err
	}
	r.clauses, err = clausesOf(gjson.ParseBytes(r.Require), nil)
	return r, err
}

// Write is what one write does to one document, all its edits taken together.
type Write struct {
	Key             string
	Existed, Exists bool
	// Doc returns the document as it would then be.
	Doc func() []byte
}

var errTooCostly = errors.New("the test takes too long")

// check also returns the work that it took, as a [selector.Meter] counts.
func (r *Rule) check(w Write) (work int64, _ error) {
	switch {
	case r.CreateOnly && !w.Exists:
		return 0, r.broken(w.Key, "", "documents there cannot be deleted")
	case r.CreateOnly && w.Existed:
		return 0, r.broken(w.Key, "", "it exists, and documents there can only be created")
	case !w.Exists:
		return 0, nil
	}
	var meter selector.Meter
	meter.Check = func() error {
		if meter.Work() > maxWork {
			return errTooCostly
		}
		return nil
	}
	for _, c := range r.clauses {
		switch passes, err := c.test.Matches(&meter, w.Doc()); {
		case err != nil:
			return meter.Work(), r.broken(w.Key, c.field, "it is too large to be tested against "+c.text)
		case !passes:
			return meter.Work(), r.broken(w.Key, c.field, "it must match "+c.text)
		}
	}
	return meter.Work(), nil
}

func (r *Rule) broken(key, field, why string) error {
	where := ""
	if field != "" {
		where = fmt.Sprintf(" in the field %.200q", field)
	}
	problem := api.Errorf(api.CodeRuleBroken, "%.200q would break the rule %s%s: %.400s", key, r.Name, where, why)
	problem.Rule, problem.Key, problem.Field = r.Name, key, field
	return problem
}
