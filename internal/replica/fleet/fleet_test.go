package fleet

import (
	"flag"
	"reflect"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
)

var fullSize = flag.Bool("full-size", false, "play 600 depots and 3,000 sites, and not a fifth of each")

func scaled(n int) int {
	if *fullSize {
		return n
	}
	return n / 5
}

func TestAReturnOfAThirdOfTheDepotsCostsLittle(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, scaled(600), 0)
	s.await(time.Minute, s.depots[0])
	s.Run(30 * time.Second)
	s.cost()
	away := aThird(s.depots)
	for _, d := range away {
		d.leave()
		d.report.State, d.report.Stage = api.StateOffline, api.StageOffline
	}
	s.Run(time.Minute)
	s.await(0, s.depots[0])
	leaving, _ := s.cost()
	late := s.comeBack(away, api.StageSearching, api.StageOffered, api.StageFolding, api.StageFetching, api.StageSifting, api.StageTrading)
	mean, most := s.cost()
	// A node of 600 sends about 170 MB in such a return.
	if t.Logf("a depot sent %d bytes as they left, and %d (at most %d) in the return; the word was right %v after it", leaving, mean, most, late); mean > 340_000 {
		t.Fail()
	}
}

func TestAFleetOfShipsCostsLittle(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, max(scaled(130), 40), scaled(2870))
	start := s.await(3*time.Minute, s.depots[0], s.depots[35])
	s.Run(time.Minute)
	s.cost()
	const quiet = 5 * time.Minute
	s.Run(quiet)
	idle, _ := s.cost()
	for i := range int(quiet / (5 * time.Second)) { // as if each of 700 ships lost its link once an hour
		s.leaves[i].leave()
		s.Run(5 * time.Second)
		if i >= 20 {
			s.relink(s.leaves[i-20])
		}
	}
	busy, _ := s.cost()
	away := aThird(s.leaves)
	for _, l := range away {
		if l.leftAt.IsZero() {
			l.leave()
		}
	}
	noticed := s.await(time.Minute, s.depots[0], s.depots[35])
	s.cost()
	late := s.comeBack(away, "", "")
	mean, most := s.cost()
	t.Logf("the table was whole after %v. A depot sent %d bytes a second while idle, and %d while ships came and went", start, idle/300, busy/300)
	t.Logf("a third had left %v before all knew. Their return cost %d bytes (at most %d), and the word was right %v after it", noticed, mean, most, late)
	if idle/300 > 100 || busy/300 > 250 || mean > 600_000 {
		t.Fail()
	}
}

func BenchmarkList(b *testing.B) {
	s := newSwarm(b, 40, 2960)
	s.await(3*time.Minute, s.depots[35])
	f := s.depots[35].Fleet
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			f.List()
		}
	})
	b.Run("sweep", func(b *testing.B) {
		for b.Loop() {
			f.sweep(f.pace())
		}
	})
	b.Run("save", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(f.encode())), "B/file")
		}
	})
}

var (
	shipsReport = Report{State: api.StateRejoining, Unsent: 12, Left: time.Minute, MonthBytes: 4e7, ForecastBytes: 9e7, BudgetBytes: 1e8, Alarms: "lagging clock_wrong", IsHome: true}
	someRows    = []*row{
		{name: "ada", upstream: "oslo", version: 1_800_000_000, contact: gone, at: 1_799_999_990, heard: 1_800_000_005, Report: shipsReport},
		{name: "adela", upstream: "oslo", version: 1_800_000_100, at: 1_800_000_100, heard: 1_800_000_100},
		{name: "oslo", version: 1_800_000_050, at: 1_800_000_050, heard: 1_800_000_050, Report: Report{State: api.StateCurrent, Stage: api.StageLevel}},
	}
	samples = []frame{shipsReport, summary{1, 1 << 31}, news{true, someRows}}
)

func TestGoldenFramesAndFile(t *testing.T) {
	var frames, file golden.File
	for _, f := range samples {
		frames.Add(reflect.TypeOf(f).Name(), f.encode())
		if got, err := decode(f.encode()); err != nil || !reflect.DeepEqual(got, f) {
			t.Errorf("%+v came back as %+v, %v", f, got, err)
		}
	}
	frames.CheckProtocol(t, "frames", host.Version12)

	saved, read := table{byName: map[string]*entry{}}, table{byName: map[string]*entry{}}
	for i, r := range someRows {
		e := saved.find(r.name)
		e.row, e.seen = *r, second(i*1_000_000_000)
	}
	if err := read.decode(saved.encode()); err != nil || !reflect.DeepEqual(read, saved) {
		t.Errorf("the table came back otherwise: %v", err)
	}
	file.Add("table", saved.encode())
	file.Check(t, "file")
}

func TestEveryStageHasANumber(t *testing.T) {
	for _, stage := range api.Stages() {
		if got, err := decode(Report{Stage: stage}.encode()); got != (Report{Stage: stage}) {
			t.Errorf("%s came back as %+v, %v", stage, got, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, sample := range samples {
		f.Add(sample.encode())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		_ = (&table{byName: map[string]*entry{}}).decode(body) // it must only not panic
		first, err := decode(body)
		if err != nil {
			return
		}
		if again, err := decode(first.encode()); err != nil || !reflect.DeepEqual(first, again) {
			t.Fatalf("%+v came back as %+v, %v", first, again, err)
		}
	})
}
