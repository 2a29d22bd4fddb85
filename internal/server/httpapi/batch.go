package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/quickjson"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// parseBatch reads the body of a batch. It is strict about names, because a
// misspelt condition would otherwise make a write unconditional.
func parseBatch(body []byte) ([]api.Edit, error) {
	if !utf8.Valid(body) { // the decoder would quietly repair a key
		return nil, api.Errorf(api.CodeBadRequest, "the batch is not UTF-8")
	}
	b := batchReader{body: body, Decoder: quickjson.NewStrictDecoder(bytes.NewReader(body))}
	if err := b.readObject(); api.CodeOf(err) != "" {
		return nil, err
	} else if err != nil {
		return nil, api.Errorf(api.CodeBadRequest, `a batch is {"edits": [...]}: %v`, err)
	}
	if _, err := b.Token(); err != io.EOF {
		return nil, api.Errorf(api.CodeBadRequest, "more follows the batch")
	}
	if len(b.edits) == 0 {
		return nil, api.Errorf(api.CodeBadRequest, "the batch has no edits")
	}
	return b.edits, nil
}

// batchReader decodes one edit at a time. So it stops at the limit, where a plain slice would first allocate
// millions of empty edits, and it scans the text half as often as a [json.Unmarshaler] would.
type batchReader struct {
	*quickjson.Decoder
	body  []byte
	edits []api.Edit
}

func (b *batchReader) readObject() error {
	return b.readEach('{', "it is not an object", func() error {
		token, err := b.Token()
		if name, _ := token.(string); err != nil || !strings.EqualFold(name, "edits") {
			return cmp.Or(err, fmt.Errorf("unknown field %q", name))
		}
		return b.readEach('[', `"edits" is not a list`, b.readEdit)
	})
}

// readEach reads the members of an object, or the items of a list.
func (b *batchReader) readEach(open quickjson.Delim, otherwise string, read func() error) error {
	if token, err := b.Token(); token != open {
		return cmp.Or(err, errors.New(otherwise))
	}
	for b.More() {
		if err := read(); err != nil {
			return err
		}
	}
	_, err := b.Token()
	return err
}

func (b *batchReader) readEdit() error {
	if len(b.edits) == api.MaxBatchEdits {
		return api.Errorf(api.CodeTooLarge, "the batch has over %d edits", api.MaxBatchEdits)
	}
	start := b.InputOffset()
	var e sentEdit
	err := b.Decode(&e)
	if err == nil {
		err = e.readOptions()
	}
	if err == nil {
		err = checkEdit(&e.Edit, b.body[start:b.InputOffset()])
	}
	if err != nil {
		return api.Errorf(api.CodeBadRequest, "edit %d: %v", len(b.edits), err)
	}
	b.edits = append(b.edits, e.Edit)
	return nil
}

// sentEdit keeps the text of an edit's optional members, to tell one that is empty from one that was left out.
type sentEdit struct {
	api.Edit
	SentIfMatch  json.RawMessage `json:"if_match"`
	SentIfAbsent json.RawMessage `json:"if_absent"`
	SentTTL      json.RawMessage `json:"ttl"`
	SentMin      json.RawMessage `json:"min"`
}

// readOptions decodes those members. An empty one is perhaps an unset variable, which
// must not make a write unconditional, or a hold last for ever.
func (e *sentEdit) readOptions() error {
	return cmp.Or(
		readOption("if_match", e.SentIfMatch, &e.IfMatch), readOption("if_absent", e.SentIfAbsent, &e.IfAbsent),
		readOption("ttl", e.SentTTL, &e.TTL), readOption("min", e.SentMin, &e.Min),
	)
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
