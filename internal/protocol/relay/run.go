package relay

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
)

// runName identifies a packed run, and says enough for a neighbour to tell whether
// it wants it. Two nodes that pack the same changes get the same name.
type runName struct {
	writer   clock.WriterID
	from, to clock.Seq
	// partial says that the store ended the run early, and has another to follow it.
	partial bool
	// keysOf is the epoch by whose keys the run is abridged, or zero if it is not.
	keysOf           uint64
	size, pieceBytes int
	hash             xxh3.Uint128 // of the packed bytes
}

func (n runName) encode() string {
	b := wire.AppendUint64(nil, uint64(n.writer))
	b = wire.AppendUvarint(b, uint64(n.from))
	b = wire.AppendUvarint(b, uint64(n.to))
	b = wire.AppendBool(b, n.partial)
	b = wire.AppendUvarint(b, n.keysOf)
	b = wire.AppendUvarint(b, uint64(n.size))
	b = wire.AppendUvarint(b, uint64(n.pieceBytes))
	b = wire.AppendUint64(b, n.hash.Lo)
	return string(wire.AppendUint64(b, n.hash.Hi))
}

func decodeRunName(encoded string) (runName, error) {
	in := wire.NewReader(encoded)
	var n runName
	n.writer = clock.WriterID(in.Uint64())
	n.from = clock.Seq(in.Uvarint())
	n.to = clock.Seq(in.Uvarint())
	n.partial = in.Bool()
	n.keysOf = in.Uvarint()
	n.size = int(min(in.Uvarint(), codec.MaxRunBytes))
	n.pieceBytes = int(min(in.Uvarint(), codec.MaxRunBytes))
	n.hash.Lo = in.Uint64()
	n.hash.Hi = in.Uint64()
	sizesFit := n.size > 0 && n.pieceBytes > 0 && n.pieceCount() <= transfer.MaxPieces
	if in.Done() != nil || !sizesFit || n.from >= n.to || n.encode() != encoded {
		return n, fmt.Errorf("read a run's name: %w", wire.ErrMalformed)
	}
	return n, nil
}

func (n runName) pieceCount() int { return (n.size + n.pieceBytes - 1) / n.pieceBytes }

// piece cuts one piece out of the packed bytes.
func (n runName) piece(packed string, index int) string {
	return packed[index*n.pieceBytes : min((index+1)*n.pieceBytes, n.size)]
}

// extends reports whether the run can be applied by a node that holds the changes up to at.
func (n runName) extends(at clock.Seq) bool { return n.from <= at && at < n.to }

// suits also requires that at least half of the run's changes are new to that node.
func (n runName) suits(at clock.Seq) bool { return n.extends(at) && at-n.from <= n.to-at }

// runState only ever moves down this list.
type runState uint8

const (
	offered     runState = iota // a neighbour has some of it; nothing has been asked for
	downloading                 // some of its pieces have been asked for
	downloaded                  // all have come, but it waits for an earlier run
	queued                      // it waits to be unpacked and applied
	held                        // it was applied or packed here, and is kept for neighbours
	dropped
)

// run is a packed run, as far as this node has it. It is the [transfer.Keeper] of its
// set; the methods that only a download needs are in backfill.go.
type run struct {
	runName
	c      *shared
	writer *writerState
	set    *transfer.Set
	state  runState
	pieces []transfer.Blob // nil while it is only offered; empty where missing
	bytes  int             // in pieces
	// usedAt is when a piece last came or was read. A pinned run is not evicted.
	usedAt, pinnedUntil time.Time
	chosenAt            time.Time // when its download began
	unread              bool      // it was packed here, and no neighbour has begun on it
	ofParent            bool      // it lies within the cut, and is held for a straggler
	keptFor             []string  // the depots that had, and whose links failed

	download
}

// runCache bounds the memory that runs take.
type runCache struct {
	all       []*run // oldest first
	bytes     int
	trimmedAt time.Time
	movedAt   time.Time // when a piece of any last came or was read
}

// runOverheadBytes is charged for each run that is held, so that tiny ones count.
const runOverheadBytes = 1 << 10

// workingBytes bounds the runs that are packed and unread, and likewise those that are on their way in.
func (c *shared) workingBytes() int { return max(c.cfg.RunBytes, leastWorkingBytes) }

func (c *shared) openRun(name runName) *run {
	u := c.newRun(name)
	c.listRun(u)
	return u
}

func (c *shared) newRun(name runName) *run {
	u := &run{runName: name, c: c, writer: c.writer(name.writer), usedAt: c.host.Now()}
	u.set = c.transfer.Open(host.TopicRelay, name.encode(), u)
	u.set.PieceBytes = min(name.pieceBytes, name.size)
	return u
}

func (c *shared) listRun(u *run) {
	u.writer.runs = append(u.writer.runs, u)
	c.runs.all = append(c.runs.all, u)
}

