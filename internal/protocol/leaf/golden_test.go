package leaf

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var dots = []clock.Dot{{Writer: 0x0102030405060708, Seq: 41}}

type sample struct {
	name  string
	frame frame
}

var samples = []sample{
	{"hello", hello{epoch.Hash{1}, 77, "read=hold%2F", 0}},
	{"welcome", welcome{dots, 0}},
	{"goodbye", goodbye{why: ErrRemoved}},
	{"goodbye in words", goodbye{detail: "no"}},
	{"want", want{at: time.Hour, ready: true, seen: 3, wait: time.Second, pace: time.Minute, roomBytes: 1e9, position: "here", partial: resume.At([]byte("some")), epoch: 7, age: -time.Millisecond, alarms: []string{"lagging"}}},
	{"pulse", pulse{at: time.Hour, timeOfDay: 1_800_000_000_000, current: true, level: true, updates: 3, tokens: 2}},
	{"pulse with news", pulse{at: time.Second, sureOfTime: true, epoch: epoch.ID{Number: 7, Hash: epoch.Hash{2}}, lacks: dots}},
	{"piece", piece{last: true, data: "rows"}},
	{"receipt", receipt{70_000}},
	{"end", end{at: -time.Second, whole: true, current: true}},
}

var samplesOf11 = []sample{
	{"hello with bans", hello{epoch.Hash{1}, 77, "", Bans{}.With(Removal("oslo"), Revocation("51")).sum}},
	{"welcome with a writer", welcome{dots, 9}},
	{"banned", banned{[]string{Removal("oslo"), Revocation("51")}}},
	{"pulse that has all", pulse{current: true, hasAll: true}},
}

func TestGoldenFrames(t *testing.T) {
	var frames golden.File
	for _, sample := range slices.Concat(samples, samplesOf11) {
		frames.Add(sample.name, sample.frame.encode())
		if got, err := decode(sample.frame.encode()); err != nil || !reflect.DeepEqual(got, sample.frame) {
			t.Errorf("%s came back as %+v, %v", sample.name, got, err)
		}
	}
	frames.CheckProtocol(t, "frames", host.Version11)
}

func TestAnOutlookComesBack(t *testing.T) {
	if got, err := decode([]byte{12, 0xf0, 0xa2, 0x04}); got != (outlook{70_000}) {
		t.Errorf("it came back as %+v, %v", got, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(outlook{70_000}.encode())
	for _, sample := range slices.Concat(samples, samplesOf11) {
		f.Add(sample.frame.encode())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		first, err := decode(body)
		if err != nil {
			return
		}
		if again, err := decode(first.encode()); err != nil || !reflect.DeepEqual(first, again) {
			t.Fatalf("%+v came back as %+v, %v", first, again, err)
		}
	})
}
