package history

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var (
	sampleRequest = request{kind: askToFind, subject: "m/7", text: string(record.Place{Time: 5}.Append(nil)), limit: 100}
	sampleReport  = report{"7,0000000000000009-41", 1_800_000_001_000, map[string]int64{"00000000000000ab": 1_800_000_000_000}}
	sampleFinding = finding{entries: []record.Entry{{Position: "p", Body: "b"}}, Searched: []uint64{3}, Outline: &outline{
		Now: 99, Sites: map[string][2]int64{"ada": {10, 90}, "oslo": {10, 90}}, Silent: []string{"bo"}, Unread: []hole{{4, "ada", 50, 60, true}},
	}}
)

func TestGoldenMessages(t *testing.T) {
	var file golden.File
	file.Add("request", sampleRequest.encode())
	file.Add("finding", sampleFinding.encode(0))
	file.AddLine("%q %s", reportPrefix+"ada", sampleReport)
	file.AddLine("%q", (&segment{isMerged: true, count: 3, oldest: 10, newest: 20, due: 30}).words())
	file.Check(t, "history")
}

func FuzzMessages(f *testing.F) {
	f.Add(sampleRequest.encode())
	f.Add(sampleFinding.encode(0))
	f.Add([]byte(sampleReport.String()))
	f.Fuzz(func(t *testing.T, b []byte) {
		if q, err := decode(b); err == nil {
			if again, err := decode(q.encode()); err != nil || again != q {
				t.Errorf("%+v came back as %+v: %v", q, again, err)
			}
		}
		if r, ok := parseReport(string(b)); ok {
			if again, ok := parseReport(r.String()); !ok || again.String() != r.String() {
				t.Errorf("%s came back as %s", r, again)
			}
		}
		if found, piece, err := decodeFinding(b); err == nil {
			found.entries, _ = record.ReadEntries(piece, nil)
			if page := join(Query{Key: "m/7", Limit: 2}, []finding{found}, found.Outline, 0); len(page.Records) > 2 {
				t.Errorf("a page of 2 has %d", len(page.Records))
			}
		}
	})
}

func TestAnUnreadSegmentNarrowsWhatIsComplete(t *testing.T) {
	for _, c := range []struct {
		unread    hole
		ada, oslo [2]int64
	}{
		{hole{4, "ada", 50, 60, true}, [2]int64{10, 49}, [2]int64{10, 90}},
		{hole{4, "ada", 50, 60, false}, [2]int64{61, 90}, [2]int64{10, 90}},
		{hole{4, "", 5, 60, true}, [2]int64{10, 4}, [2]int64{10, 4}},
		{hole{4, "", 1, 9, true}, [2]int64{10, 90}, [2]int64{10, 90}},
		{hole{4, "", 91, 99, false}, [2]int64{10, 90}, [2]int64{10, 90}},
	} {
		o := outline{Sites: sampleFinding.Outline.Sites, Unread: []hole{c.unread}}
		if got := o.complete(0); got["ada"] != c.ada || got["oslo"] != c.oslo {
			t.Errorf("with %+v the sites are complete in %v", c.unread, got)
		}
	}
}

func TestAPartialLeafAsksOnlyOfItsKeysAndSpeaksOnlyForItself(t *testing.T) {
	keys, _ := share.New([]string{"m/"}, nil)
	allowed := []request{sampleRequest, {kind: askToPublish, subject: "ada"}, {kind: askToSecure}}
	for _, q := range append(allowed, request{kind: askToFind, subject: "n/7", limit: 1}, request{kind: askToPublish, subject: "bo"}, request{kind: askToHold}) {
		if got := Screen(q.encode(), "ada", true, keys); got != slices.Contains(allowed, q) {
			t.Errorf("%+v passes: %t", q, got)
		}
	}
}
