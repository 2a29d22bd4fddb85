package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

var amongStrangers = Company{Neighbours: 2, For: time.Second, Depots: 600}

// everyFacts yields each combination.
func everyFacts(yield func(Facts) bool) {
	for _, state := range []string{api.StateJoining, api.StateOffline, api.StateRejoining, api.StateCurrent} {
		for _, company := range []Company{{}, amongStrangers} {
			for bits := range 1 << 9 {
				f := Facts{State: state, Company: company}
				flags := []*bool{&f.Spending, &f.Offering, &f.Called, &f.Behind, &f.Searching, &f.Fetching, &f.Building, &f.Rejudging, &f.Sifting}
				for i, flag := range flags {
					*flag = bits>>i&1 == 1
				}
				if !yield(f) {
					return
				}
			}
		}
	}
}

// No fact may hide another's reason to hold something back, whichever of them names the stage.
func TestAStageForbidsJustWhatSomeFactDoes(t *testing.T) {
	reached := map[api.Stage]bool{}
	for f := range everyFacts {
		held := f.Spending || f.Offering
		for permit, forbidden := range map[Permits]bool{
			ReadOwn:  f.Spending,
			Swap:     f.Spending,
			HandIn:   held,
			SendRuns: held || f.Behind || f.Company == amongStrangers,
			TakeRuns: held || f.Building || f.Rejudging,
		} {
			if PermitsOf(f.Stage()).Allow(permit) == forbidden {
				t.Fatalf("%+v is %s, which is wrong about permit %05b", f, f.Stage(), permit)
			}
		}
		reached[f.Stage()] = true
	}
	if missed := slices.DeleteFunc(api.Stages(), func(s api.Stage) bool { return reached[s] }); len(missed) > 0 {
		t.Errorf("no facts lead to %v", missed)
	}
}

func TestOnlyADepotThatMayHaveMissedNewsListens(t *testing.T) {
	for company, want := range map[Company]api.Stage{
		amongStrangers: api.StageListening,
		{Neighbours: 2, For: time.Second, Depots: 3, MayCallHomecoming: true}: api.StageListening,
		{Neighbours: 2, For: time.Second, Depots: 3}:                          api.StageOffline,
		{Neighbours: 2, For: time.Second, Depots: 600, AnyCurrent: true}:      api.StageOffline,
		{Neighbours: 2, For: NewsWithin, Depots: 600}:                         api.StageOffline,
		{Depots: 600}: api.StageOffline,
	} {
		if got := (Facts{State: api.StateOffline, Company: company}).Stage(); got != want {
			t.Errorf("with %+v it is %s, and should be %s", company, got, want)
		}
	}
}

func TestTheRecordIsOfTheLastReturn(t *testing.T) {
	var r Record
	now := time.Unix(0, 0)
	pass := func(stages ...api.Stage) (got []api.Stage, secondsAgo []float64) {
		for _, s := range stages {
			r.Note(s, now)
			now = now.Add(time.Second)
		}
		for _, s := range r.List(now, now) {
			got, secondsAgo = append(got, s.Stage), append(secondsAgo, s.SecondsAgo)
		}
		return got, secondsAgo
	}
	pass(api.StageTrading, api.StageLevel)
	got, ago := pass(api.StageOffline, api.StageSpending, api.StageOffline, api.StageFetching, api.StageRebuilding, api.StageFetching, api.StageLevel)
	want := []api.Stage{api.StageOffline, api.StageSpending, api.StageFetching, api.StageRebuilding, api.StageLevel}
	if !slices.Equal(got, want) || !slices.Equal(ago, []float64{7, 6, 4, 3, 1}) {
		t.Errorf("it has %v, which began %v seconds ago", got, ago)
	}
	if got, _ = pass(api.StageSwapping, api.StageLevel); !slices.Equal(got, want) {
		t.Errorf("after an ordinary compaction it has %v", got)
	}
	if got, _ = pass(api.StageOffline); !slices.Equal(got, []api.Stage{api.StageOffline}) {
		t.Errorf("in the next outage it has %v", got)
	}
}

func TestWhenABacklogIsDue(t *testing.T) {
	const ms, s = time.Millisecond, time.Second
	for why, c := range map[string]struct {
		Backlog
		due bool
	}{
		"light":                       {Backlog{Waited: 2 * s, Takes: 60 * ms, FetchLeft: 5 * s, Depots: 1000}, true},
		"not yet read":                {Backlog{Waited: 2 * s, FetchLeft: 5 * s, Depots: 600}, true},
		"light, with no estimate":     {Backlog{Waited: 2 * s, Takes: 60 * ms, Depots: 600}, false},
		"light, and the fetch ends":   {Backlog{Waited: 2 * s, Takes: 1500 * ms, FetchLeft: s, Depots: 4}, false},
		"heavy for so many depots":    {Backlog{Waited: 2 * s, Takes: s, FetchLeft: 60 * s, Depots: 600}, false},
		"heavy for its uplink":        {Backlog{Waited: 30 * s, Takes: 5 * s, FetchLeft: 60 * s, Depots: 4}, false},
		"heavy, with a long fetch":    {Backlog{Waited: 30 * s, Takes: 5 * s, FetchLeft: 100 * s, Depots: 4}, true},
		"heavy, after a long wait":    {Backlog{Waited: 120 * s, Takes: 5 * s, Depots: 4}, true},
		"longer than what is to come": {Backlog{Waited: 120 * s, Takes: 5 * s, FetchLeft: 4 * s, Depots: 4}, false},
	} {
		if c.Due() != c.due {
			t.Errorf("%s: due should be %t", why, c.due)
		}
	}
}
