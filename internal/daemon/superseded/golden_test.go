package superseded

import (
	"testing"

	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenRecords(t *testing.T) {
	value := Value{Key: "crane\x00/1", Field: "/ship", Value: []byte(`{"name": "Ada"}`), Change: "7-3", Time: 1_800_000_000_000, By: "oslo"}
	var file golden.File
	file.AddLine("version %s, prefixes %s", formatVersion, stateKey+copyPrefix+discardPrefix+ownPrefix+progressPrefix+serialPrefix)
	file.Add("place", []byte(value.place()))
	file.AddLine("record %q", (&record{Value: value, Serial: 4, Age: 5}).encode())
	file.AddLine("left %q", (&record{Value: Value{Key: value.Key, Left: []byte(value.place())}, Serial: 6}).encode())
	file.AddLine("state %q", marshal(state{Owner: "bergen", Age: 5, Serial: 6, ID: "id", Keepers: []string{"oslo"}, Sent: 4, Spooled: 3, Salvaged: true, Absorbed: map[string]uint64{"old": 2}}))
	file.AddLine("spooled %q", appendLine(nil, (&record{Value: value, Serial: 4, Age: 5}).encode()))
	file.AddLine("request %q", marshal(request{Op: opKeep, Owner: "bergen", Copy: "id", Asker: "oslo", Has: 7, Stays: 8, Prefix: "p", After: []byte{1}, Limit: 2, By: "oslo", Since: 3, Place: []byte{4}, From: 5, To: 6, Values: []Value{value}}))
	file.AddLine("answer %q", marshal(answer{Values: []Value{value}, Next: []byte{1}, Kept: 2, Stays: 3, Error: "no"}))
	file.AddLine("requests %s %s %s %s %s", opCheck, opPage, opFind, opDiscard, opKeep)
	kept := progress{Owner: "bergen", Kept: 4, Until: 5, Found: true, WasOwn: true}
	file.AddLine("saved %q", marshal(saved{ID: "id", Values: []Value{value}, Progress: &kept}))
	file.AddLine("setting %q", edition{owner: "bergen", id: "id"}.setting("oslo"))
	file.Add("piece", piece{exchange: 1, total: 300, offset: 2, most: 4096, bytes: "some"}.encode())
	file.AddLine("id %s", ID{"bergen", value.place()})
	value.Earlier = []string{"6-9", "5-2"}
	file.AddLine("lost again %q %q", (&record{Value: value, Serial: 4, Age: 5}).encode(), marshal(value.departure()))
	file.Check(t, "records")
}
