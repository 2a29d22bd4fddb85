package history

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"strings"

	"github.com/tidewater-freight/tideline/internal/replica/files"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// segment is one that has been described. Times are in Unix milliseconds.
type segment struct {
	files.Upload
	// isMerged says that a keeper has made it of others. Otherwise its origin made all its records.
	isMerged bool
	// isSpare says that those are still described, so that nothing is missing without it.
	isSpare        bool
	count          int
	oldest, newest int64
	// due is when it should be written again, because of records that have expired.
	due int64
}

// lateness is the part of its time by which a record may outlast that on the disk. A segment is written again at most so often in that time.
const lateness = 16

// prefix starts every key that counts in it. A partial leaf could have put others there.
func (s *segment) prefix() string { return view.FileKey(s.Name) }

func (s *segment) words() []string {
	return strings.Fields(fmt.Sprint(s.isMerged, s.count, s.oldest, s.newest, s.due))
}

// segmentOf takes one whose description it does not understand to have any records.
func segmentOf(u files.Upload) segment {
	s := segment{Upload: u}
	if _, err := fmt.Sscan(strings.Join(u.Words, " "), &s.isMerged, &s.count, &s.oldest, &s.newest, &s.due); err != nil {
		return segment{Upload: u, isMerged: true, newest: math.MaxInt64 - 1, due: math.MaxInt64}
	}
	s.isSpare = s.isMerged
	return s
}

// succeeds follows a merged segment's name, in that of an empty document which is written as its inputs' descriptions are deleted.
const succeeds = "!"

// descriptions names the documents that go when it does.
func (s *segment) descriptions() []string {
	if s.isMerged {
		return []string{s.Name, s.Name + succeeds}
	}
	return []string{s.Name}
}

// site is empty if it may have any site's records.
func (s *segment) site() string {
	if s.isMerged {
		return ""
	}
	return s.Origin
}

func segmentsIn(ctx context.Context, v *view.View) (all []segment, _ error) {
	for d, err := range v.Descriptions(ctx, view.SegmentMark, "\xff") {
		if err != nil {
			return nil, err
		} else if u, ok := files.Decode(d); ok {
			all = append(all, segmentOf(u))
		} else if last := len(all) - 1; last >= 0 && d.Name == all[last].Name+succeeds {
			all[last].isSpare = false
		}
	}
	return all, nil
}

// counting notes what a description says of some entries, as they pass.
func (s *segment) counting(entries iter.Seq2[record.Entry, error]) iter.Seq2[record.Entry, error] {
	s.oldest, s.due = math.MaxInt64, math.MaxInt64
	return func(yield func(record.Entry, error) bool) {
		for e, err := range entries {
			r, _ := e.Head() // its caller has read it
			s.count, s.oldest, s.newest = s.count+1, min(s.oldest, r.Time), max(s.newest, r.Time)
			if r.KeepMillis > 0 {
				s.due = min(s.due, r.Time+r.KeepMillis+r.KeepMillis/lateness)
			}
			if !yield(e, err) {
				return
			}
		}
	}
}

// create stores and describes a segment, unless there are no entries. Its Name and isMerged must be set.
func (b Book) create(ctx context.Context, s *segment, entries iter.Seq2[record.Entry, error]) error {
	defer b.Files.Added(s.Name)
	if err := b.store(s, entries); err != nil || s.count == 0 {
		return errors.Join(err, b.Files.Folder.Remove(blob.IDOf(s.Name), blob.All))
	}
	s.Origin, s.Time, s.Words = b.Files.Node, b.Files.TimeOfDay(), s.words()
	_, err := b.Front.Commit(func() (store.Receipt, error) {
		r, err := b.Store.Describe(ctx, store.Errand{}, 0, nil, s.Name, s.Encode())
		s.Born = r.Change
		return r, err
	})
	return err
}

func (b Book) store(s *segment, entries iter.Seq2[record.Entry, error]) error {
	w, err := b.Files.Folder.Create(s.Name)
	if err != nil {
		return err
	}
	defer w.Close()
	buffered := bufio.NewWriterSize(w, 64<<10)
	if err := cmp.Or(record.WriteSegment(buffered, s.counting(entries)), buffered.Flush()); err != nil {
		return err
	}
	s.Size = w.Size()
	s.SHA256, err = w.Finish()
	return err
}

// read shows a cursor on some segments, which must be on this disk.
func (b Book) read(some []segment, use func(*record.Cursor) error) error {
	var opened []record.Segment
	for i := range some {
		r, err := b.Files.Folder.Open(some[i].Name, some[i].Size)
		if err != nil {
			return err
		}
		defer r.Close()
		opened = append(opened, io.NewSectionReader(r, 0, some[i].Size))
	}
	c, err := record.NewCursor(opened...)
	if err != nil {
		return front.Problem(err)
	}
	return use(c)
}

func (b Book) copyOf(s *segment) blob.Copy { return b.Files.Folder.Get(blob.IDOf(s.Name)) }
