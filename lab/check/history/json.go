package history

import (
	"bytes"
	"encoding/json"
	"maps"
)

// An Object is a JSON object whose numbers are json.Number. Nil is an absent document.
type Object = map[string]any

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
	Value       Object                `json:"doc"`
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
	Value  Object `json:"doc"`
	Node   string `json:"node"`
	Time   string `json:"time"`
}

func (e Entry) lostClaim() bool { return e.Reason == "lost-claim" }

func (e Entry) orphaned() bool { return e.Reason == "orphaned" }

// An Epoch names a committed snapshot.
type Epoch struct {
	Number uint64 `json:"number"`
	Hash   string `json:"hash"`
	Parent string `json:"parent,omitempty"`
}

// Decode parses JSON, keeping the exact digits of numbers.
func Decode(data []byte, into any) error {
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.UseNumber()
	return dec.Decode(into)
}

// Canonical renders decoded JSON so that equal values give equal strings.
func Canonical(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic("history: a value that is not JSON: " + err.Error())
	}
	return string(text)
}

// content is all that a read shows of the document, but for its finality.
func (d Doc) content() string {
	d.Final = false
	return Canonical(d)
}

// An edit is a write's effect on one key.
type edit struct {
	Op  string `json:"op"`
	Key string `json:"key"`
	Doc Object `json:"doc"`
}

// apply returns what the edit makes of doc, if it races nothing.
func (e edit) apply(doc Object) Object {
	switch e.Op {
	case "put":
		return e.Doc
	case "patch":
		return overlay(doc, e.Doc, func(_, v any) any { return v })
	case "increment":
		return overlay(doc, e.Doc, func(old, v any) any { return json.Number(Canonical(integer(old) + integer(v))) })
	}
	return nil
}

// overlay is RFC 7396, with leaf deciding what becomes of each value patched.
func overlay(doc, patch Object, leaf func(old, v any) any) Object {
	out := Object{}
	maps.Copy(out, doc)
	for name, v := range patch {
		switch v := v.(type) {
		case nil:
			delete(out, name)
		case Object:
			out[name] = overlay(object(out[name]), v, leaf)
		default:
			out[name] = leaf(out[name], v)
		}
	}
	return out
}

// object returns v if it is an object, and otherwise nil.
func object(v any) Object {
	o, _ := v.(Object)
	return o
}

// integer returns v if it is an integer, and otherwise 0.
func integer(v any) int64 {
	n, _ := v.(json.Number)
	i, _ := n.Int64()
	return i
}
