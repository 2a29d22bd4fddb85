package store_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// anyWrite edits some of three keys. Its conditions may well fail.
func anyWrite(dice *rand.Rand) (edits []api.Edit) {
	for range 1 + dice.IntN(3) {
		key, doc := fmt.Sprint("k", dice.IntN(3)), fieldOf([]string{"f", "g"}[dice.IntN(2)], dice.IntN(100))
		e := plainEdit([]api.Op{api.Put, api.Put, api.Patch, api.Increment, api.Delete}[dice.IntN(5)], key, doc)
		switch roll := dice.IntN(8); {
		case roll == 0:
			e = putIfFree(key, doc)
		case roll == 1:
			e = ifPresent(e.Op, key, doc)
		case roll == 2 && e.Op != api.Delete:
			e.TTL = "3s"
		}
		edits = append(edits, e)
	}
	return edits
}

// pace is how some writes follow one another.
type pace int

const (
	oneByOne pace = iota
	inOneGroup
	overlapping // each comes while the one before is in the mirror. This needs a bubble
)

// playGroups plays a history of three depots, and returns what they showed along the way.
func playGroups(t *testing.T, seed uint64, how pace) (shown []api.Doc) {
	var made [3][]crdt.Span
	dice := rand.New(rand.NewPCG(seed, 0))
	var now atomic.Int64
	all := newClaimants(t, len(made))
	var slowMirror atomic.Pointer[func(string)]
	slowMirror.Store(new(func(name string) {
		if strings.HasSuffix(name, ".mirror") {
			time.Sleep(time.Millisecond)
		}
	}))
	for i, c := range all {
		noError(t, c.Close())
		c.cfg.Wall = func() time.Time { return time.UnixMilli(1e12 + now.Load() + int64(i)*1500) }
		if how == overlapping {
			c.cfg.FS = syncSpy{c.cfg.FS, &slowMirror}
		}
		c.open()
	}
	for range 60 {
		now.Add(1000)
		at, from := dice.IntN(len(all)), dice.IntN(len(all))
		c := all[at]
		v, err := c.View()
		noError(t, err)
		for k := range 3 {
			doc, err := v.Get(fmt.Sprint("k", k))
			noError(t, err)
			shown = append(shown, doc)
		}
		v.Close()
		if dice.IntN(2) == 0 {
			held := c.Seq(all[from].Writer())
			for _, span := range made[from] {
				if span.To > held {
					c.take([]crdt.Span{span})
				}
			}
			continue
		}
		write := func(edits ...api.Edit) { _, _ = c.Write(edits, "") } // a refusal must be the same either way too
		group := [][]api.Edit{anyWrite(dice), anyWrite(dice), anyWrite(dice), anyWrite(dice)}
		switch how {
		case inOneGroup:
			c.inOneGroup(write, group)
		case overlapping:
			c.make(unrelated)
			var clients sync.WaitGroup
			for i, edits := range group {
				clients.Go(func() { write(edits...) })
				if synctest.Wait(); i > 0 {
					time.Sleep(time.Millisecond)
					synctest.Wait()
				}
			}
			clients.Wait()
		case oneByOne:
			c.make(unrelated)
			for _, edits := range group {
				write(edits...)
			}
		}
		made[at] = append(made[at], c.TakeOwn()...)
	}
	return shown
}

func TestWritesThatShareAnFsyncDoWhatTheyWouldAlone(t *testing.T) {
	for seed := range uint64(40) {
		if grouped, alone := playGroups(t, seed, inOneGroup), playGroups(t, seed, oneByOne); !reflect.DeepEqual(grouped, alone) {
			t.Fatalf("history %d shows other documents if its writes share fsyncs", seed)
		}
	}
}

func TestWritesThatOverlapDoWhatTheyWouldAlone(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for seed := range uint64(20) {
			if overlapped, alone := playGroups(t, seed, overlapping), playGroups(t, seed, oneByOne); !reflect.DeepEqual(overlapped, alone) {
				t.Fatalf("history %d shows other documents if its writes overlap", seed)
			}
		}
	})
}
