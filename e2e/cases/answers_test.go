package cases

import (
	"bytes"
	"encoding/json"
)

// An object is a JSON object whose numbers are json.Number. Nil is an absent document.
type object = map[string]any

// An Answer has the fields of any of the API's answers.
type Answer struct {
	Doc
	Epoch   *Epoch   `json:"epoch"`
	Stale   *bool    `json:"stale"`
	Code    string   `json:"code"`
	Change  string   `json:"change"`
	Docs    []Doc    `json:"docs"`
	Entries []Entry  `json:"entries"`
	Next    *string  `json:"next"`
	Epochs  []Epoch  `json:"epochs"`
	Digest  string   `json:"digest"`
	Name    string   `json:"node"`
	State   string   `json:"state"`
	Clock   string   `json:"clock"`
	Voters  []string `json:"voters"`
	Alarms  []any    `json:"alarms"`

	Applied map[string]int64 `json:"applied"`
}

// A Doc is a document as a read shows it.
type Doc struct {
	Key         string                `json:"key"`
	Value       object                `json:"doc"`
	Version     string                `json:"version"`
	Conflicts   map[string][]Conflict `json:"conflicts,omitempty"`
	Quarantined []string              `json:"quarantined,omitempty"`
	Final       bool                  `json:"final"`
}

// A Conflict is a value that lost to a concurrent write of the same field.
type Conflict struct {
	Value any    `json:"value"`
	Node  string `json:"node"`
	Time  string `json:"time"`
}

// An Entry is an entry of the quarantine list.
type Entry struct {
	ID     string `json:"id"`
	Key    string `json:"key"`
	Reason string `json:"reason"`
	Value  object `json:"doc"`
	Node   string `json:"node"`
	Time   string `json:"time"`
}

// An Epoch names a committed snapshot.
type Epoch struct {
	Number uint64 `json:"number"`
	Hash   string `json:"hash"`
	Parent string `json:"parent,omitempty"`
}

// decode parses JSON, keeping the exact digits of numbers.
func decode(data []byte, into any) error {
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.UseNumber()
	return dec.Decode(into)
}

// canonical renders decoded JSON so that equal values give equal strings.
func canonical(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic("a value that is not JSON: " + err.Error())
	}
	return string(text)
}
