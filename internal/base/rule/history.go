package rule

import (
	"encoding/json"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidewater-freight/tideline/api"
)

// A history is declared among the rules, since it too binds the node that takes a write, and must reach partial leaves.

// HistoryPrefix starts the name of its setting. No rule's name has a slash. The setting with only that name says that there has been one.
const HistoryPrefix = "history/"

// History is a declaration as it is stored.
type History struct {
	Name string `json:"-"`
	api.HistorySpec
	// ID is new each time that it is set or changed.
	ID string `json:"id"`
	// KeepMillis is zero for ever.
	KeepMillis int64 `json:"-"`
}

// Text is the value of the setting.
func (h History) Text() string {
	text, _ := json.Marshal(h) // strings always encode
	return string(text)
}

// ValidateHistory says what is wrong with a new one.
func ValidateHistory(name string, spec api.HistorySpec) error {
	switch keep, err := time.ParseDuration(spec.Keep); {
	case !validName.MatchString(name):
		return api.Errorf(api.CodeBadRequest, "a history's name is 1 to 64 letters, digits, dots, dashes and underscores")
	case len(spec.Prefix) > api.MaxKeyBytes || !utf8.ValidString(spec.Prefix):
		return api.Errorf(api.CodeBadRequest, "a prefix is at most %d bytes of UTF-8", api.MaxKeyBytes)
	case spec.Keep != "" && (err != nil || keep < time.Second || len(spec.Keep) > 32):
		return api.Errorf(api.CodeBadRequest, `keep is a time of a second or more, such as "43800h" for five years. Leave it out to keep records for ever`)
	}
	return nil
}

func (s *Set) addHistory(name, text string) {
	h := History{Name: name}
	if s.HasHadHistories = true; name != "" && json.Unmarshal([]byte(text), &h) == nil {
		keep, _ := time.ParseDuration(h.Keep) // or else it is for ever
		h.KeepMillis = keep.Milliseconds()
		s.Histories = append(s.Histories, h)
	}
}

// Records reports whether any history is about a key, and the longest that one keeps its records, as in [History.KeepMillis].
func (s *Set) Records(key string) (keepMillis int64, isRecorded bool) {
	for i := range s.Histories {
		switch h := &s.Histories[i]; {
		case !strings.HasPrefix(key, h.Prefix):
		case h.KeepMillis == 0:
			return 0, true
		default:
			keepMillis, isRecorded = max(keepMillis, h.KeepMillis), true
		}
	}
	return keepMillis, isRecorded
}

// HistoryIDs are in the order of their names.
func (s *Set) HistoryIDs() (ids []string) {
	for i := range s.Histories {
		ids = append(ids, s.Histories[i].ID)
	}
	return ids
}
