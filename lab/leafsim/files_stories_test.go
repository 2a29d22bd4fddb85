package leafsim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/allowance"
	"github.com/tidewater-freight/tideline/internal/protocol/keep"
	"github.com/tidewater-freight/tideline/internal/replica/files"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// vsat is 512 kbit/s.
var vsat = simnet.Path{UplinkBytesPerSec: 64_000, DownlinkBytesPerSec: 64_000, Delay: 300 * time.Millisecond}

// withKeepers returns a swarm whose first few depots offer to keep its files.
func withKeepers(t *testing.T, depots, keepers int) *swarm {
	t.Parallel()
	s := found(t, depots)
	for _, d := range s.hubs[:keepers] {
		d.stop(false)
		d.keeper = true
	}
	s.converge()
	return s
}

func (d *depot) upload(key string, size int64) {
	d.s.t.Helper()
	_, _, err := d.r.Files().Put(ctx, files.Incoming{Key: key, Size: size, Body: io.LimitReader(rand.NewChaCha8([32]byte{}), size)}, d.s.rng.Uint64()|1)
	d.s.must(err)
	d.s.Run(time.Second)
}

func (d *depot) download(key string) error {
	d.s.t.Helper()
	u, _, err := d.r.Files().Find(ctx, key, "")
	d.s.must(err)
	_, err = result(d.s, func(done func(bool, error)) {
		d.r.Keep().Want(u.Blob, 90*time.Second, func(err error) { done(true, err) })
	})
	return err
}

func (d *depot) awaitShared(within time.Duration) time.Duration {
	d.s.t.Helper()
	return d.s.await(d.Name+"'s files are shared", within, func() bool { return d.status().Unshared.Files == 0 })
}

func (d *depot) blobBytes() (bytes int) {
	for _, name := range d.disk.Files() {
		if strings.HasPrefix(name, blob.Dir) {
			bytes += d.disk.Written(name)
		}
	}
	return bytes
}

func TestAFileCrossesAThinLinkOnceAndCostsOthersItsDescription(t *testing.T) {
	const size = 5_000_000
	s := withKeepers(t, 3, 2)
	ship, bystander := s.addLeaf("ship", vsat, 0, s.hubs[2]), s.addLeaf("other", vsat, 0)
	s.converge()
	ship.Sent, bystander.Received = simnet.Traffic{}, simnet.Traffic{}
	ship.upload("photo", size)
	began := s.Elapsed()
	for i := range 10 {
		key := fmt.Sprint("order/", i)
		ship.write(api.Put, key, `{}`)
		s.await("a small write passes the file", vsat.Delay+time.Second, func() bool { return s.hubs[2].has(key) })
		s.Run(3 * time.Second)
	}
	if ship.Links() != 2 {
		t.Errorf("the file has no connection of its own, among %d", ship.Links())
	}
	ship.awaitShared(2 * time.Minute)
	t.Logf("it took %v, and %d bytes; another leaf got %d", s.Elapsed()-began, ship.Sent.Total(), bystander.Received.Total())
	if took := s.Elapsed() - began; ship.Sent.Total() > size*102/100 || took > 100*time.Second || bystander.Received.Total() > 3000 || s.hubs[2].blobBytes() > 0 {
		t.Error("that is too much")
	}
	s.must(bystander.download("photo"))
	s.await("those connections end", 30*time.Second, func() bool { return ship.Links()+bystander.Links() == 2 })
}

func TestAnOutageOrARestartRepeatsLittleOfAFile(t *testing.T) {
	const size, faults = 4_000_000, 4
	s := withKeepers(t, 2, 2)
	ship := s.addLeaf("ship", vsat, 0)
	s.converge()
	s.hubs[1].stop(false) // or else it would go on to that one, which must begin afresh
	ship.upload("film", size)
	ship.Sent = simnet.Traffic{}
	for _, fault := range [faults]func(){func() { s.Isolate(ship.Node) }, func() { ship.stop(true) }, func() { s.hubs[0].stop(false) }, func() { s.hubs[0].stop(true) }} {
		before := s.hubs[0].blobBytes()
		s.await("it moves", 2*time.Minute, func() bool { return s.hubs[0].blobBytes() > before+600_000 })
		fault()
		s.Run(time.Minute)
		s.Heal()
		ship.start()
		s.hubs[0].start()
	}
	s.await("one keeper has it", 5*time.Minute, func() bool { return s.hubs[0].blobBytes() > size })
	s.converge()
	ship.awaitShared(time.Minute)
	if sent := ship.Sent.Total(); sent > size+faults*150_000+5*vsat.UplinkBytesPerSec {
		t.Errorf("it took %d bytes", sent)
	}
}

