package extract

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/stream"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

// secondsOfNews is what six depots write, at 50 edits a second each.
func secondsOfNews(seconds int) []news {
	all := make([]news, seconds)
	for number := range 6 {
		depot := codectest.NewDepot(number, 600)
		for second := range all {
			span := depot.Edit(int64(second * 1000))
			for i := 1; i < 50; i++ {
				next := depot.Edit(int64(second*1000 + i*20))
				span.To, span.Rows = next.To, span.Rows+next.Rows
			}
			all[second].spans = append(all[second].spans, span)
		}
	}
	return all
}

func TestASecondOfNewsFitsSevenGigabytesAMonth(t *testing.T) {
	const bytesASecond, packetHeaders = 7e9 / (30 * 24 * 3600), 300
	var e stream.Encoder
	var d stream.Decoder
	for second, n := range secondsOfNews(60) {
		part := must(n.encodeLive(&e))
		if got := must(decodeLive(&d, string(part))); !slices.Equal(got.spans, n.spans) {
			t.Fatalf("second %d arrived changed", second)
		}
		if second >= 30 && float64(len(part)+packetHeaders) > bytesASecond {
			t.Errorf("second %d took %d bytes", second, len(part))
		}
	}
}

func TestLiveNewsIsRefusedAfterSomeWasMissed(t *testing.T) {
	var e stream.Encoder
	var d stream.Decoder
	all := secondsOfNews(3)
	must(decodeLive(&d, string(must(all[0].encodeLive(&e)))))
	must(all[1].encodeLive(&e))
	if _, err := decodeLive(&d, string(must(all[2].encodeLive(&e)))); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("got %v", err)
	}
	must(decodeLive(&d, string(must(all[2].encodeLive(new(stream.Encoder))))))
}
