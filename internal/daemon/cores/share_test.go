package cores

import (
	"testing"
	"testing/synctest"
	"time"
)

const tickEvery = 20 * time.Millisecond

// core is a model of one, on which the loop needs a part of the time. While clients run, their threads share it with the loop's.
type core struct {
	Share
	need          float64
	clientThreads int
	jobs          int
	owed          time.Duration // the loop's work that is waiting
}

// run returns the part of the time that clients were let run.
func (c *core) run(d time.Duration) (open float64) {
	for range d / tickEvery {
		closed := float64(c.kept.Load()) / float64(period)
		could := float64(tickEvery) * (closed + (1-closed)/float64(1+c.clientThreads))
		c.owed += time.Duration(c.need * float64(tickEvery))
		did := min(float64(c.owed), could)
		c.owed -= time.Duration(did)
		c.note(Tick{Took: tickEvery, Busy: time.Duration(float64(tickEvery) * did / could), Jobs: c.jobs}, 1+c.jobs+c.clientThreads, 1)
		open += (1 - closed) / float64(d/tickEvery)
	}
	return open
}

func TestAFloodLeavesTheLoopWhatItNeeds(t *testing.T) {
	c := &core{need: 0.3, clientThreads: 7}
	if open := c.run(time.Minute); c.owed > 100*time.Millisecond || open < 0.6 {
		t.Errorf("the loop is %v behind, and clients had %.2f of the time", c.owed, open)
	}
	c.clientThreads = 1
	if c.run(2 * time.Second); c.kept.Load() > 0 {
		t.Error("clients still stand still after the flood")
	}
}

func TestClientsKeepTheirShare(t *testing.T) {
	for name, test := range map[string]struct {
		core  *core
		least float64
	}{
		"a flood, and a node that wants it all": {&core{need: 2, jobs: 3, clientThreads: 7}, 0.4},
		"a flood, and a job":                    {&core{need: 0.02, jobs: 1, clientThreads: 7}, 0.8},
		"a flood at an idle node":               {&core{need: 0.02, clientThreads: 7}, 1},
		"a few clients during a rejoin":         {&core{need: 2, jobs: 3, clientThreads: 2}, 1},
	} {
		if open := test.core.run(time.Minute); open < test.least-0.001 || open > test.least+0.02 {
			t.Errorf("%s: clients had %.2f of the time, not %.2f", name, open, test.least)
		}
	}
}

func TestClientsStandStillOnlyWhileTheLoopAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer func(was time.Time) { start = was }(start)
		start = time.Now()
		c := &core{need: 2, clientThreads: 7}
		c.run(time.Minute)
		if c.GiveWay(); time.Since(start) != mostForLoop {
			t.Errorf("a client stood still for %v", time.Since(start))
		}
		time.Sleep(lapsesAfter + period - mostForLoop)
		before := time.Now()
		if c.GiveWay(); time.Since(before) > 0 {
			t.Error("a client gives way to a loop that has hung")
		}
	})
}
