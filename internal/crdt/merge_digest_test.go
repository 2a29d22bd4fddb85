package crdt

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestAHugeDocumentHasTheSameDigestInOneStateAsInTwo(t *testing.T) {
	born, gone := clock.Dot{Writer: 1, Seq: 1}, clock.Dot{Writer: 2, Seq: 1}
	value := func(in clock.Dot, field int, text string) Entry {
		return Entry{Incarnation: in, Path: Path("").Member(fmt.Sprintf("%06d", field)), Kind: Value, Writer: 1, Seq: 2, Value: text}
	}
	old := []Entry{{Incarnation: born, Kind: Create, Writer: 1, Seq: 1}}
	for field := range BulkyEntries + 1 {
		old = append(old, value(born, field, "1"))
	}
	for pointer := range uint32(3) {
		old[10+pointer].Value, old[10+pointer].ValuePointer = "", 1+pointer
	}
	now := slices.Clone(old)
	now[5].Value, now[10].Value, now[10].ValuePointer = "2", "2", 0
	now = append(slices.Delete(now, 11, 12), value(gone, 0, `"listed"`))

	var loaded []uint32
	load := func(pointer uint32) (string, error) {
		loaded = append(loaded, pointer)
		return fmt.Sprint(pointer, "000"), nil
	}
	cut := Committed{1: 2, 2: 1}
	want, _ := DigestChange("k", Resolve(old, cut), Resolve(now, cut), load)
	loaded = nil
	state := new(State)
	digesting := state.StartDigest("k", old, cut, load)
	if got, _ := digesting.Finish(state.Resolve(now, cut)); got != want || !slices.Equal(loaded, []uint32{1, 2}) {
		t.Errorf("the digest is %s and not %s, and it loaded the values %v", got, want, loaded)
	}
}
