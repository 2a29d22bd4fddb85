package receipt

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

type desk struct {
	*Book
	t    *testing.T
	disk *memfs.FS
	time time.Time
}

func newDesk(t *testing.T) *desk {
	d := &desk{t: t, disk: memfs.New(1)}
	d.restart(nil)
	return d
}

func (d *desk) restart(want error) {
	d.t.Helper()
	d.disk.Crash()
	var err error
	var listed []File
	if d.Book != nil {
		listed = d.Files()
	}
	if d.Book, err = Open(d.disk, func() time.Time { return d.time }, listed); !errors.Is(err, want) {
		d.t.Fatal(err)
	}
}

func nth(n int) Receipt {
	change := clock.Dot{Writer: clock.WriterID(1<<63 + uint64(n%3)), Seq: 1<<40 + clock.Seq(n)}
	return Receipt{KeyOf(fmt.Sprint(n)), Outcome{^uint32(n), change, "", ^uint64(n)}}
}

func (d *desk) add(from, to int) {
	for n := from; n < to; n++ {
		d.Add([]Receipt{nth(n)})
	}
}

func (d *desk) file(segment uint64) {
	d.t.Helper()
	d.Freeze(segment)
	if err := d.Save(); err != nil {
		d.t.Fatal(err)
	}
}

// knows requires exactly the receipts from up to to.
func (d *desk) knows(from, to int) {
	d.t.Helper()
	for n := range 1100 {
		if got, ok := d.Find(nth(n).Key); ok != (from <= n && n < to) || ok && got != nth(n).Outcome {
			d.t.Fatalf("receipt %d: found %t, %v", n, ok, got)
		}
	}
}

func TestAReceiptIsFoundAtEveryStage(t *testing.T) {
	d := newDesk(t)
	d.add(0, 1000)
	d.knows(0, 1000)
	d.Freeze(1)
	d.disk.FailAt(2)
	if d.Save() == nil {
		t.Fatal("the disk did not fail")
	}
	d.time = d.time.Add(2 * Lifetime)
	d.Expire() // spares what has not been saved
	d.add(1000, 1001)
	d.knows(0, 1001)
	d.file(2)
	d.knows(0, 1001)
	d.restart(nil)
	d.knows(0, 1001)
}

func TestReceiptsLastTheirLifetimeAndAgainAfterARestart(t *testing.T) {
	d := newDesk(t)
	wait := func(spell time.Duration) {
		d.time = d.time.Add(spell)
		d.Expire()
	}
	d.add(0, 5)
	d.file(1)
	wait(Lifetime)
	d.add(5, 9)
	d.file(2)
	d.knows(0, 9)
	wait(1)
	d.knows(5, 9)

	for _, name := range FileNames(1) { // as the book's owner would
		d.disk.Lose(name)
	}
	d.time = d.time.Add(time.Hour)
	d.restart(nil)
	d.file(3)
	wait(Lifetime)
	d.knows(5, 9)
	wait(1)
	d.knows(0, 0)
	if files := d.Files(); len(files) > 0 {
		t.Errorf("%v are left", files)
	}
}

func TestAFullBookMakesRoomOnlyFromWhatHasExpired(t *testing.T) {
	defer func(n int) { maxReceipts = n }(maxReceipts)
	maxReceipts = 10
	d := newDesk(t)
	d.add(0, 5)
	d.file(1)
	d.time = d.time.Add(Lifetime)
	d.add(5, 10)
	if !d.Full() {
		t.Error("it is not full")
	}
	d.knows(0, 10)
	if d.time = d.time.Add(1); d.Full() {
		t.Error("it is still full")
	}
	d.knows(5, 10)
}

func TestDamageCostsOneFileAndOnlyIfItTakesBothCopies(t *testing.T) {
	for _, copies := range []int{1, 2} {
		d := newDesk(t)
		d.add(0, 5)
		d.file(1)
		d.add(5, 9)
		d.file(2)
		for _, name := range d.disk.Files()[:copies] {
			_ = d.disk.FlipBit(name, 100)
		}
		if copies == 1 {
			d.restart(vfs.ErrDamaged)
			d.knows(0, 9)
		} else {
			d.restart(ErrLost)
			d.knows(5, 9)
		}
	}
}

func FuzzTable(f *testing.F) {
	f.Add(nth(2).Append(nth(1).Append(nil)))
	f.Fuzz(func(t *testing.T, body []byte) {
		table, err := decodeTable(body)
		if err != nil {
			return
		}
		for _, row := range table.rows {
			if _, ok := table.find(row.key); !ok {
				t.Fatalf("%x is not found", row.key)
			}
		}
		if again, err := decodeTable(table.encode()); err != nil || len(again.rows) != len(table.rows) {
			t.Fatalf("%d receipts did not survive: %v", len(table.rows), err)
		}
	})
}

// BenchmarkNewKey is the look-up that every keyed write makes, in a full book.
func BenchmarkNewKey(b *testing.B) {
	book, _ := Open(memfs.New(1), time.Now, nil)
	for n := range maxReceipts {
		if book.Add([]Receipt{nth(n)}); (n+1)%500_000 == 0 {
			book.Freeze(uint64(n))
			_ = book.Save()
		}
	}
	for n := maxReceipts; b.Loop(); n++ {
		book.Find(nth(n).Key)
	}
}
