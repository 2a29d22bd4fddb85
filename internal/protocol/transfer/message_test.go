package transfer

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

var sampleKey = xxh3.HashString("a")

var samples = []message{
	{kind: kindJoin, name: "a"},
	{kind: kindHave, key: sampleKey, indexes: []int{0, 300}},
	{kind: kindHave, key: sampleKey, all: true},
	{kind: kindLeave, key: sampleKey},
	{kind: kindRequest, key: sampleKey, piece: Piece{2, 7}, length: 4096},
	{kind: kindRequest, key: sampleKey, piece: Piece{2, 7}, offset: 4096, length: 4096, sum: 9},
	{kind: kindCancel, key: sampleKey, piece: Piece{2, 7}, offset: 4096},
	{kind: kindLack, key: sampleKey, piece: Piece{1, 0}},
	{kind: kindCancelled, key: sampleKey, piece: Piece{2, 7}, offset: 4096},
	{kind: kindPing},
	{kind: kindPong},
	{kind: kindBlock, key: sampleKey, piece: Piece{1, 0}, size: 5, sum: xxh3.HashString("bytes"), data: "bytes"},
}

func (m message) frame() []byte {
	if m.kind == kindBlock {
		return encodeBlock(&m)
	}
	return sealControl(m.append([]byte{frameControl}))
}

func TestMessagesComeBackAndAnyFlippedBitIsNoticed(t *testing.T) {
	for _, m := range samples {
		body := m.frame()
		if got, err := decodeFrame(body); err != nil || !reflect.DeepEqual(got, []message{m}) {
			t.Errorf("%+v came back as %+v, %v", m, got, err)
		}
		for bit := range 8 * (len(body) - len(m.data)) {
			flipped := slices.Clone(body)
			flipped[bit/8] ^= 1 << (bit % 8)
			if _, err := decodeFrame(flipped); err == nil {
				t.Errorf("%+v was accepted with bit %d flipped", m, bit)
			}
		}
	}
}

// FuzzMessages feeds a node messages in mid-download. They get their CRC here, or none would be read.
func FuzzMessages(f *testing.F) {
	for _, m := range samples {
		f.Add(m.append(nil), m.append(nil), m.data)
	}
	f.Fuzz(func(t *testing.T, control, block []byte, data string) {
		s := newSwarm(t, 3, simnet.Path{UplinkBytesPerSec: 100_000, Delay: simnet.LEO.Delay})
		n, sources := s.star()
		sources[0].hold("a", 4, 40_000, 0)
		sources[1].hold("a", 4, 40_000, 0)
		n.want("a", 4)
		s.Run(400 * time.Millisecond)
		for _, body := range [][]byte{
			sealControl(append([]byte{frameControl}, control...)),
			append(sealControl(append([]byte{frameBlock}, block...)), data...),
			control,
		} {
			n.Receive(n.ids[0], host.Frame{Topic: host.TopicRejoin, Body: body})
		}
		s.Run(time.Second)
	})
}

func TestBitsetWrapsRound(t *testing.T) {
	var set, mask bitset
	for _, i := range []int{1, 63, 64, 70, 200} {
		set.add(i)
	}
	mask.add(70)
	for start, want := range map[int][]int{0: {1, 63, 64, 70, 200}, 65: {70, 200, 1, 63, 64}, 900: {1, 63, 64, 70, 200}} {
		if got := slices.Collect(set.from(start, nil)); !slices.Equal(got, want) {
			t.Errorf("from %d: %v, want %v", start, got, want)
		}
		if got := slices.Collect(set.from(start, &mask)); !slices.Equal(got, []int{70}) {
			t.Errorf("from %d, masked: %v", start, got)
		}
	}
}

// A range ends only between documents, and a merge can make one document of any size.
func TestAPieceMayBeAsLargeAsASnapshotsRange(t *testing.T) {
	const largestRange = 1 << 30
	sent := message{kind: kindBlock, offset: largestRange - 1, size: largestRange}
	in := wire.NewReader(string(sent.append(nil)))
	if got := readMessage(in); in.Done() != nil || got.size != sent.size || got.offset != sent.offset {
		t.Errorf("got %+v: %v", got, in.Err())
	}
}
