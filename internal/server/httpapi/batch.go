package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// parseBatch reads the body of a batch. It is strict about names, because a
// misspelt condition would otherwise make a write unconditional.
func parseBatch(body []byte) ([]api.Edit, error) {
	if !utf8.Valid(body) { // the decoder would quietly repair a key
		return nil, api.Errorf(api.CodeBadRequest, "the batch is not UTF-8")
	}
	var batch struct {
		Edits editList `json:"edits"`
	}
	dec := strictDecoder(body)
	if err := dec.Decode(&batch); api.CodeOf(err) != "" {
		return nil, err
	} else if err != nil {
		return nil, api.Errorf(api.CodeBadRequest, `a batch is {"edits": [...]}: %v`, err)
	}
	if _, err := dec.Token(); err != io.EOF {
		return nil, api.Errorf(api.CodeBadRequest, "more follows the batch")
	}
	if len(batch.Edits) == 0 {
		return nil, api.Errorf(api.CodeBadRequest, "the batch has no edits")
	}
	return batch.Edits, nil
}

// editList stops decoding at the limit, where a plain slice would first
// allocate millions of empty edits.
type editList []api.Edit

func (l *editList) UnmarshalJSON(data []byte) error {
	dec := strictDecoder(data)
	if open, _ := dec.Token(); open != json.Delim('[') {
		return errors.New(`"edits" is not a list`)
	}
	for dec.More() {
		if len(*l) == api.MaxBatchEdits {
			return api.Errorf(api.CodeTooLarge, "the batch has over %d edits", api.MaxBatchEdits)
		}
		start := dec.InputOffset()
		var e sentEdit
		err := dec.Decode(&e)
		if err == nil {
			err = e.readOptions()
		}
		if err == nil {
			err = checkEdit(&e.Edit, data[start:dec.InputOffset()])
		}
		if err != nil {
			return api.Errorf(api.CodeBadRequest, "edit %d: %v", len(*l), err)
		}
		*l = append(*l, e.Edit)
	}
	return nil
}

// sentEdit keeps the text of an edit's optional members, to tell one that is empty from one that was left out.
type sentEdit struct {
	api.Edit
	SentIfMatch  json.RawMessage `json:"if_match"`
	SentIfAbsent json.RawMessage `json:"if_absent"`
	SentTTL      json.RawMessage `json:"ttl"`
}

// readOptions decodes those members. An empty one is perhaps an unset variable, which
// must not make a write unconditional, or a hold last for ever.
func (e *sentEdit) readOptions() error {
	return cmp.Or(readOption("if_match", e.SentIfMatch, &e.IfMatch), readOption("if_absent", e.SentIfAbsent, &e.IfAbsent), readOption("ttl", e.SentTTL, &e.TTL))
}

func readOption(name string, text json.RawMessage, into any) error {
	switch string(text) {
	case "":
		return nil
	case `""`, "null":
		return fmt.Errorf("%q is empty: give it a value, or leave it out", name)
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%q: %w", name, err)
	}
	return nil
}

// checkEdit checks and tidies an edit that was decoded from text.
func checkEdit(e *api.Edit, text []byte) (err error) {
	switch e.Op {
	case api.Put, api.Patch, api.Increment:
	case api.Delete:
		e.Doc = nil
	default:
		return errors.New(`"op" must be "put", "patch", "increment" or "delete"`)
	}
	if wire.AlteredByJSON(e.Key, text) {
		return errors.New("the key is not Unicode")
	}
	if e.IfMatch != "" {
		e.IfMatch, err = parseVersions(string(e.IfMatch))
	}
	return err
}

func strictDecoder(data []byte) *json.Decoder {
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.DisallowUnknownFields()
	return dec
}
