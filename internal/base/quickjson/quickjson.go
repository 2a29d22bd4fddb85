// Package quickjson does what encoding/json does, several times as fast on long documents. It is for the paths that carry many.
//
// It uses the library that is to become encoding/json/v2, with the options that keep the first version's rules.
// Whatever that refuses is given to encoding/json, so errors are the same too. No type here may have a [json.Number].
package quickjson

import (
	"bytes"
	"encoding/json"
	"io"
	"reflect"

	v2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	v1 "github.com/go-json-experiment/json/v1"
)

// sameRules leaves out only a second pass over the text, which gives the first version's errors.
var sameRules = v2.JoinOptions(v1.DefaultOptionsV1(), v1.ReportErrorsWithLegacySemantics(false), jsontext.EscapeForHTML(false))

// Unmarshal is [json.Unmarshal], into a pointer to a zero value.
func Unmarshal(text []byte, into any) error {
	if v2.Unmarshal(text, into, sameRules) == nil {
		return nil
	}
	reflect.ValueOf(into).Elem().SetZero()
	return json.Unmarshal(text, into)
}

// Marshal is [json.Marshal], but escapes nothing for the sake of HTML or JavaScript.
func Marshal(value any) ([]byte, error) {
	text, err := v2.Marshal(value, sameRules, jsontext.EscapeForJS(false))
	if err != nil {
		return json.Marshal(value)
	}
	return text, nil
}

// These stand for their namesakes in encoding/json.
type (
	Decoder = v1.Decoder
	Delim   = v1.Delim
)

// NewStrictDecoder returns a decoder that refuses unknown members. Its errors have types of their own.
func NewStrictDecoder(r io.Reader) *Decoder {
	decoder := v1.NewDecoder(r)
	decoder.DisallowUnknownFields()
	return decoder
}

// Compact is [json.Compact].
func Compact(text []byte) ([]byte, error) {
	compact, err := jsontext.AppendFormat(make([]byte, 0, len(text)), text,
		jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true), jsontext.PreserveRawStrings(true))
	if err == nil {
		return compact, nil
	}
	var slow bytes.Buffer
	err = json.Compact(&slow, text)
	return slow.Bytes(), err
}