func TestFilesKeepToALeafsBudget(t *testing.T) {
	const size, bytesPerSec = 3_000_000, 10_000
	s := withKeepers(t, 2, 2)
	ship := s.addLeaf("ship", simnet.LEO, 0)
	_, end := allowance.MonthOf(s.Now())
	ship.leaf.MonthlyBytes = bytesPerSec * int64(end.Sub(s.Now()).Seconds())
	s.converge()
	s.hubs[0].upload("chart", size)
	s.Run(5 * time.Second)
	ship.upload("photo", size)
	if err := ship.download("chart"); !errors.Is(err, keep.ErrFetching) {
		t.Errorf("a read that the budget holds back gets %v", err)
	}
	s.hubs[0].write(api.Put, "order", `{}`)
	s.await("an update passes the files", time.Minute, func() bool { return ship.has("order") })
	ship.awaitShared(20 * time.Minute)
	s.await("the chart comes", 20*time.Minute, func() bool { return ship.download("chart") == nil })
	used, allowed := ship.leaf.UsedBytes(s.Now()), bytesPerSec*int64(s.Elapsed().Seconds())+100_000
	if t.Logf("it has used %d bytes of %d", used, allowed); used > allowed || used > 2*size*12/10 {
		t.Error("that is too much")
	}
}

func TestTheFleetShowsAnUploadThatHasNotLeft(t *testing.T) {
	s := withKeepers(t, 3, 2)
	ship, shore := s.addLeaf("ship", vsat, 0, s.hubs[0]), s.hubs[2]
	s.converge()
	ship.upload("film", 8_000_000)
	s.Run(20 * time.Second)
	for _, when := range []string{"at first", "after a restart"} {
		for range 100 {
			if s.Run(100 * time.Millisecond); shore.sees(ship).Unsent != nil && *shore.sees(ship).Unsent == 0 {
				t.Fatalf("%s, nothing is said to be unsent", when)
			}
		}
		if got := shore.sees(ship); got.UnsentFiles != 1 || *got.Unsent != 1 {
			t.Errorf("%s, the shore says %+v", when, got)
		}
		ship.stop(false)
		ship.start()
	}
	ship.awaitShared(5 * time.Minute)
	s.await("the shore sees that it has left", 20*time.Second, func() bool { n := shore.sees(ship).Unsent; return n != nil && *n == 0 })
}

func TestAFileThatALeafsBudgetHoldsBackIsOnItsWay(t *testing.T) {
	s := withKeepers(t, 4, 2)
	ship := s.addLeaf("ship", simnet.LAN, 0, s.hubs[2])
	ship.leaf.MonthlyBytes = 2e9
	s.hubs[1].Path = simnet.GEO
	s.converge()
	ship.upload("photo", 20_000)
	s.await("it is shared", 20*time.Minute, func() bool {
		for _, d := range s.hubs {
			if u, _, err := d.r.Files().Find(ctx, "photo", ""); err == nil {
				d.r.Keep().Want(u.Blob, time.Second, func(err error) {
					if err != nil && !errors.Is(err, keep.ErrFetching) {
						t.Fatalf("at %v a read at %s gets: %v", s.Elapsed(), d.Name, err)
					}
				})
			}
		}
		s.Run(time.Second)
		return ship.status().Unshared.Files == 0
	})
}

func TestALostKeepersCopiesAreMadeUp(t *testing.T) {
	s := withKeepers(t, 4, 2)
	for i := range 7 {
		s.hubs[3].upload(fmt.Sprint("scan/", i), 30_000)
	}
	s.hubs[3].awaitShared(time.Minute)
	holdsAll := func(d *depot) bool {
		return d.r != nil && d.status().Files != nil && d.status().Files.Held == 7 && d.status().Files.Awaited == 0
	}
	s.hubs[1].wipe()
	s.converge()
	s.await("a new disk is filled", 10*time.Second, func() bool { return holdsAll(s.hubs[1]) })

	s.hubs[1].stop(true)
	s.await("the alarm counts them", 2*time.Minute, func() bool {
		return slices.ContainsFunc(s.hubs[0].status().Alarms, func(text string) bool { return strings.Contains(text, "short of a copy, 7 in all") })
	})
	s.must(s.hubs[0].r.Front().RemoveMember(ctx, "b", true))
	s.await("another depot takes its place", time.Minute, func() bool {
		return slices.ContainsFunc(s.hubs[2:], holdsAll) && !s.hubs[0].hasAlarm(api.AlarmFilesShort)
	})
}

