package replica

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// listAndCopy gives the depot 20 superseded values, and waits until its keepers have them.
func (d *depot) listAndCopy() {
	d.t.Helper()
	d.supersede(backlog(20))
	d.awaitKept(time.Minute)
}

func (d *depot) listed() []aside.Listed {
	d.t.Helper()
	page, err := d.aside.ReadWhole(d.aside.Superseded(), aside.Query{})
	must(d.t, err)
	return page.Values
}

func TestADiscardOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a", "b", "c")[0]
	a.listAndCopy()
	a.world.Isolate(a.node)
	for want := 19; want >= 0; want-- { // a cut may spare what was not synced
		must(t, a.aside.Settle(a.listed()[:1]))
		a.node.Crash()
		a.disk.Crash()
		a.start()
		if left := a.listed(); len(left) != want {
			t.Fatalf("the list has %d values, want %d", len(left), want)
		}
	}
}

// Damage may take the change that names a segment, while both are on one disk. The test removes the name itself.
func TestAnUnsharedSegmentOutlivesItsName(t *testing.T) {
	a := newSwarm(t, "a", "b", "c")[0]
	a.world.Isolate(a.node)
	a.supersede(backlog(20))
	must(t, a.store.DeleteSystem([]string{crdt.SystemPrefix + "aside/superseded/a"}))
	a.world.Run(5 * time.Second)
	a.node.Crash()
	a.start()
	a.world.Heal()
	awaitCurrent(a)
	a.world.Run(time.Minute)
	a.awaitKept(time.Minute)
	if left := a.listed(); len(left) != 20 {
		t.Errorf("the list has %d values, want 20", len(left))
	}
	if files := strings.Join(a.disk.Files(), " "); strings.Contains(files, ".pin") {
		t.Errorf("a pin is left though the list has been copied: %s", files)
	}
}

func TestAKeepersRequestThatWasHeldUpRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a", "b")[0]
	a.listAndCopy()
	// This is the probe that b sent before it had the segment.
	probe := wire.AppendString(wire.AppendString(wire.AppendString([]byte{1}, api.ReasonSuperseded), "a"), "b")
	folder, err := segment.Open(a.disk, "a")
	must(t, err)
	ids, _ := folder.List()
	probe = wire.AppendBool(append(probe, ids[0][:]...), false)
	if answer, _ := a.aside.AnswerAtOnce(probe); answer[0] != 1 || answer[len(answer)-1] != 1 {
		t.Fatalf("the probe was answered with %q", answer)
	}
	for range 50 {
		if st := a.aside.Assessment(time.Time{}); len(st.Alarms)+len(st.Unsafe) > 0 {
			t.Fatalf("its assessment is %+v", st)
		}
		a.world.Run(100 * time.Millisecond)
	}
}

func TestAConfirmationOfListsDoesNotWaitForABacklog(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "b", "c")
	a := s[0]
	a.uplink = 32 << 10
	for _, d := range s {
		d.start()
	}
	awaitCurrent(s...)
	a.listAndCopy()
	for i := range 200 { // minutes of its uplink
		var text strings.Builder
		for range 1000 {
			text.WriteString(rand.Text())
		}
		_, err := a.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: fmt.Sprint("big/", i), Doc: []byte(`{"text":"` + text.String() + `"}`)}}, "")
		must(t, err)
	}
	a.world.Run(2 * time.Second)
	since := a.aside.Doubt()
	if len(a.aside.Assessment(since).Unsafe) == 0 {
		t.Fatal("it goes by what its keepers once said")
	}
	a.await("the keepers have answered", func() bool { return len(a.aside.Assessment(since).Unsafe) == 0 })
	if a.Status(false).Clock == s[1].Status(false).Clock {
		t.Error("the backlog went first")
	}
}
