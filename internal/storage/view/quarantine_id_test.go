package view

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestAQuarantineIDNeverLooksLikeAFlag(t *testing.T) {
	for writer := range clock.WriterID(256) {
		id := QuarantineID{Key: "k", Incarnation: clock.Dot{Writer: 1, Seq: 2}, Writer: writer}
		if got, ok := ParseQuarantineID(id.String()); !ok || got != id || id.String()[0] == '-' {
			t.Fatalf("%#v is written %s, and read back as %#v, %v", id, id, got, ok)
		}
	}
}
