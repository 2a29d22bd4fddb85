package resp

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

func TestACommandInManyPiecesIsParsedOnlyWhenItIsWhole(t *testing.T) {
	words := append([]string{"HSET", "a", "\r\n$3\r\n"}, slices.Repeat([]string{"", "twelve bytes"}, 500)...)
	command := encode(words)
	var a arrival
	for n := len("*1003\r\n"); n < len(command); n++ {
		looked := a.at
		if more, err := a.awaitsMore(command[:n]); !more || err != nil || a.at < looked {
			t.Fatalf("%d bytes of %d would be parsed, or were read again", n, len(command))
		}
	}
	if more, err := a.awaitsMore(command); more || err != nil || a != (arrival{}) {
		t.Errorf("the whole command is kept waiting, at %+v", a)
	}
}

func TestASessionDoesNotParseACommandAgainForEachPiece(t *testing.T) {
	empties := strings.Repeat("$0\r\n\r\n", 10_000)
	for _, text := range []string{ // the parser takes all of these spellings
		"*999999\r\n" + empties,
		"*+999999\r\n" + empties,
		"*999999\r\n$-0\r\n\r\n" + empties,
		"*999999\r\n" + empties + fmt.Sprintf("$%d\r\n", math.MaxInt-2),
	} {
		s, part := New(nil, Options{}).newSession(t.Context(), new(recorder)), []byte(text)
		if allocations := testing.AllocsPerRun(10, func() { s.consume(part) }); allocations > 5 {
			t.Errorf("each look at %.16q makes %v allocations, as a parse does", text, allocations)
		}
	}
}

func TestALengthThatNeverEndsIsNotKeptToBeSearchedAgain(t *testing.T) {
	for _, start := range []string{"*", "\r\n*", "*2\r\n$4\r\nECHO\r\n$"} {
		s := New(nil, Options{}).newSession(t.Context(), new(recorder))
		if kept := s.consume([]byte(start + strings.Repeat("0", 100))); len(kept) > 0 || !s.ended {
			t.Errorf("after %q the session keeps %d bytes", start, len(kept))
		}
	}
}