func (c *shared) dropRun(u *run) {
	isThis := func(other *run) bool { return other == u }
	u.set.Close()
	u.writer.runs = slices.DeleteFunc(u.writer.runs, isThis)
	c.runs.all = slices.DeleteFunc(c.runs.all, isThis)
	c.runs.bytes -= u.bytes
	u.state = dropped
	if !slices.ContainsFunc(c.runs.all, func(other *run) bool { return len(other.keptFor) == 0 }) {
		c.store.ForgetKeys()
	}
}

// dropAbridgedRuns is called at a swap, after which nobody can read them. A large one's changes are
// not abridged again, or a run that takes longer than an epoch to arrive would never do so. A small one's get one more try.
func (c *shared) dropAbridgedRuns() {
	for _, u := range slices.Clone(c.runs.all) {
		if u.keysOf != 0 && !u.ofParent {
			w := u.writer
			if u.size > shortcutRunBytes || u.partial || u.from < w.droppedUpTo && w.droppedOn != c.epoch.Number {
				w.spellUpTo = max(w.spellUpTo, u.to)
			}
			w.droppedUpTo, w.droppedOn = max(w.droppedUpTo, u.to), c.epoch.Number
			c.dropRun(u)
		}
	}
}

// dropRunsWithin lets go of the held runs that a new epoch covers. A neighbour that still
// lacks one must now fetch that epoch, and would get the same changes twice.
func (c *shared) dropRunsWithin(cut clock.Vector) {
	c.dropHeldRuns(func(u *run) bool { return u.to <= cut[u.writer.id] && !u.ofParent })
}

// canRead reports whether a run suits this node's epoch.
func (c *shared) canRead(n runName) bool { return n.keysOf == 0 || n.keysOf == c.epoch.Number }

func (w *writerState) runNamed(name runName) *run {
	for _, u := range w.runs {
		if u.runName == name {
			return u
		}
	}
	return nil
}

func (u *run) addBytes(n int) {
	u.bytes += n
	u.c.runs.bytes += n
}

// Read implements [transfer.Keeper].
func (u *run) Read(p transfer.Piece) (transfer.Blob, transfer.Availability) {
	if p.Base != 0 || p.Index >= len(u.pieces) || u.pieces[p.Index].Body == "" {
		return transfer.Blob{}, transfer.Lacking
	}
	u.pin()
	u.unread, u.c.runs.movedAt = false, u.usedAt
	return u.pieces[p.Index], transfer.Ready
}

func (u *run) pin() {
	u.usedAt = u.c.host.Now()
	u.pinnedUntil = u.usedAt.Add(pinTime)
}

// isOfUseTo reports whether a neighbour may want the run, now or after an earlier one.
func (u *run) isOfUseTo(p *peer) bool {
	if u.ofParent {
		return u.isRemainderFor(p)
	}
	at := u.c.position(u.writer.on(p))
	return u.c.mayOffer(p) && (u.suits(at) || at < u.from)
}

// offer tells a neighbour of the run, if it may want it. One that is behind may at most carry
// it, so no run is ever applied on an earlier epoch than its packer was on.
func (u *run) offer(p *peer) {
	if u.bytes > 0 && !u.unproven && u.isOfUseTo(p) && !u.set.Told(p.link) {
		u.set.Tell(p.link)
	}
}

func (u *run) offerToAll() {
	if u.isCarried {
		u.offerCarried()
		return
	}
	for _, p := range u.c.peers {
		u.offer(p)
	}
}

// trimRuns drops the runs that nobody has read for long. While there are too many, it drops those that no neighbour
// can use, then the oldest that are not pinned, and last those that are kept for a neighbour that is away.
func (c *shared) trimRuns(now time.Time) {
	if now.Sub(c.runs.trimmedAt) < reviewEvery {
		return
	}
	c.runs.trimmedAt = now
	c.dropHeldRuns(func(u *run) bool {
		isSurplus := c.runs.bytes > c.cfg.RunBytes && !slices.ContainsFunc(c.peers, u.isOfUseTo)
		return (now.Sub(u.usedAt) > runLife || isSurplus) && !u.isKept()
	})
	c.dropHeldRuns(func(u *run) bool { return c.runs.bytes > c.cfg.RunBytes && now.After(u.pinnedUntil) && !u.isKept() })
	c.dropHeldRuns(func(u *run) bool { return c.runs.bytes-u.bytes > c.cfg.RunBytes && now.After(u.pinnedUntil) })
}

// dropHeldRuns goes from the oldest to the newest.
func (c *shared) dropHeldRuns(goes func(*run) bool) {
	for _, u := range slices.Clone(c.runs.all) {
		if u.state == held && goes(u) {
			c.dropRun(u)
		}
	}
}