func TestFilesThatEveryKeeperHasLostAreCounted(t *testing.T) {
	s := withKeepers(t, 3, 2)
	s.hubs[0].upload("scan", 30_000)
	s.hubs[0].awaitShared(time.Minute)
	for _, d := range s.hubs[:2] {
		d.stop(false)
		for _, name := range d.disk.Files() {
			if strings.HasPrefix(name, blob.Dir) {
				d.disk.Lose(name)
			}
		}
	}
	s.converge()
	s.await("the keepers say so", 2*time.Minute, func() bool { return s.hubs[0].hasAlarm(api.AlarmFilesLost) && s.hubs[1].hasAlarm(api.AlarmFilesLost) })
	if err := s.hubs[2].download("scan"); !errors.Is(err, keep.ErrLost) {
		t.Errorf("a read gets %v", err)
	}
	_, err := s.hubs[2].r.Files().Delete(ctx, "scan", "", "")
	s.must(err)
	s.await("a delete ends the alarm", 5*time.Second, func() bool { return !s.hubs[0].hasAlarm(api.AlarmFilesLost) })
}

func TestAConfirmationThatBeginsBeforeTheFilesAreListedEnds(t *testing.T) {
	s := withKeepers(t, 3, 2)
	d := s.hubs[0]
	d.upload("scan", 30_000)
	d.awaitShared(time.Minute)
	s.hubs[1].stop(false)
	d.stop(false)
	d.start()
	isDone := d.r.Keep().Confirm()
	if s.Run(time.Minute); isDone() {
		t.Error("it was confirmed while the other keeper was down")
	}
	s.hubs[1].start()
	s.await("the other keeper confirms it", 30*time.Second, isDone)
}

func TestAFullKeeperIsPassedOver(t *testing.T) {
	s := withKeepers(t, 3, 3)
	full := s.hubs[1]
	full.disk.SetCapacity(2*full.disk.Used() + 1_000_000)
	if _, _, err := full.r.Files().Put(ctx, files.Incoming{Key: "film", Size: -1, Body: io.LimitReader(rand.NewChaCha8([32]byte{}), 9e6)}, 1); api.CodeOf(err) != api.CodeDiskFull || full.blobBytes() > 0 {
		t.Errorf("an upload that does not fit gets %v, and leaves %d bytes", err, full.blobBytes())
	} else if problem, _ := errors.AsType[*api.Error](err); !problem.NothingWritten {
		t.Error("the refusal leaves the upload in doubt")
	}
	for _, d := range []*depot{s.hubs[0], s.hubs[2]} {
		d.upload("film/"+d.Name, 5_000_000)
		d.awaitShared(time.Minute)
	}
	full.write(api.Put, "order", `{}`)
	s.converge()

	full.disk.SetCapacity(full.disk.Used() + 100) // so that it does not even hear of them
	s.Run(5 * time.Second)
	for _, d := range []*depot{s.hubs[0], s.hubs[2]} {
		d.upload("photo/"+d.Name, 5000)
		d.awaitShared(20 * time.Second)
	}
}

func TestADepotThatLacksADescriptionAnswersAsForADocument(t *testing.T) {
	s := withKeepers(t, 3, 2)
	d := s.hubs[2]
	compare := func(key string) {
		for range 300 {
			s.Run(100 * time.Millisecond)
			_, ofDoc, docErr := d.r.Front().Get(ctx, key)
			_, ofFile, fileErr := d.r.Files().Find(ctx, key, "")
			if fileErr != nil && (ofFile != ofDoc || api.CodeOf(fileErr) != api.CodeOf(docErr)) {
				t.Fatalf("%s: a file gets %v in %+v, and a later document %v in %+v", key, fileErr, ofFile, docErr, ofDoc)
			}
		}
	}
	write := func(key string) {
		s.hubs[0].upload(key, 1000)
		s.hubs[0].write(api.Put, key, `{}`)
	}
	write("lost")
	s.converge()
	d.stop(false)
	for _, name := range d.disk.Files() {
		if strings.HasPrefix(name, "overlay") || strings.HasPrefix(name, "log") {
			d.disk.Lose(name)
		}
	}
	d.start()
	compare("lost")
	s.converge()
	d.disk.SetCapacity(d.disk.Used() + 100)
	s.Run(5 * time.Second)
	write("full")
	if compare("full"); d.has("full") {
		t.Error("the full disk took the document")
	}
}

