package docket

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// line is a key, or one of its fields. Either has a lineup.
type line struct {
	_ tree // the lineup, whose Ref is the line's
	// depths has the most of each lane's seats that any contender has looked back through, if that is unusual.
	depths [2]uint32
	// A field has its path for a name, and its key. Only a key has the rest.
	name   Text
	key    Ref
	lives  Ref  // the newest
	edited list // see [Docket.TakeEdited]
	traits Traits
	newest uint32 // the hash of that life's incarnation
}

// Traits is bits that the caller keeps for a key.
type Traits uint32

func hashOfKey(name string) uint32 { return uint32(xxh3.HashString(name)) }

// FindKey returns zero if no transaction has that key.
func (d *Docket) FindKey(name string) Ref {
	return d.lookUp(&d.lines, hashOfKey(name), func(key Ref) bool { return read[line](d, key).key == 0 && d.Name(key) == name })
}

// AddKey is for one that [Docket.FindKey] has not found.
func (d *Docket) AddKey(name string) Ref { return d.addLine(0, name, hashOfKey(name)) }

// Name is a key's.
func (d *Docket) Name(key Ref) string { return d.Text(read[line](d, key).name) }

// Field returns the line of a path in a key, which it makes if there is none.
func (d *Docket) Field(key Ref, path string) Ref {
	hash := uint32(xxh3.HashStringSeed(path, uint64(key)))
	if field := d.lookUp(&d.lines, hash, func(field Ref) bool { return read[line](d, field).key == key && d.Name(field) == path }); field != 0 {
		return field
	}
	return d.addLine(key, path, hash)
}

func (d *Docket) addLine(key Ref, name string, hash uint32) Ref {
	at := add(d, &d.present, line{key: key})
	text := d.write(&d.present, 0, name)
	edit[line](d, at).name = text
	d.enter(&d.lines, hash, at)
	return at
}

// Traits returns a key's.
func (d *Docket) Traits(key Ref) Traits { return read[line](d, key).traits }

// AddTraits gives a key more, and returns all that it then has.
func (d *Docket) AddTraits(key Ref, more Traits) Traits {
	if had := d.Traits(key); had&more == more {
		return had
	}
	l := edit[line](d, key)
	l.traits |= more
	return l.traits
}

// Life is one incarnation of a key's document, with the batches that write to it and the notices that could end it.
type Life struct {
	Incarnation clock.Dot
	Key         Ref
	earlier     Ref // of the same key

	batches, notices, releases list
	// Batches and Notices count those, as far as they can.
	Batches, Notices uint8
	// HasEnd and HasPlainEnd say what is among the notices.
	HasEnd, HasPlainEnd bool
	isInEdited          bool
	// IsListed says that the caller has moved both to the [Docket.Lists], and adds no more here.
	IsListed bool
}

// Batch is what a batch with a condition takes for granted in a life.
type Batch struct {
	// Deadline is the one that it knew of, or zero. If it set that itself, SetAt is when.
	Deadline, SetAt int64
	Part            Ref
	// A batch that Edits or Creates the life may be torn by a delete, and one that HasLifespan by a deadline.
	Edits, Creates, HasLifespan bool
	// IsExclusive says that a claim created the life.
	IsExclusive bool
}

// Life returns one to be read.
func (d *Docket) Life(at Ref) *Life { return read[Life](d, at) }

// LifeOf makes one if there is none. It lies among those of its creator, so that the recent ones are together.
func (d *Docket) LifeOf(key Ref, incarnation clock.Dot) Ref {
	if l := read[line](d, key); l.newest == hashOfDot(incarnation) && d.Life(l.lives).Incarnation == incarnation && l.lives != 0 {
		return l.lives
	}
	lives := d.writerOf(incarnation.Writer) + livesWithin
	p := place{orderOf(incarnation.Seq), func(life Ref) int { return cmp.Compare(d.Life(life).Key, key) }}
	life := d.find(lives, p)
	if life == 0 {
		life = add(d, &d.history, Life{Incarnation: incarnation, Key: key, earlier: read[line](d, key).lives})
		l := edit[line](d, key)
		l.lives, l.newest = life, hashOfDot(incarnation)
		d.put(lives, p, life, anyLane)
	}
	return life
}

// Lives yields a key's.
func (d *Docket) Lives(key Ref) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for life := read[line](d, key).lives; life != 0 && yield(life); life = d.Life(life).earlier {
			d.Pause()
		}
	}
}

func oneMore(count uint8) uint8 { return min(count, math.MaxUint8-1) + 1 }

// AddBatch adds to [Docket.Batches].
func (d *Docket) AddBatch(life Ref, b Batch) {
	if d.Life(life).IsListed {
		edit[Part](d, b.Part).IsListed = true
		return
	}
	batches := d.prepend(add(d, &d.history, b), d.Life(life).batches)
	l := edit[Life](d, life)
	l.batches, l.Batches = batches, oneMore(l.Batches)
	if key := l.Key; b.Edits && !l.isInEdited {
		l.isInEdited = true
		edited := d.prepend(life, read[line](d, key).edited)
		edit[line](d, key).edited = edited
	}
}

// TakeEdited yields the lives of a key that a batch has edited for the first time since the last call.
func (d *Docket) TakeEdited(key Ref) iter.Seq[Ref] {
	edited := read[line](d, key).edited
	if edited != 0 {
		edit[line](d, key).edited = 0
	}
	return d.each(edited)
}

// Batches yields those of a life, from before it was listed.
func (d *Docket) Batches(life Ref) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		for b := range d.each(d.Life(life).batches) {
			if !yield(read[Batch](d, b)) {
				return
			}
		}
	}
}

// AddNotice adds to [Docket.Notices].
func (d *Docket) AddNotice(life Ref, notice string, isEnd, isPlainEnd bool) {
	notices := d.prepend(Ref(d.write(&d.history, 0, notice)), d.Life(life).notices)
	l := edit[Life](d, life)
	l.notices, l.Notices = notices, oneMore(l.Notices)
	l.HasEnd, l.HasPlainEnd = l.HasEnd || isEnd, l.HasPlainEnd || isPlainEnd
}

// Notices yields those of a life, in the order in which they came.
func (d *Docket) Notices(life Ref) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, notice := range slices.Backward(slices.Collect(d.each(d.Life(life).notices))) {
			if d.Pause(); !yield(d.Text(Text(notice))) {
				return
			}
		}
	}
}

// SetListed marks a life, and the parts of its batches.
func (d *Docket) SetListed(life Ref) {
	edit[Life](d, life).IsListed = true
	for b := range d.Batches(life) {
		edit[Part](d, b.Part).IsListed = true
	}
}

// AddRelease notes a claim on the whole key that found the life standing, and so ends it.
func (d *Docket) AddRelease(life, txn Ref) {
	releases := d.prepend(txn, d.Life(life).releases)
	edit[Life](d, life).releases = releases
}

// IsReleasedBefore reports whether one of those stands before a turn.
func (d *Docket) IsReleasedBefore(life Ref, at Turn) bool {
	for txn := range d.each(d.Life(life).releases) {
		if t := d.Txn(txn); t.Contends && t.Verdict == Stands && t.Turn().Before(at) {
			return true
		}
	}
	return false
}
