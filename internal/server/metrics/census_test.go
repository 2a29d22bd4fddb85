package metrics

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// scrapeEachSecond runs a census under an eager scraper, in simulated time.
func scrapeEachSecond(t *testing.T, c *census, length time.Duration) {
	ctx, stop := context.WithCancel(t.Context())
	defer synctest.Wait()
	defer stop()
	go c.run(ctx)
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second) {
		began := time.Now()
		c.refresh()
		if waited := time.Since(began); waited > scrapePatience {
			t.Fatalf("a scrape waited %v", waited)
		}
	}
}

func TestCensusKeepsToItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counts := 0
		c := newCensus(func(context.Context) (view.Census, error) {
			time.Sleep(6 * time.Second)
			counts++
			return view.Census{}, nil
		}, slog.Default())
		scrapeEachSecond(t, c, time.Hour)
		if counts != 6 {
			t.Errorf("counted %d times in an hour; at 6 s each, 1%% is 6", counts)
		}
	})
}

func TestCensusKeepsItsLastTallyThroughFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counts := 0
		c := newCensus(func(ctx context.Context) (view.Census, error) {
			switch counts++; counts {
			case 1:
				return view.Census{Deleted: 7}, nil
			case 2:
				<-ctx.Done() // would never end by itself
			}
			return view.Census{Deleted: 1}, errors.New("cut short")
		}, slog.New(slog.DiscardHandler))
		scrapeEachSecond(t, c, (restFactor+2)*maxCount)
		if got := c.last.Load().Deleted; got != 7 || counts < 3 {
			t.Errorf("after %d counts the tally is %d, want 7 after at least 3", counts, got)
		}
	})
}

// returning is a node whose count takes a minute, and whose link heals at a given time.
type returning struct {
	Node
	healAt time.Time
}

func (n returning) PutsOffUpkeep() bool { return time.Now().After(n.healAt) }

func (returning) Census(ctx context.Context) (view.Census, error) {
	select {
	case <-ctx.Done():
		return view.Census{}, ctx.Err()
	case <-time.After(time.Minute):
		return view.Census{Deleted: 1}, nil
	}
}

func TestCensusGivesWayToARejoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := returning{healAt: time.Now().Add(90 * time.Second)}
		if counted, err := unlessRejoining(node)(t.Context()); err != nil || counted.Deleted != 1 {
			t.Errorf("while offline: %+v, %v", counted, err)
		}
		if _, err := unlessRejoining(node)(t.Context()); !errors.Is(err, errRejoining) || time.Since(node.healAt) > lookEvery {
			t.Errorf("%v after the heal: %v", time.Since(node.healAt), err)
		}
	})
}
