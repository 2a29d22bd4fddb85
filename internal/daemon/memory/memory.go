// Package memory sizes a node's memory from its machine, and holds the process to that.
//
// One [Budget] covers everything. The node's buffers and caches each get a share,
// and together at most two thirds. The rest is for what comes and goes, such as a fold's
// second index and clients' requests, and for the garbage collector, which needs
// room to spare in order to run seldom.
//
// The budget is a target and not a wall: see [Hold].
package memory

import (
	"cmp"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/tidewater-freight/tideline/internal/daemon/cores"
)

// Budget is how many bytes the process should keep resident.
type Budget int64

const (
	// Standard is the budget of a depot with one core and 4 GiB. It leaves the rest
	// to the kernel's cache, which then holds the whole snapshot. See journal 73.
	Standard Budget = 768 << 20
	// Least is the smallest budget whose shares are still of use to a node with every key.
	Least Budget = 192 << 20
	// OfPartialLeaf is enough for a hundredth of a standard depot's keys. See journal 277.
	OfPartialLeaf Budget = 128 << 20
)

// OfMachine returns the budget for this machine, or for this container if that is smaller.
func OfMachine() Budget {
	installed, _ := memlimit.FromSystem() // zero if it is unknown
	if allowed, err := memlimit.FromCgroup(); err == nil {
		installed = min(allowed, cmp.Or(installed, allowed))
	}
	return budgetFor(installed, cores.Count())
}

// budgetFor takes the standard share of the memory. It also goes by the cores, because
// a node that is held to one core of a large machine has to share that machine.
func budgetFor(installedBytes uint64, coreCount int) Budget {
	const standardMachine = 4 << 30
	if installedBytes == 0 {
		return Standard
	}
	share := float64(installedBytes) / standardMachine
	return max(Least, Budget(float64(Standard)*min(share, float64(coreCount))))
}

// Shares are the sizes, in bytes, of what a node keeps in memory by choice.
type Shares struct {
	// Memtable is the overlay's buffer of recent changes. There are two as a rule,
	// and a third while one is being flushed.
	Memtable int
	// BlockCache holds the parts of the snapshot that were read last.
	BlockCache int
	// Documents holds the busy ones, ready to be read and written.
	Documents int
	// Tail and Runs are the recent changes, and the backlogs, kept ready for neighbours.
	Tail, Runs int
	// Replay holds the transactions that no epoch has decided. The rest of them go to disk.
	Replay int
	// Requests bounds the answers that clients have yet to take, and as much again the writes that are parsed.
	// These come and go, and are no part of what is kept.
	Requests int
}

// Shares divides the budget. Beyond twice the standard, larger buffers gain nothing,
// and make a restart longer; the rest then goes to the collector and to more neighbours.
// The zero budget is the standard one.
func (b Budget) Shares() Shares {
	bytes := int(min(cmp.Or(b, Standard), 2*Standard))
	return Shares{
		Memtable: bytes / 12, BlockCache: bytes / 32, Documents: bytes / 6,
		Tail: bytes / 24, Runs: bytes / 16, Replay: bytes / 8, Requests: bytes / 2,
	}
}
