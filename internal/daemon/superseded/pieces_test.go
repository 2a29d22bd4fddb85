package superseded

import (
	"bytes"
	"testing"
)

func TestALongExchangeSurvivesRepeatedPieces(t *testing.T) {
	for _, size := range []int{1, pieceBytes, pieceBytes + 1, 3 * pieceBytes} {
		var x exchanges
		request, served := bytes.Repeat([]byte("request"), size)[:size], byte(0)
		serve := func(got []byte) []byte {
			if !bytes.Equal(got, request) {
				t.Errorf("a request of %d bytes arrived as %d", size, len(got))
			}
			served++ // each answer differs, as the list may have changed
			return bytes.Repeat([]byte{served}, size)
		}
		answer, err := exchange(request, func(piece []byte) ([]byte, error) {
			defer x.reply(piece, serve)
			return x.reply(piece, serve), nil
		})
		if err != nil || !bytes.Equal(answer, bytes.Repeat([]byte{1}, size)) {
			t.Errorf("an answer of %d bytes arrived as %d, or mixed with another: %v", size, len(answer), err)
		}
	}
}

func FuzzPieces(f *testing.F) {
	f.Add(piece{exchange: 1, total: 8, bytes: "some"}.encode(), piece{exchange: 1, total: 8, offset: 4, bytes: "more"}.encode())
	f.Add(piece{exchange: 1, offset: 1 << 63}.encode(), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var x exchanges
		for _, encoded := range [][]byte{first, second, first} {
			if len(x.reply(encoded, bytes.Clone)) == 0 {
				t.Error("a piece got no reply")
			}
		}
	})
}
