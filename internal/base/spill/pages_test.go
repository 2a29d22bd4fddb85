package spill

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-freight/tideline/lab/memfs"
)

// checkedPages is pages, and the number with which each should end.
type checkedPages struct {
	*Pages
	want []uint64
}

func newChecked(pool *Pool, count uint32) checkedPages {
	p := checkedPages{pool.NewPages(), make([]uint64, count)}
	p.Add(count)
	return p
}

func (p checkedPages) fork() checkedPages {
	return checkedPages{p.Copy(), slices.Clone(p.want)}
}

// churn edits a few pages far more often than the rest.
func (p checkedPages) churn(t *testing.T, dice *rand.Rand, steps int) {
	for range steps {
		p.Trim()
		n := dice.IntN(1 + dice.IntN(len(p.want)))
		if got := p.Read(uint32(n))[len(Page{})-1]; got != p.want[n] {
			t.Errorf("page %d has %d; want %d (%v)", n, got, p.want[n], p.Err())
			return
		}
		if dice.IntN(3) > 0 {
			p.want[n] = dice.Uint64()
			p.Edit(uint32(n))[len(Page{})-1] = p.want[n]
		}
	}
}

func TestCopiesOfPagesGoTheirOwnWaysInBoundedMemoryAndDisk(t *testing.T) {
	const count = 3000
	pool, dice := NewPool(memfs.New(1), "scratch", testBudget), rand.New(rand.NewPCG(1, 0))
	first := newChecked(pool, count)
	for round := range uint64(3000) {
		second, steps := first.fork(), 1+dice.IntN(40)
		var other sync.WaitGroup
		if round%10 == 0 {
			other.Go(func() { first.churn(t, rand.New(rand.NewPCG(round, 1)), 100) })
		}
		second.churn(t, dice, steps)
		if other.Wait(); round%7 == 0 {
			first, second = second, first
		}
		first.Close()
		first = second
		if memory, disk := pool.Size(); memory > testBudget || disk > 3*count*slotBytes || first.atHand > 2*first.most {
			t.Fatalf("in round %d, %d bytes take %d of memory and %d of disk", round, count*PageBytes, memory, disk)
		}
	}
	first.Close()
	if memory, disk := pool.Size(); memory+disk != 0 {
		t.Errorf("once closed, they take %d bytes of memory and %d of disk", memory, disk)
	}
}

func TestPagesStayInMemoryWhileTheDiskIsFullAndAreLostIfItGarbles(t *testing.T) {
	disk, dice := &badDisk{FS: memfs.New(1), full: true}, rand.New(rand.NewPCG(1, 0))
	p := newChecked(NewPool(disk, "scratch", testBudget), 3000)
	defer p.Close()
	if p.churn(t, dice, 1000); p.atHand < 2*p.most {
		t.Fatalf("only %d pages are in memory", p.atHand)
	}
	disk.full = false
	if p.churn(t, dice, 3000); p.atHand > p.most+1 {
		t.Fatalf("with room on the disk, %d pages are in memory", p.atHand)
	}
	disk.garbles = true
	for n := range p.Len() {
		p.Edit(n)[0] = 1
	}
	if !errors.Is(p.Err(), ErrLost) || *p.Read(p.Len() - 1) != (Page{}) {
		t.Errorf("after a bad read they are not empty, or the error is %v", p.Err())
	}
}
