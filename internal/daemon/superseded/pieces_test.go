package superseded

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestALongExchangeSurvivesRepeatedPieces(t *testing.T) {
	for _, size := range []int{1, leastPieceBytes, leastPieceBytes + 1, maxPieceBytes, maxPieceBytes + 1, 3 * maxPieceBytes} {
		var x exchanges
		request, served := bytes.Repeat([]byte("request"), size)[:size], byte(0)
		serve := func(got []byte) []byte {
			if !bytes.Equal(got, request) {
				t.Errorf("a request of %d bytes arrived as %d", size, len(got))
			}
			served++ // each answer differs, as the list may have changed
			return bytes.Repeat([]byte{served}, size)
		}
		answer, err := exchange(request, new(pace), func(piece []byte) ([]byte, error) {
			defer x.reply(piece, serve)
			return x.reply(piece, serve), nil
		})
		if err != nil || !bytes.Equal(answer, bytes.Repeat([]byte{1}, size)) {
			t.Errorf("an answer of %d bytes arrived as %d, or mixed with another: %v", size, len(answer), err)
		}
	}
}

// A piece that takes over three seconds is sent again, and on a thin link the copies crowd each other out.
func TestPiecesAreSizedToTheirLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var x exchanges
		var way pace
		echo := func(bytesPerSec int) (trips int, err error) {
			page := make([]byte, pageBytes)
			answer, err := exchange(page, &way, func(piece []byte) ([]byte, error) {
				trips++
				reply := x.reply(piece, bytes.Clone)
				took := 600*time.Millisecond + time.Duration(len(piece)+len(reply))*time.Second/time.Duration(bytesPerSec)
				if time.Sleep(took); took > 3*time.Second {
					return nil, errors.New("a piece took " + took.String())
				}
				return reply, nil
			})
			if err == nil && !bytes.Equal(answer, page) {
				t.Errorf("%d bytes came back", len(answer))
			}
			return trips, err
		}
		const thin, ample = 5000, 1_000_000 // the first is what heartbeats leave of 64 kbit/s
		if _, err := echo(thin); err != nil {
			t.Fatalf("on a thin link: %v", err)
		}
		if trips, err := echo(ample); err != nil || trips > 8 {
			t.Fatalf("an ample link needed %d round trips: %v", trips, err)
		}
		_, _ = echo(thin) // the pieces are too large for it now
		if _, err := echo(thin); err != nil {
			t.Errorf("at the second try after the link had grown thin: %v", err)
		}
	})
}

// A depot was a neighbour, and is now three satellite hops away.
func TestPiecesGrowAgainOnALongerRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var x exchanges
		var way pace
		echo := func(roundTrip time.Duration) (trips int) {
			_, err := exchange(make([]byte, pageBytes), &way, func(piece []byte) ([]byte, error) {
				trips++
				time.Sleep(roundTrip)
				return x.reply(piece, bytes.Clone), nil
			})
			if err != nil {
				t.Fatal(err)
			}
			return trips
		}
		echo(600 * time.Millisecond)
		for range 10 {
			if trips := echo(1800 * time.Millisecond); trips > 24 {
				t.Fatalf("a page and its answer needed %d round trips on an ample link", trips)
			}
		}
	})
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
