// Package backup copies a live node to a stream, and makes a data folder of one.
//
// A backup is one view: its snapshot, as the whole ranges that a joining peer
// would fetch, and its overlay, as the runs that a lagging peer would. So it
// holds the writes that have reached no other node, and restoring checks it as
// strictly as a peer's word. Then come the lists of superseded values. It carries no identity, votes or receipts: any
// depot may start from it. docs/formats/backup.md gives the bytes.
package backup

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// ListPart is some of a depot's superseded values, in a form that only their own package reads.
// One with no Body says that the backup lacks some, because no list in reach had them.
type ListPart struct {
	Owner string
	Body  []byte
}

// Writer is a backup whose view has been written.
type Writer struct{ w *writer }

// Add writes a part of a list.
func (b Writer) Add(part ListPart) error {
	b.w.part(append(wire.AppendString(nil, part.Owner), part.Body...))
	return b.w.err
}

// End completes the backup.
func (b Writer) End() error {
	b.w.part(nil)
	return b.w.err
}

// Begin streams the view, which may then be closed. The own writers are those whose changes were made on its disk.
func Begin(ctx context.Context, out io.Writer, v *view.View, own []clock.WriterID) (Writer, error) {
	w := &writer{out: out}
	return Writer{w}, w.view(ctx, v, own)
}

func (w *writer) view(ctx context.Context, v *view.View, own []clock.WriterID) error {
	m := v.Snapshot.Manifest()
	w.start()
	head := wire.AppendUvarint(v.Epoch().Append(nil), uint64(len(own)))
	for _, writer := range own {
		head = wire.AppendUint64(head, uint64(writer))
	}
	w.part(append(head, m.Encode()...))
	for i := 0; i < len(m.Ranges) && w.err == nil; i++ {
		whole, err := v.Snapshot.Difference(ctx, i, 0)
		if err != nil {
			return err
		}
		w.part(whole)
	}
	after := v.Overlay.Clock().Beyond(m.Cut).Dots()
	for i, d := range after {
		after[i].Seq = m.Cut[d.Writer]
	}
	for len(after) > 0 && w.err == nil {
		runs, err := v.Overlay.Runs(ctx, after)
		if err != nil {
			return err
		}
		for i, run := range runs { // none is skipped, as each writer has more
			after[i].Seq = run.To
			w.part(run.Append(nil))
		}
		after = slices.DeleteFunc(after, func(d clock.Dot) bool { return d.Seq == v.Overlay.Seq(d.Writer) })
	}
	w.part(nil)
	return w.err
}

// Summary says what a backup, or a restored folder, holds.
type Summary struct {
	Epoch epoch.ID
	// Changes counts those beyond the epoch, whoever made them.
	Changes uint64
	// Lacks names the depots whose superseded values it does not have in full.
	Lacks []string
	// Files counts those whose bytes it has, and FilesLacking those that it only describes.
	Files, FilesLacking int
	// Own has the writers whose changes were made on the disk of the node that took it.
	Own []clock.WriterID
}

// Check reads a whole backup and tests its checksums, which finds any accident.
// Only [Restore] also rebuilds the snapshot and tests its hashes.
func Check(in io.Reader) (Summary, error) {
	r := newReader(in)
	m, err := r.manifest()
	for i := 0; err == nil && i < len(m.Ranges); i++ {
		_, err = r.part()
	}
	if err != nil {
		return Summary{}, err
	}
	for _, err := range r.runs {
		if err != nil {
			return Summary{}, err
		}
	}
	return r.summary, nil
}

// Restore fills an empty disk from a backup. The node that starts on it is an
// old replica like any other, and rejoins by fetching the difference.
func Restore(ctx context.Context, cfg store.Config, in io.Reader) (Summary, error) {
	return RestoreWithLists(ctx, cfg, in, nil)
}

// RestoreWithLists also gives keep the superseded values, which the store has no place for.
// No node can start on the disk until keep has taken them all.
func RestoreWithLists(ctx context.Context, cfg store.Config, in io.Reader, keep func(ListPart) error) (Summary, error) {
	return RestoreWithFiles(ctx, cfg, in, keep, nil)
}

// RestoreWithFiles also puts the files' bytes in a folder of that disk.
func RestoreWithFiles(ctx context.Context, cfg store.Config, in io.Reader, keep func(ListPart) error, files *blob.Folder) (Summary, error) {
	r := newReader(in)
	r.keep, r.files.folder = keep, files
	defer r.files.giveUp() //nolint:errcheck // a file has begun only if there is an error already
	m, err := r.manifest()
	if err != nil {
		return Summary{}, err
	}
	build := func(shelf *snapshot.Shelf) (*snapshot.Snapshot, error) { return r.snapshot(ctx, m, shelf) }
	if err := store.Restore(ctx, cfg, build, r.summary.Own, r.runs); err != nil {
		return Summary{}, err
	}
	return r.summary, nil
}

func (r *reader) manifest() (*snapshot.Manifest, error) {
	if err := r.start(); err != nil {
		return nil, err
	}
	part, err := r.part()
	if err != nil {
		return nil, err
	}
	head := wire.NewReader(string(part))
	r.summary.Epoch = epoch.ReadID(head)
	for range head.Count(8) {
		r.summary.Own = append(r.summary.Own, clock.WriterID(head.Uint64()))
	}
	return snapshot.DecodeManifest([]byte(head.Rest()), r.summary.Epoch)
}

func (r *reader) snapshot(ctx context.Context, m *snapshot.Manifest, shelf *snapshot.Shelf) (*snapshot.Snapshot, error) {
	b, err := shelf.Build(ctx, m, nil)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	for i := range m.Ranges {
		part, err := r.part()
		if err == nil {
			err = b.Apply(ctx, i, 0, part)
		}
		if err != nil {
			return nil, fmt.Errorf("restore range %d of %d: %w", i+1, len(m.Ranges), err)
		}
	}
	return b.Finish(ctx)
}

// runs yields what follows the snapshot, and makes sure that it is all there.
func (r *reader) runs(yield func(crdt.Span, error) bool) {
	for {
		part, err := r.part()
		if err == nil && len(part) == 0 {
			err = r.lists()
			if err == nil {
				return
			}
		}
		text := wire.NewReader(string(part))
		run := crdt.ReadSpan(text)
		if err == nil && text.Done() != nil {
			err = fmt.Errorf("%w: a run is malformed", ErrDamaged)
		}
		r.summary.Changes += uint64(run.To - run.From)
		for _, skip := range run.Skips() {
			r.summary.Changes -= skip.Count
		}
		if !yield(run, err) || err != nil {
			return
		}
	}
}

// lists reads what follows the runs, up to the end.
func (r *reader) lists() error {
	for {
		body, err := r.part()
		if err != nil {
			return err
		} else if len(body) == 0 {
			return r.end()
		}
		text := wire.NewReader(string(body))
		part := ListPart{Owner: text.Text(), Body: []byte(text.Rest())}
		switch {
		case text.Err() != nil:
			return fmt.Errorf("%w: a list is malformed", ErrDamaged)
		case part.Owner == filesOwner:
			if err := r.files.take(part.Body, &r.summary); err != nil {
				return err
			}
		case len(part.Body) == 0:
			r.summary.Lacks = slices.Compact(slices.Sorted(slices.Values(append(r.summary.Lacks, part.Owner))))
		case r.keep != nil:
			if err := r.keep(part); err != nil {
				return err
			}
		}
	}
}
