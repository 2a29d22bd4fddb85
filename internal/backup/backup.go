// Package backup copies a live node to a stream, and makes a data folder of one.
//
// A backup is one view: its snapshot, as the whole ranges that a joining peer
// would fetch, and its overlay, as the runs that a lagging peer would. So it
// holds the writes that have reached no other node, and restoring checks it as
// strictly as a peer's word. It carries no identity, votes or receipts: any
// depot may start from it. docs/formats/backup.md gives the bytes.
package backup

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"tideline/internal/epoch"
	"tideline/internal/merge"
	"tideline/internal/snapshot"
	"tideline/internal/store"
	"tideline/internal/vfs"
	"tideline/internal/view"
	"tideline/internal/wire"
)

const (
	magic        = "tideline-backup\x01"
	maxPartBytes = 1 << 30
)

// ErrDamaged means that a backup is cut short, or fails a checksum.
var ErrDamaged = errors.New("the backup is damaged or incomplete")

// Write streams the view.
func Write(ctx context.Context, w io.Writer, v *view.View) error {
	m := v.Snapshot.Manifest()
	if _, err := io.WriteString(w, magic); err != nil {
		return err
	}
	if err := writePart(w, append(v.Epoch().Append(nil), m.Encode()...)); err != nil {
		return err
	}
	for i := range m.Ranges {
		whole, err := v.Snapshot.Diff(ctx, i, 0)
		if err == nil {
			err = writePart(w, whole)
		}
		if err != nil {
			return err
		}
	}
	after := v.Overlay.Clock().Beyond(m.Cut)
	for writer := range after {
		after[writer] = m.Cut[writer]
	}
	for len(after) > 0 {
		runs, err := v.Overlay.Runs(ctx, after)
		if err != nil {
			return err
		}
		for _, run := range runs {
			delete(after, run.Writer)
			if err := writePart(w, run.Append(nil)); err != nil {
				return err
			}
		}
	}
	return writePart(w, nil)
}

func writePart(w io.Writer, body []byte) error {
	head := binary.LittleEndian.AppendUint32(nil, uint32(len(body)))
	head = binary.LittleEndian.AppendUint32(head, ^vfs.Checksum(body)) // so that zeros are no part
	if _, err := w.Write(head); err != nil {
		return err
	}
	_, err := w.Write(body)
	return err
}

func readPart(r io.Reader) ([]byte, error) {
	var head [8]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	size := min(binary.LittleEndian.Uint32(head[:]), maxPartBytes)
	body, err := io.ReadAll(io.LimitReader(r, int64(size)))
	if err != nil {
		return nil, err
	}
	if ^vfs.Checksum(body) != binary.LittleEndian.Uint32(head[4:]) {
		return nil, ErrDamaged
	}
	return body, nil
}

// Restore fills an empty disk from a backup. The node that starts on it is an
// old replica like any other, and rejoins by fetching the difference.
func Restore(ctx context.Context, cfg store.Config, in io.Reader) (epoch.ID, error) {
	r := bufio.NewReader(in)
	if head, _ := r.Peek(len(magic)); string(head) != magic {
		return epoch.ID{}, fmt.Errorf("this is not a backup that this build can read: %w", vfs.ErrVersion)
	}
	_, _ = r.Discard(len(magic)) // just peeked
	return store.Restore(ctx, cfg, func(shelf *snapshot.Shelf) (*snapshot.Snapshot, error) {
		return readSnapshot(ctx, r, shelf)
	}, func(yield func(merge.Span, error) bool) {
		for {
			part, err := readPart(r)
			if err == nil && len(part) == 0 {
				return
			}
			text := wire.NewReader(string(part))
			run := merge.ReadSpan(text)
			if err == nil {
				err = text.Done()
			}
			if !yield(run, err) || err != nil {
				return
			}
		}
	})
}

func readSnapshot(ctx context.Context, r io.Reader, shelf *snapshot.Shelf) (*snapshot.Snapshot, error) {
	part, err := readPart(r)
	if err != nil {
		return nil, err
	}
	head := wire.NewReader(string(part))
	id := epoch.ReadID(head)
	m, err := snapshot.DecodeManifest([]byte(head.Rest()), id)
	if err != nil {
		return nil, err
	}
	b, err := shelf.Build(ctx, m, nil)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	for i := range m.Ranges {
		if part, err = readPart(r); err == nil && !b.Has(i) {
			err = b.Apply(ctx, i, 0, part)
		}
		if err != nil {
			return nil, fmt.Errorf("restore range %d of %d: %w", i+1, len(m.Ranges), err)
		}
	}
	return b.Finish(ctx)
}
