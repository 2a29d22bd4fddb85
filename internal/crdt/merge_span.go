package crdt

import (
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Span is the net effect of one writer's changes From+1 through To, and the
// unit that is logged, sent and applied: all of it shows, or none.
//
// One edit is a span of one change, and a batch has a change for each edit. A
// run, made for a peer that is far behind, covers any number. Anyone whose
// clock for Writer is at least From can apply it.
type Span struct {
	Writer   clock.WriterID
	From, To clock.Seq
	// Rows is a sequence of [AppendRow]. Invariant: every entry is Writer's,
	// with From < Seq <= To. It may be empty.
	Rows string
	// Outline is nil, unless the span came as a packed run. It is no part of the
	// span's encoding.
	Outline *Outline
	// Ordinary, if set, says that the rows keep that invariant, and that [IsOrdinary] is true of each. Nearly all live changes
	// are so, and their decoder sets it to spare a dozen searches of their rows. It is no part of the encoding either.
	Ordinary bool
}

// IsOrdinary reports whether a row only edits a field of a client's document.
func IsOrdinary(key string, kind Kind) bool { return kind >= Value && key < SystemPrefix }

// MayName is false only if no row's key has some text, which must start with [SystemPrefix].
func (s Span) MayName(system string) bool { return !s.Ordinary && strings.Contains(s.Rows, system) }

// Limits on one write. The store checks them before it acknowledges anything, and the log,
// the runs and the backups must each be able to carry that much.
const (
	// MaxRowBytes bounds one row. Only a transaction's record comes near it, as that spells out every
	// path that is claimed. The record of any one edit fits.
	MaxRowBytes = 64 << 20
	// MaxWriteBytes bounds a write's rows together.
	MaxWriteBytes = 384 << 20
)

// Outline is what unpacking a run found out, so that nobody need read all its rows
// again. Invariant: the rows are well formed, and keep the span's invariant.
type Outline struct {
	Packed string   // the run as it came
	Ends   []uint32 // where each row ends
}

// Last names the span's last change.
func (s Span) Last() clock.Dot { return clock.Dot{Writer: s.Writer, Seq: s.To} }

// Append adds the span's plain encoding to b.
func (s Span) Append(b []byte) []byte {
	b = clock.Dot{Writer: s.Writer, Seq: s.From}.Append(b)
	return wire.AppendString(wire.AppendUvarint(b, uint64(s.To-s.From)), s.Rows)
}

// ReadSpan is the inverse of [Span.Append]. It does not look inside the rows.
func ReadSpan(r *wire.Reader) Span {
	from := clock.ReadDot(r)
	return Span{Writer: from.Writer, From: from.Seq, To: from.Seq + clock.Seq(r.Uvarint()), Rows: r.Text()}
}

// An entry's first byte is its kind and these flags.
const (
	kindMask           = 0x0f
	flagGuarded        = 0x10
	flagTag            = 0x20
	flagMarks          = 0x40
	flagOwnIncarnation = 0x80 // the incarnation's writer is the entry's
)

// AppendRow adds a key and one of its entries to b.
func AppendRow(b []byte, key string, e *Entry) []byte {
	return AppendEntry(wire.AppendString(b, key), e)
}

// ReadRow is the inverse of [AppendRow].
func ReadRow(r *wire.Reader, e *Entry) (key string) {
	key = r.Text()
	ReadEntry(r, e)
	return key
}

// AppendEntry adds an entry's plain encoding to b.
func AppendEntry(b []byte, e *Entry) []byte {
	at := len(b)
	b = e.Dot().Append(append(b, byte(e.Kind)))
	if e.Incarnation.Writer == e.Writer {
		b[at] |= flagOwnIncarnation
		b = wire.AppendUvarint(b, uint64(e.Incarnation.Seq))
	} else {
		b = e.Incarnation.Append(b)
	}
	b = wire.AppendString(b, string(e.Path))
	b = wire.AppendString(wire.AppendVarint(b, e.Time), e.Value)
	if e.Guarded {
		b[at] |= flagGuarded
	}
	if e.Tag != 0 {
		b[at] |= flagTag
		b = wire.AppendUvarint(b, e.Tag)
	}
	if len(e.CausalContext) > 0 {
		b[at] |= flagMarks
		b = clock.AppendDots(b, e.CausalContext)
	}
	return b
}

// ReadEntry is the inverse of [AppendEntry]. Strings share the reader's memory.
func ReadEntry(r *wire.Reader, e *Entry) { (*Contexts)(nil).ReadEntry(r, e) }

// Contexts is memory that many entries' causal contexts share. It spares a long scan an
// allocation for each entry, but one that is kept then keeps its neighbours' too.
type Contexts struct{ block, spare []clock.Dot }

// Reuse lets the next entries overwrite the causal contexts of the earlier ones.
func (c *Contexts) Reuse() { c.spare = c.block }

func (c *Contexts) read(r *wire.Reader) []clock.Dot {
	const dotBytes, blockDots = 9, 256
	if c == nil {
		return clock.ReadDots(r)
	}
	n := r.Count(dotBytes)
	if n == 0 {
		return nil
	}
	if n > len(c.spare) {
		c.block = make([]clock.Dot, max(n, blockDots))
		c.spare = c.block
	}
	dots := c.spare[:n:n]
	c.spare = c.spare[n:]
	for i := range dots {
		dots[i] = clock.ReadDot(r)
	}
	return dots
}

// ReadEntry is the function of that name, with this memory. The receiver may be nil.
func (c *Contexts) ReadEntry(r *wire.Reader, e *Entry) {
	head := r.Byte()
	dot := clock.ReadDot(r)
	*e = Entry{Kind: Kind(head & kindMask), Guarded: head&flagGuarded != 0, Writer: dot.Writer, Seq: dot.Seq}
	if head&flagOwnIncarnation != 0 {
		e.Incarnation = clock.Dot{Writer: e.Writer, Seq: clock.Seq(r.Uvarint())}
	} else {
		e.Incarnation = clock.ReadDot(r)
	}
	e.Path, e.Time, e.Value = Path(r.Text()), r.Varint(), r.Text()
	if head&flagTag != 0 {
		e.Tag = r.Uvarint()
	}
	if head&flagMarks != 0 {
		e.CausalContext = c.read(r)
	}
	if !e.WellFormed() {
		r.Fail()
	}
}

// readUpToPath passes over the start of an entry.
func readUpToPath(r *wire.Reader) (head byte, dot clock.Dot, _ Path) {
	head = r.Byte()
	dot = clock.ReadDot(r)
	if head&flagOwnIncarnation == 0 {
		r.Uint64()
	}
	r.Uvarint()
	return head, dot, Path(r.Text())
}

func peekPath(entry string) Path {
	_, _, p := readUpToPath(wire.NewReader(entry))
	return p
}

// SkipEntry passes over an entry, which it does not check.
func SkipEntry(r *wire.Reader) {
	head, _, _ := readUpToPath(r)
	skipAfterPath(r, head)
}

func skipAfterPath(r *wire.Reader, head byte) {
	r.Varint()
	r.Text()
	skipAfterValue(r, head)
}

func skipAfterValue(r *wire.Reader, head byte) {
	if head&flagTag != 0 {
		r.Uvarint()
	}
	if head&flagMarks != 0 {
		for n := r.Uvarint(); n > 0 && r.Err() == nil; n-- {
			clock.ReadDot(r)
		}
	}
}

// SkipRow passes over a row likewise, and returns its key and its entry's kind.
func SkipRow(r *wire.Reader) (key string, kind Kind) {
	key = r.Text()
	head := *r
	SkipEntry(r)
	return key, Kind(head.Byte() & kindMask)
}

// SkimRow passes over a row likewise. It returns its key, and sets e to no more than its entry's kind, guard, dot and path.
func SkimRow(r *wire.Reader, e *Entry) (key string) {
	key = r.Text()
	SkimEntry(r, e)
	return key
}

// SkimEntry is [SkimRow] for an entry alone.
func SkimEntry(r *wire.Reader, e *Entry) {
	head, dot, path := readUpToPath(r)
	skipAfterPath(r, head)
	*e = Entry{Kind: Kind(head & kindMask), Guarded: head&flagGuarded != 0, Writer: dot.Writer, Seq: dot.Seq, Path: path}
}

// PeekDot returns the change that wrote an encoded entry, and reads no further.
func PeekDot(entry string) clock.Dot {
	r := wire.NewReader(entry)
	r.Byte()
	return clock.ReadDot(r)
}

// WellFormed reports whether the entry keeps the invariants that merging
// relies on. Every decoder of bytes from outside must check it.
func (e *Entry) WellFormed() bool {
	for i := 1; i < len(e.CausalContext); i++ {
		if e.CausalContext[i-1].Writer >= e.CausalContext[i].Writer {
			return false
		}
	}
	if e.Kind < Claim && (e.Kind != Spelling || e.Path == "") {
		return e.Path == ""
	}
	if e.Kind == Claim && e.Path == "" {
		return true
	}
	return e.Kind < Kinds && e.Path != "" && e.Path[0] == 0
}

// SystemPrefix starts the keys of the swarm's own documents. It is never valid
// UTF-8, so no client can name them, and they sort after all that clients can.
const SystemPrefix = "\xff"