func TestAReadOfAFileThatBeganStaleSaysSo(t *testing.T) {
	s := withKeepers(t, 3, 2)
	d := s.hubs[2]
	s.Isolate(d.Node)
	s.hubs[0].upload("scan", 1000)
	s.Run(time.Minute)
	book := &files.Book{Front: d.r.Front(), Store: d.r.Store(), HasDescriptions: func() bool { // which is asked once the view has been taken
		s.Heal()
		s.converge()
		return true
	}}
	if _, about, err := book.Find(ctx, "scan", ""); api.CodeOf(err) != api.CodeNotFound || !about.Stale {
		t.Errorf("it gets %v, in %+v", err, about)
	}
}

func TestACacheDropsWhatWasReadLongestAgo(t *testing.T) {
	s := withKeepers(t, 2, 2)
	ship := s.addLeaf("ship", simnet.LAN, 0)
	ship.cacheBytes = 350_000
	for i := range 8 {
		s.hubs[0].upload(fmt.Sprint(i), 100_000)
	}
	s.converge()
	for i := range 8 {
		s.must(ship.download(fmt.Sprint(i)))
		s.Run(20 * time.Second)
	}
	s.Isolate(ship.Node)
	if s.must(ship.download("7")); ship.blobBytes() > 350_000 || !errors.Is(ship.download("0"), keep.ErrNoHolder) {
		t.Errorf("it has %d bytes, or the first file", ship.blobBytes())
	}
}

func TestAPartialLeafHasOnlyItsOwnKeysFiles(t *testing.T) {
	s := withKeepers(t, 2, 2)
	ship, old := s.addLeaf("ship", simnet.LAN, 0), s.addLeaf("old", simnet.LAN, 0)
	ship.enroll([]string{"ship/", "port/"}, []string{"ship/"})
	old.enroll([]string{"port/"}, nil)
	old.NewestVersion = host.Version11
	s.hubs[0].upload("port/chart", 100_000) // so that it dials a second connection, which must be screened too
	s.hubs[0].upload("pay/slip", 1000)
	s.converge()
	s.compact()
	s.converge()
	s.must(ship.download("port/chart"))
	if _, _, err := old.r.Files().Find(ctx, "port/chart", ""); api.CodeOf(err) != api.CodeUnavailable {
		t.Errorf("a leaf that is sent no descriptions says %v", err)
	}
	if _, _, err := ship.r.Files().Put(ctx, files.Incoming{Key: "port/chart", Body: strings.NewReader("")}, 1); api.CodeOf(err) != api.CodeOutsideShare {
		t.Errorf("a write outside the share gets %v", err)
	}
	slip, _, err := s.hubs[0].r.Files().Find(ctx, "pay/slip", "")
	s.must(err)
	ship.r.Keep().Want(slip.Blob, time.Minute, func(error) {}) // as a program of its own might
	if s.Run(time.Minute); ship.r.Files().Folder.Get(blob.IDOf(slip.Name)).Forms != 0 {
		t.Error("it has been sent a file of another key")
	}

	// Its upload's description leaves, and then the key leaves its share before the bytes have.
	ship.Path = thin
	ship.upload("ship/film", 2_000_000)
	s.await("it is described ashore", time.Minute, func() bool { _, _, err := s.hubs[0].r.Files().Find(ctx, "ship/film", ""); return err == nil })
	for _, prefix := range []string{"other/", "ship/"} {
		ship.stop(false)
		ship.enroll([]string{prefix}, []string{prefix})
		ship.Path = simnet.LAN
		s.converge()
		s.compact()
		s.converge()
		if prefix == "other/" && (ship.status().Unshared.Files != 1 || ship.blobBytes() < 4_000_000 || ship.blobBytes() > 4_002_000) {
			t.Errorf("it has %d bytes, and %+v", ship.blobBytes(), ship.status().Unshared)
		}
	}
	ship.awaitShared(time.Minute)
	s.must(s.hubs[1].download("ship/film"))
}

func TestASwarmWithNoFilesSaysNothingOfThem(t *testing.T) {
	t.Parallel()
	s := found(t, 4)
	s.addLeaf("ship", simnet.LAN, 0)
	s.converge()
	s.compact()
	s.converge()
	for _, d := range s.all() {
		if d.r.Keep().IsUsed() || d.status().Files != nil {
			t.Errorf("%s has begun to look for files", d.Name)
		}
	}
}
