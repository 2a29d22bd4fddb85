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
		if looked := a.at; !a.awaitsMore(command[:n]) || a.at < looked {
			t.Fatalf("%d bytes of %d would be parsed, or were read again", n, len(command))
		}
	}
	if a.awaitsMore(command) || a != (arrival{}) {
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
