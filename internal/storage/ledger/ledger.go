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
	"io/fs"
	"path"

	"github.com/klauspost/compress/s2"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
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
func Add(disk vfs.FS, spans []crdt.Span) error {
	for len(spans) > 0 {
		n := 1
		for n < len(spans) && spans[n].Writer == spans[0].Writer {
			n++
		}
		if err := save(disk, spans[:n]); err != nil {
			return err
		}
		spans = spans[n:]
	}
	return nil
}

// save writes one writer's spans. A checkpoint that a crash cut short may have left a
// file of the same name that begins earlier, with changes that have since left the log.
func save(disk vfs.FS, spans []crdt.Span) error {
	last := spans[len(spans)-1]
	name := path.Join(dir, fmt.Sprintf(nameFormat, uint64(last.Writer), uint64(last.To)))
	switch older, err := read(disk, name); {
	case err == nil && len(older) > 0 && older[0].From < spans[0].From:
		spans = older
	case err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrDamaged):
		return err
	}
	var body []byte
	for _, span := range spans {
		body = span.Append(body)
	}
	return vfs.Save(disk, name, version, s2.EncodeSnappy(nil, body))
}

// Replay passes on, in order, the files that hold changes beyond known. It goes
// past a damaged one, and then returns [vfs.ErrDamaged].
func Replay(disk vfs.FS, known crdt.Known, apply func([]crdt.Span) error) error {
	if err := disk.MkdirAll(dir); err != nil {
		return err
	}
	var damage error
	err := each(disk, func(name string, last clock.Dot) error {
		if known.Covers(last) {
			return nil
		}
		spans, err := read(disk, name)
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
func Verify(disk vfs.FS) error {
	return Replay(disk, clock.Vector{}, func([]crdt.Span) error { return nil })
}

// Trim deletes the files that a durable cut covers.
func Trim(disk vfs.FS, cut clock.Vector) error {
	return each(disk, func(name string, last clock.Dot) error {
		if !cut.Covers(last) {
			return nil
		}
		return disk.Remove(name)
	})
}

// each visits the files. One that a crash left half written has the zero dot,
// which every clock covers.
func each(disk vfs.FS, visit func(name string, last clock.Dot) error) error {
	names, err := disk.List(dir)
	for i := 0; err == nil && i < len(names); i++ {
		var last clock.Dot
		if _, bad := fmt.Sscanf(names[i]+"\n", nameFormat+"\n", &last.Writer, &last.Seq); bad != nil {
			last = clock.Dot{}
		}
		err = visit(path.Join(dir, names[i]), last)
	}
	return err
}

func read(disk vfs.FS, name string) ([]crdt.Span, error) {
	packed, err := vfs.Load(disk, name, version)
	if err != nil {
		return nil, err
	}
	if n, err := s2.DecodedLen(packed); err != nil || n > maxExpansion*len(packed) {
		return nil, fmt.Errorf("%s: %w", name, vfs.ErrDamaged)
	}
	body, err := s2.Decode(nil, packed)
	r := wire.NewReader(string(body))
	var spans []crdt.Span
	for r.Len() > 0 {
		spans = append(spans, crdt.ReadSpan(r))
	}
	if err != nil || r.Err() != nil {
		return nil, fmt.Errorf("%s: %w", name, vfs.ErrDamaged)
	}
	return spans, nil
}
