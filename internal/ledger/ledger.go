// Package ledger keeps a second copy of this node's own changes, from the time
// that they leave the log until an adopted epoch holds them. They are the only
// data that cannot be fetched again, and the overlay's copy may rot.
//
// Each file holds consecutive spans of one writer and is named for the last, so
// deciding what to replay or delete reads nothing.
package ledger

import (
	"errors"
	"fmt"
	"path"

	"github.com/klauspost/compress/s2"

	"tideline/internal/clock"
	"tideline/internal/merge"
	"tideline/internal/vfs"
	"tideline/internal/wire"
)

const (
	dir        = "ledger"
	nameFormat = "%016x-%016x"
	version    = 1

	// Snappy's format cannot expand this far, so a file that claims to is refused
	// before anything is allocated for it.
	maxExpansion = 32
)

// Add stores spans, which are in order for each writer, durably.
func Add(fs vfs.FS, spans []merge.Span) error {
	for len(spans) > 0 {
		var body []byte
		last := spans[0]
		for ; len(spans) > 0 && spans[0].Writer == last.Writer; spans = spans[1:] {
			last, body = spans[0], spans[0].Append(body)
		}
		name := path.Join(dir, fmt.Sprintf(nameFormat, uint64(last.Writer), uint64(last.To)))
		if err := vfs.Save(fs, name, version, s2.EncodeSnappy(nil, body)); err != nil {
			return err
		}
	}
	return nil
}

// Replay passes on, in order, the files that hold changes beyond known. It goes
// past a damaged one, and then returns [vfs.ErrDamaged].
func Replay(fs vfs.FS, known merge.Known, apply func([]merge.Span) error) error {
	if err := fs.MkdirAll(dir); err != nil {
		return err
	}
	var damage error
	err := each(fs, func(name string, last clock.Dot) error {
		if known.Covers(last) {
			return nil
		}
		spans, err := read(fs, name)
		if errors.Is(err, vfs.ErrDamaged) {
			damage = err
			return nil
		} else if err != nil {
			return err
		}
		return apply(spans)
	})
	if err != nil {
		return err
	}
	return damage
}

// Verify reads every file.
func Verify(fs vfs.FS) error {
	return Replay(fs, clock.Vector{}, func([]merge.Span) error { return nil })
}

// Trim deletes the files that a durable cut covers.
func Trim(fs vfs.FS, cut clock.Vector) error {
	return each(fs, func(name string, last clock.Dot) error {
		if !cut.Covers(last) {
			return nil
		}
		return fs.Remove(name)
	})
}

// each visits the files. One that a crash left half written has the zero dot,
// which every clock covers.
func each(fs vfs.FS, visit func(name string, last clock.Dot) error) error {
	names, err := fs.List(dir)
	for i := 0; err == nil && i < len(names); i++ {
		var last clock.Dot
		if _, bad := fmt.Sscanf(names[i]+"\n", nameFormat+"\n", &last.Writer, &last.Seq); bad != nil {
			last = clock.Dot{}
		}
		err = visit(path.Join(dir, names[i]), last)
	}
	return err
}

func read(fs vfs.FS, name string) ([]merge.Span, error) {
	packed, err := vfs.Load(fs, name, version)
	if err != nil {
		return nil, err
	}
	if n, err := s2.DecodedLen(packed); err != nil || n > maxExpansion*len(packed) {
		return nil, fmt.Errorf("%s: %w", name, vfs.ErrDamaged)
	}
	body, err := s2.Decode(nil, packed)
	r := wire.NewReader(string(body))
	var spans []merge.Span
	for r.Len() > 0 {
		spans = append(spans, merge.ReadSpan(r))
	}
	if err != nil || r.Err() != nil {
		return nil, fmt.Errorf("%s: %w", name, vfs.ErrDamaged)
	}
	return spans, nil
}
