package rules

import (
	"reflect"
	"testing"
)

var example = statement{site: "ada", ids: []string{"00112233aabbccdd"}, earlier: "7,9dfb8597aea5e8fd-512"}

func TestAStatementsBytes(t *testing.T) {
	const want = "\x03ada\x167,9dfb8597aea5e8fd-512\x01\x1000112233aabbccdd"
	if got := string(example.encode()); got != want {
		t.Fatalf("got %q", got)
	}
}

func TestAPartialLeafSpeaksOnlyForItself(t *testing.T) {
	if Screen("ada", example.encode()) == nil || Screen("brage", example.encode()) != nil {
		t.Fatal("the screen does not go by the leaf's name")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(example.encode())
	f.Fuzz(func(t *testing.T, request []byte) {
		s, err := decode(request)
		if err != nil {
			return
		}
		if again, err := decode(s.encode()); err != nil || !reflect.DeepEqual(again, s) {
			t.Fatalf("%+v came back as %+v: %v", s, again, err)
		}
	})
}
