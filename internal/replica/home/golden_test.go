package home

import (
	"bytes"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var sample = request{askWrite, "once", epoch.ID{Number: 7, Hash: epoch.Hash{1}}, clock.Dot{Writer: 9, Seq: 41}, []api.Edit{
	{Op: api.Put, Key: "@home/oslo/crane", Doc: []byte(`{"ship": "<Ada>"}`), IfAbsent: true, TTL: "30s"},
}, nil}

func TestGoldenZones(t *testing.T) {
	z := zone.Record{Name: "oslo", Term: zone.Term("").Next(1_800_000_000, 5), Step: 2, Home: "bergen", Permit: 77, Moving: true, Epoch: 7, After: clock.Vector{9: 41}}
	key := receipt.ScopeOf(z.Name).KeyOf("once")
	var file golden.File
	file.Add("request", sample.encode())
	file.Add("grant", (&Answer{Change: "0000000000000009-43", Version: "00000000000000ff", Carried: []byte{1}}).encode())
	file.Add("redirection", (&Answer{Problem: errMoving, Home: "bergen"}).encode())
	file.Add("record", append([]byte(zone.RecordKey(z.Name)), z.Patch()...))
	file.Add("stored grant", append([]byte(z.GrantKey("@home/oslo/crane")), zone.WithDeadline([]byte(`{"ship":"Ada"}`), 1_800_000_030_000, 30_000)...))
	file.Add("other keys", []byte(lapsingKey("@home/oslo/crane", "00000000000000ff")+receiptsPrefix(z.Name)))
	file.Add("idempotency key", key[:])
	file.Check(t, "zones")
}

func FuzzMessages(f *testing.F) {
	var own tail
	own.add(crdt.Span{Writer: 9, From: 41, To: 43})
	f.Add(sample.encode())
	signed := sample
	signed.author = &record.Author{Site: "ada", Actor: "mate"}
	f.Add(signed.encode())
	packed, _ := own.pack(sample.held)
	f.Add(packed)
	f.Fuzz(func(t *testing.T, b []byte) {
		unpack(b)
		if q, err := decodeRequest(b); err == nil {
			if again, err := decodeRequest(q.encode()); err != nil || !bytes.Equal(again.encode(), q.encode()) {
				t.Errorf("%+v came back as %+v: %v", q, again, err)
			}
		}
	})
}
