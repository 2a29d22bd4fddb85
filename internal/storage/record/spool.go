package record

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// MaxSpoolBytes bounds the records that wait to be sealed, and those of one write.
const MaxSpoolBytes = 64 << 20

const spoolVersion = 1

var spoolFiles = vfs.Pair{"records", "records.copy"}

// Inspect reads a stopped node's spool.
func Inspect(disk vfs.FS) error { return spoolFiles.Inspect(disk, spoolVersion) }

// Writes is some changes of one writer.
type Writes struct {
	Writer      clock.WriterID
	First, Last clock.Seq
}

// Batch is the records of one group of writes. The zero Batch has none.
type Batch struct {
	// Writes spans the last changes of those that have any.
	Writes
	Count   int
	Entries string
}

// End is the last of its writes.
func (b *Batch) End() clock.Dot { return clock.Dot{Writer: b.Writer, Seq: b.Last} }

// Append adds its encoding to some bytes.
func (b *Batch) Append(to []byte) []byte {
	to = wire.AppendUvarint(b.End().Append(to), uint64(b.First))
	return wire.AppendString(wire.AppendUvarint(to, uint64(b.Count)), b.Entries)
}

// ReadBatch is the inverse of [Batch.Append].
func ReadBatch(r *wire.Reader) Batch {
	end := clock.ReadDot(r)
	return Batch{Writes{end.Writer, clock.Seq(r.Uvarint()), end.Seq}, int(r.Uvarint()), strings.Clone(r.Text())}
}

// Spool has a disk's records until they are in a segment, and knows since when the disk has recorded without a gap.
// It is safe for concurrent use. It writes no file until the node has had a history.
type Spool struct {
	disk   vfs.FS
	saving sync.Mutex

	mu           sync.Mutex
	batches      []Batch
	bytes, count int
	// A record in the log is not needed if saved covers it. taken covers those that this process has met.
	saved, taken clock.Vector
	// from has, by a history's id, the time since which every write has been recorded.
	from map[string]int64
	// accounted covers the site's changes that put no such time in doubt. So will all that this disk has of writers.
	accounted clock.Vector
	writers   []clock.WriterID
	isUsed    bool
	isDirty   bool
	refusal   error
}

// OpenSpool returns a spool even beside [vfs.ErrDamaged]. If both files were, it is empty, and vouches for no earlier time.
func OpenSpool(disk vfs.FS) (*Spool, error) {
	s := &Spool{disk: disk, taken: clock.Vector{}, accounted: clock.Vector{}}
	err := spoolFiles.Load(disk, spoolVersion, s.decode)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	s.isUsed, s.isDirty = true, true
	return s, vfs.AsDamage(err)
}

func (s *Spool) encode() []byte {
	b := s.accounted.Append(s.taken.Append(make([]byte, 0, s.bytes+32*len(s.batches)+256)))
	b = wire.AppendUvarint(b, uint64(len(s.writers)))
	for _, w := range s.writers {
		b = wire.AppendUint64(b, uint64(w))
	}
	b = wire.AppendUvarint(b, uint64(len(s.from)))
	for _, id := range slices.Sorted(maps.Keys(s.from)) {
		b = wire.AppendVarint(wire.AppendString(b, id), s.from[id])
	}
	for i := range s.batches {
		b = s.batches[i].Append(b)
	}
	return b
}

func (s *Spool) decode(body []byte) error {
	r := wire.NewReader(string(body))
	saved, accounted := clock.ReadVector(r), clock.ReadVector(r)
	writers, from := make([]clock.WriterID, r.Count(8)), map[string]int64{}
	for i := range writers {
		writers[i] = clock.WriterID(r.Uint64())
	}
	for range r.Count(2) {
		id := strings.Clone(r.Text())
		from[id] = r.Varint()
	}
	var batches []Batch
	for r.Len() > 0 {
		batches = append(batches, ReadBatch(r))
	}
	if r.Done() != nil {
		return vfs.ErrDamaged
	}
	s.saved, s.accounted, s.writers, s.from = saved, accounted.Clone(), writers, from
	s.add(batches)
	return nil
}

