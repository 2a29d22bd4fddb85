package rounds

import (
	"reflect"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var somewhere = position{epoch.ID{Number: 7, Hash: epoch.Hash{1}}, 0x0102030405060708, clock.Vector{9: 41}}

func TestGoldenParts(t *testing.T) {
	var file golden.File
	file.Add("position", somewhere.encode())
	file.Add("part", []byte(seal(formAbridged, 7, []byte("rows"))))
	file.CheckProtocol(t, "parts", host.Version11)
}

func TestAnyFlippedBitOfAPartIsNoticed(t *testing.T) {
	body := []byte(seal(formRun, 7, []byte("rows")))
	for bit := range 8 * len(body) {
		body[bit/8] ^= 1 << (bit % 8)
		if _, _, _, err := unseal(string(body)); err == nil {
			t.Errorf("bit %d was not", bit)
		}
		body[bit/8] ^= 1 << (bit % 8)
	}
}

func FuzzPositionsAndParts(f *testing.F) {
	f.Add(string(somewhere.encode()))
	f.Add(seal(formBatch, 1, nil))
	f.Fuzz(func(t *testing.T, body string) {
		_, _, _, _ = unseal(body) // it need only not panic
		if first, err := readPosition(body); err == nil {
			if again, err := readPosition(string(first.encode())); err != nil || !reflect.DeepEqual(first, again) {
				t.Fatalf("%+v came back as %+v, %v", first, again, err)
			}
		}
	})
}
