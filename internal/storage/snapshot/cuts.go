package snapshot

import (
	"cmp"
	"encoding/base64"
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// From format 11 on, a manifest has only the latest of the past cuts. The others are documents under [crdt.CutsPrefix], which a fold
// adds and never changes. So they are stored, checked, mirrored, fetched and backed up as any others are.

// Cuts is the manifest's, with a way to read the sealed ones. See [Snapshot.Misreads].
func (s *Snapshot) Cuts() *crdt.Cuts { return s.cuts }

// Outlook is that of the snapshot with nothing on top of it.
func (s *Snapshot) Outlook() crdt.Outlook {
	return crdt.Committed(s.manifest.Cut).In(s.manifest.Format, s.cuts)
}

// Misreads counts the failures to read a sealed cut. The merge has no way to report one, and goes on with a guess.
// So whoever sees the count rise must throw away all that it has worked out meanwhile.
func (s *Snapshot) Misreads() uint64 { return s.misreads.Load() }

// Misread is the last of those failures, if the count has risen since.
func (s *Snapshot) Misread(since uint64) error {
	if s.misreads.Load() == since {
		return nil
	}
	return *s.misread.Load()
}

// sealedCuts is a [crdt.Archive].
func (s *Snapshot) sealedCuts(prefix, from string) iter.Seq[string] {
	return func(yield func(string) bool) {
		c := spareCursors.Get().(*Cursor).on(s)
		defer c.release()
		var err error
		for more := c.Seek(from); more && strings.HasPrefix(c.Key(), prefix); more = c.Next() {
			var body string
			if body, err = cutsBlockAt(c); err != nil || !yield(body) {
				break
			}
		}
		if failure := cmp.Or(c.Err(), err); failure != nil {
			s.misread.Store(&failure)
			s.misreads.Add(1)
		}
	}
}

func cutsBlockAt(c *Cursor) (_ string, err error) {
	entries := c.Entries()
	if len(entries) == 0 {
		return "", c.Err()
	}
	e := &entries[len(entries)-1]
	if e.ValuePointer != 0 {
		if e.Value, err = c.Borrow(e.ValuePointer); err != nil {
			return "", err
		}
	}
	body, err := base64.RawStdEncoding.DecodeString(strings.Trim(e.Value, `"`))
	return string(body), err
}

// appendCuts gives the number of the sealed ones, in place of their zeros.
func (m *Manifest) appendCuts(b []byte) []byte {
	switch sealed := m.Cuts.Sealed(); {
	case m.Format.Before(epoch.Format11):
	case m.Extract != nil:
		return AppendNames(m.Cuts.AppendCourses(b), m.Extract.Names)
	case sealed > 0:
		return wire.AppendString(b, string(wire.AppendUvarint([]byte{0}, uint64(sealed)))+m.unsealed(m.Cuts.Len()))
	}
	return wire.AppendString(b, m.Cuts.Encoded(m.Cuts.Len()))
}

// unsealed is the part of the encoding that has the steps up to a cut.
func (m *Manifest) unsealed(upto int) string {
	if m.Format.Before(epoch.Format11) {
		return m.Cuts.Encoded(upto)
	}
	return m.Cuts.Encoded(max(upto, m.Cuts.Sealed()))[m.Cuts.Sealed():]
}

// maxSealed is eight years of an epoch each second.
const maxSealed = 1 << 28

func (m *Manifest) readCuts(r *wire.Reader) {
	if m.Extract != nil && !m.Format.Before(epoch.Format11) {
		m.Cuts, m.Extract.Names = crdt.ReadCourses(r), ReadNames(r)
		return
	}
	encoded := r.Text()
	if rest, isSealed := strings.CutPrefix(encoded, "\x00"); isSealed && !m.Format.Before(epoch.Format11) {
		steps := wire.NewReader(rest)
		encoded = strings.Repeat("\x00", int(min(steps.Uvarint(), maxSealed))) + steps.Rest()
	}
	var err error
	if m.Cuts, err = crdt.DecodeCuts(encoded); err != nil {
		r.Fail()
	}
}

// cutsOf returns a new manifest's past cuts, and the blocks that its fold must add, given the parent's with one more.
func (m *Manifest) cutsOf(all *crdt.Cuts) (*crdt.Cuts, []crdt.CutsBlock) {
	if m.Format.Before(epoch.Format11) {
		return all, nil
	}
	return all.Seal(m.Layout.BlockDocs)
}

// addCuts is [folder.advance], and also writes the new blocks that come before the key. Each is credited to the first change of the first writer.
func (f *folder) addCuts(limit string) error {
	for ; len(f.sealing) > 0 && before(f.sealing[0].Key, limit); f.sealing = f.sealing[1:] {
		b := f.sealing[0]
		doc := slices.Concat([]byte(`{"cuts":"`), base64.RawStdEncoding.AppendEncode(nil, []byte(b.Body)), []byte(`"}`))
		entries, err := crdt.Import(doc, clock.Dot{Writer: f.child.Writers[0], Seq: 1}, 0)
		if err == nil {
			err = f.advance(b.Key)
		}
		if err == nil {
			err = f.merge(crdt.Doc{Key: b.Key, Entries: entries})
		}
		if err != nil {
			return err
		}
	}
	return f.advance(limit)
}
