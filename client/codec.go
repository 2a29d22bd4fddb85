package client

import (
	"bytes"
	"encoding/json"

	"github.com/tidewater-freight/tideline/api"
)

// codec reads and writes JSON.
type codec struct {
	marshal   func(any) ([]byte, error)
	unmarshal func([]byte, any) error
}

var standardJSON = codec{marshal: marshalPlainly, unmarshal: json.Unmarshal}

// WithBulkJSON has another library than encoding/json write batches, and read pages of documents and of changes.
// That is most of the work of a program that moves many. It must keep the text of a [json.RawMessage], but for white space.
func WithBulkJSON(marshal func(any) ([]byte, error), unmarshal func([]byte, any) error) Option {
	return func(c *Client) { c.bulk = codec{marshal: marshal, unmarshal: unmarshal} }
}

func (c *Client) codecFor(value any) codec {
	switch value.(type) {
	case api.Batch, *api.Page, *api.Changes:
		return c.bulk
	}
	return standardJSON
}

// marshalPlainly escapes nothing for the sake of HTML.
func marshalPlainly(value any) ([]byte, error) {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(text.Bytes(), []byte("\n")), err
}
