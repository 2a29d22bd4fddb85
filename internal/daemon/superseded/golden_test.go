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
	file.AddLine("state %q", marshal(state{Owner: "bergen", Age: 5, Serial: 6, ID: "id", Keeper: "oslo", Sent: 4, Spooled: 3, Salvaged: true, Absorbed: []string{"old"}}))
	file.AddLine("spooled %q", appendLine(nil, (&record{Value: value, Serial: 4, Age: 5}).encode()))
	file.AddLine("request %q", marshal(request{Op: opKeep, Copy: "id", Prefix: "p", After: []byte{1}, Limit: 2, By: "oslo", Since: 3, Place: []byte{4}, From: 5, To: 6, Values: []Value{value}}))
	file.AddLine("answer %q", marshal(answer{Values: []Value{value}, Next: []byte{1}, Kept: 2, Error: "no"}))
	file.AddLine("requests %s %s %s %s", opPage, opFind, opDiscard, opKeep)
	file.AddLine("id %s", ID{"bergen", value.place()})
	file.Check(t, "records")
}