// Resume follows a start's recovery. Held is how many of a writer's changes the disk has.
func (s *Spool) Resume(held func(clock.WriterID) clock.Seq) {
	for _, w := range s.writers {
		s.accounted.Raise(clock.Dot{Writer: w, Seq: held(w)})
	}
}

// Save must succeed before the log is deleted. Writers are those that the node has had since it started.
func (s *Spool) Save(writers []clock.WriterID) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	if !s.isUsed || !s.isDirty && slices.Equal(s.writers, writers) {
		s.mu.Unlock()
		return nil
	}
	s.writers, s.isDirty = writers, false
	body := s.encode()
	s.mu.Unlock()
	err := spoolFiles.Save(s.disk, spoolVersion, body)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isDirty = s.isDirty || err != nil
	return err
}

// Add takes batches that are durable in the log.
func (s *Spool) Add(batches ...Batch) {
	if len(batches) > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		for i := range batches {
			s.taken.Raise(batches[i].End())
		}
		s.add(batches)
	}
}

func (s *Spool) add(batches []Batch) {
	for _, b := range batches {
		s.batches, s.bytes, s.count = append(s.batches, b), s.bytes+len(b.Entries), s.count+b.Count
	}
	s.isUsed, s.isDirty = true, true
}

// Replay is [Spool.Add] for a start. It passes over those that the spool's file had, or that had been sealed by then.
func (s *Spool) Replay(batches []Batch) {
	for _, b := range batches {
		if s.saved.Covers(b.End()) {
			s.taken.Raise(b.End())
		} else {
			s.Add(b)
		}
	}
}

// Batches returns those that wait, oldest first. Nobody may change them.
func (s *Spool) Batches() []Batch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clip(s.batches)
}

// Size is that of the records that wait.
func (s *Spool) Size() (count, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count, s.bytes
}

// Sealed replaces the first few batches with what is left of them.
func (s *Spool) Sealed(first int, left []Batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	later := s.batches[first:]
	s.batches, s.bytes, s.count = nil, 0, 0
	s.add(left)
	s.add(later)
}

// Refuse has [Spool.CheckRoom] fail, or with nil ends that.
func (s *Spool) Refuse(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refusal = why
}

var errFull = api.Errorf(api.CodeUnavailable, "this node has too many records of history that it has yet to store, so it has not made the write")

// CheckRoom says why a write that needs a record must be refused, if it must.
func (s *Spool) CheckRoom() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refusal == nil && s.bytes >= MaxSpoolBytes {
		return errFull
	}
	return s.refusal
}

// Follow ends the recording of all histories but some. With none, it says that records may have been lost.
func (s *Spool) Follow(ids []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := len(s.from)
	maps.DeleteFunc(s.from, func(id string, _ int64) bool { return !slices.Contains(ids, id) })
	s.isDirty = s.isDirty || len(s.from) != before
}

// Accounts reports that a change of this site's was made under this spool, or had been seen when it last vouched.
// Any other was made by a release that records nothing, or on another disk, whose records may have gone with it.
func (s *Spool) Accounts(change clock.Dot) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.accounted.Covers(change)
}

// maxAccounted writers are remembered even if the node no longer knows them. A partial leaf may come to again.
const maxAccounted = 256

// Vouch returns since when each of some histories has been recorded. One that is new here has been from now.
// None has from before its time in notBefore. Seen has the site's changes that the caller has allowed for.
func (s *Spool) Vouch(now int64, notBefore map[string]int64, seen clock.Vector) map[string]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := map[string]int64{}
	for id, floor := range notBefore {
		since, isOld := s.from[id]
		if !isOld {
			since = now
		}
		from[id] = max(since, floor)
	}
	if len(s.accounted) > maxAccounted {
		maps.DeleteFunc(s.accounted, func(w clock.WriterID, _ clock.Seq) bool { return seen[w] == 0 })
	}
	isNews := slices.ContainsFunc(seen.Beyond(s.accounted).Dots(), func(d clock.Dot) bool { return !slices.Contains(s.writers, d.Writer) })
	s.accounted.Merge(seen)
	s.isUsed, s.isDirty, s.from = true, s.isDirty || isNews || !maps.Equal(from, s.from), from
	return maps.Clone(from)
}
