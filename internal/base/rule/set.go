package rule

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/internal/base/share"
)

// Set is all the rules that a node enforces. The zero Set has none.
type Set struct {
	Rules []*Rule // by name
	// IDs has those of Rules, and of any that are about keys which the node does not hold. It is sorted.
	IDs      []string
	prefixes share.Prefixes

	Histories       []History // by name
	HasHadHistories bool
}

// hidden starts the name of a setting that tells a partial leaf nothing but an id. No rule's name does.
const hidden = "#"

// ParseSet reads the group of settings. It passes over any rule that this release does not understand, and so leaves out its id.
func ParseSet(group string) *Set {
	var settings map[string]string
	_ = json.Unmarshal([]byte(group), &settings) // an absent group has none
	s := new(Set)
	var prefixes []string
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if id, isHidden := strings.CutPrefix(name, hidden); isHidden {
			s.IDs = append(s.IDs, id)
		} else if history, isHistory := strings.CutPrefix(name, HistoryPrefix); isHistory {
			s.addHistory(history, settings[name])
		} else if r, err := parse(name, settings[name]); err == nil {
			s.Rules, s.IDs, prefixes = append(s.Rules, r), append(s.IDs, r.ID), append(prefixes, r.Prefix)
		}
	}
	slices.Sort(s.IDs)
	s.prefixes = share.PrefixesOf(prefixes...)
	return s
}

// Within returns the group as a partial leaf may see it, which is never empty. Other rules would name their prefixes and fields.
func Within(group string, keys share.Prefixes) string {
	told := map[string]string{}
	for name, text := range gjson.Parse(group).ForEach {
		if keys.Meets(gjson.Get(text.Str, "prefix").Str) {
			told[name.Str] = text.Str
		} else if !strings.HasPrefix(name.Str, HistoryPrefix) {
			told[hidden+gjson.Get(text.Str, "id").Str] = ""
		}
	}
	text, _ := json.Marshal(told) // strings always encode
	return string(text)
}

// Covers reports whether any rule is about a key.
func (s *Set) Covers(key string) bool { return s != nil && s.prefixes.Has(key) }

// Check refuses a write that breaks a rule, naming the first. It also returns the work that it took, in steps of about 15 ns.
func (s *Set) Check(w Write) (work int64, _ error) {
	var doc []byte
	render := w.Doc
	w.Doc = func() []byte {
		if doc == nil {
			doc = render()
		}
		return doc
	}
	for _, r := range s.Rules {
		if !strings.HasPrefix(w.Key, r.Prefix) {
			continue
		}
		more, err := r.check(w)
		if work += more; err != nil {
			return work, err
		}
	}
	return work, nil
}
