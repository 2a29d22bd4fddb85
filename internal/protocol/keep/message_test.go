package keep

import (
	"reflect"
	"strings"
	"testing"
)

var (
	question = request{kind: askHas, from: "ada", names: []string{"ada/1\x000123456789abcdef", "ada/2\x00fedcba9876543210"}, offered: []bool{true, false}}
	forPiece = request{kind: askPiece, names: []string{"pay/1\x000123456789abcdef"}, size: 5 << 20, offset: 1 << 20, length: 1300}
)

func TestALeafMayNameOnlyItsOwnKeysAndItself(t *testing.T) {
	isAdas := func(name string) bool { return strings.HasPrefix(name, "ada/") }
	switch {
	case !Screen(question.encode(), "ada", true, isAdas), !Screen(question.encode(), "eve", false, isAdas):
		t.Error("a question within the share does not pass")
	case Screen(question.encode(), "eve", true, isAdas):
		t.Error("a leaf may ask in another's name")
	case Screen(forPiece.encode(), "ada", true, isAdas), Screen(forPiece.encode(), "ada", false, isAdas):
		t.Error("another key's name crosses the link")
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(string(question.encode()))
	f.Add(string(forPiece.encode()))
	f.Fuzz(func(t *testing.T, encoded string) {
		q, err := decode(encoded)
		if err != nil {
			return
		}
		if again, err := decode(string(q.encode())); err != nil || !reflect.DeepEqual(again, q) || q.length > maxPieceBytes || q.offset+q.length > q.size {
			t.Fatalf("%+v came back as %+v, %v", q, again, err)
		}
	})
}
