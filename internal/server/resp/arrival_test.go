package resp

import (
	"bytes"
	"slices"
	"testing"
)

func TestACommandInManyPiecesIsParsedOnlyWhenItIsWhole(t *testing.T) {
	words := append([]string{"HSET", "a", "\r\n$3\r\n"}, slices.Repeat([]string{"", "twelve bytes"}, 500)...)
	command := encode(words)
	var a arrival
	for n := len("*1003\r\n"); n < len(command); n++ {
		if looked := a.at; !a.awaitsMore(command[:n]) || a.at < looked {
			t.Fatalf("%d bytes of %d would be parsed, or were read again", n, len(command))
		}
	}
	if a.awaitsMore(command) || a != (arrival{}) {
		t.Errorf("the whole command is kept waiting, at %+v", a)
	}
}

func TestASessionDoesNotParseACommandAgainForEachPiece(t *testing.T) {
	s := New(nil, Options{}).newSession(t.Context(), new(recorder))
	part := append([]byte("*999999\r\n"), bytes.Repeat([]byte("$0\r\n\r\n"), 10_000)...)
	if allocations := testing.AllocsPerRun(10, func() { s.consume(part) }); allocations > 5 {
		t.Errorf("each look at it makes %v allocations, as a parse does", allocations)
	}
}
