package commitlog

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

func TestTheLogReadsBackARunOfEitherFormat(t *testing.T) {
	span := crdt.Span{Writer: 1, To: 1, Rows: string(crdt.AppendRow(nil, "k", &crdt.Entry{Writer: 1, Seq: 1}))}
	for _, keys := range []codec.Keys{codectest.Keys{}, codectest.NewKeys{}} {
		packed, _, _ := codec.Abridge(span, keys)
		run, _ := codec.Unpack(string(packed), codec.MaxRunBytes)
		if got, err := unpackLogged(crdt.ReadSpan(wire.NewReader(string(logged(run).Append(nil))))); err != nil || got.Rows != span.Rows {
			t.Errorf("format %v: it came back changed; error: %v", keys.Format(), err)
		}
	}
}
