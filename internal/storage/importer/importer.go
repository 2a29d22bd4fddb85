// Package importer reads a file of documents, in JSON or CSV, and
// returns them in key order. The file may be far larger than memory: it is
// sorted a part at a time, and the parts, spilled to disk, are then merged. This
// is an external merge sort.
//
// [Form.Read] is the only parser of such files. It refuses a key that is not Unicode,
// where encoding/json would repair it, and its errors name the line.
package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// spillBytes is how much is sorted in memory at a time.
var spillBytes = 128 << 20

// File is the documents of a file, sorted into scratch space.
type File struct{ spills []*spill }

// Sort reads a whole file. Nothing is left in scratch once the result is closed.
func (f Form) Sort(ctx context.Context, scratch vfs.FS, in io.Reader) (*File, error) {
	spills, err := f.split(ctx, scratch, in)
	file := &File{spills}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// Close gives the scratch space back.
func (f *File) Close() {
	for _, p := range f.spills {
		p.file.Close()
	}
}

// All yields the documents in key order, and may be used again once it has ended. A key that appears twice is an error.
func (f *File) All(yield func(Document, error) bool) {
	if err := mergeSpills(slices.Clone(f.spills), yield); err != nil {
		yield(Document{}, err)
	}
}

// Sorted is [Form.Sort] and [File.All], for a caller that needs one pass.
func (f Form) Sorted(ctx context.Context, scratch vfs.FS, in io.Reader) iter.Seq2[Document, error] {
	return func(yield func(Document, error) bool) {
		file, err := f.Sort(ctx, scratch, in)
		if err != nil {
			yield(Document{}, err)
			return
		}
		defer file.Close()
		file.All(yield)
	}
}

func (f Form) split(ctx context.Context, scratch vfs.FS, in io.Reader) (spills []*spill, err error) {
	var docs []Document
	size := 0
	flush := func() error {
		p, err := writeSpill(scratch, docs)
		if err != nil {
			return fmt.Errorf("sort the import on disk: %w", err)
		}
		spills = append(spills, p)
		docs = docs[:0]
		size = 0
		return nil
	}
	for d, err := range f.Read(in) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return spills, err
		}
		const overhead = 96 // of a Document in memory
		docs = append(docs, d)
		size += len(d.Key) + len(d.Doc) + overhead
		if size >= spillBytes {
			if err := flush(); err != nil {
				return spills, err
			}
		}
	}
	if size > 0 {
		err = flush()
	}
	return spills, err
}

// spill is some sorted documents in a file that has no name, so that not even a
// crash leaves it behind.
type spill struct {
	file vfs.File
	in   *s2.Reader
	head Document
}

func writeSpill(scratch vfs.FS, docs []Document) (*spill, error) {
	const name = "import.tmp"
	f, err := scratch.Create(name)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(docs, func(a, b Document) int { return strings.Compare(a.Key, b.Key) })
	err = scratch.Remove(name)
	out := s2.NewWriter(f)
	var b []byte
	for i := 0; i < len(docs) && err == nil; i++ {
		b = wire.AppendString(wire.AppendString(b[:0], docs[i].Key), []byte(docs[i].Doc))
		var expires []byte
		if at := docs[i].Expires; at != nil {
			expires = binary.AppendVarint(nil, at.UnixMilli())
		}
		var oversized []byte
		if docs[i].Oversized {
			oversized = []byte{1}
		}
		b = wire.AppendString(wire.AppendString(b, expires), oversized)
		b = binary.AppendUvarint(wire.AppendString(b, string(docs[i].TTL)), uint64(docs[i].Line))
		_, err = out.Write(b)
	}
	if err := errors.Join(err, out.Close()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &spill{file: f}, nil
}

func (p *spill) next() error {
	key, err := p.text()
	if err != nil {
		return err
	}
	p.head = Document{Key: string(key)}
	if p.head.Doc, err = p.text(); err != nil {
		return err
	}
	expires, err := p.text()
	if err != nil {
		return err
	}
	if ms, n := binary.Varint(expires); n > 0 {
		p.head.Expires = new(time.UnixMilli(ms))
	}
	oversized, err := p.text()
	if err != nil {
		return err
	}
	ttl, err := p.text()
	if err != nil {
		return err
	}
	line, err := binary.ReadUvarint(p.in)
	p.head.Oversized, p.head.TTL, p.head.Line = len(oversized) > 0, api.TTL(ttl), int(line)
	return err
}

func (p *spill) text() ([]byte, error) {
	n, err := binary.ReadUvarint(p.in)
	if err != nil {
		return nil, err
	}
	b := make([]byte, n)
	_, err = io.ReadFull(p.in, b)
	return b, err
}

func mergeSpills(spills []*spill, yield func(Document, error) bool) error {
	for _, p := range spills {
		p.in = s2.NewReader(io.NewSectionReader(p.file, 0, math.MaxInt64))
		if err := p.next(); err != nil {
			return err
		}
	}
	var last Document
	for len(spills) > 0 {
		// There are some thirty spills in a full depot, too few to need a heap.
		p := slices.MinFunc(spills, func(a, b *spill) int { return strings.Compare(a.head.Key, b.head.Key) })
		if p.head.Key == last.Key {
			return BadLine(max(last.Line, p.head.Line), fmt.Errorf("the key %q appears twice, and is also on line %d", last.Key, min(last.Line, p.head.Line)))
		}
		last = p.head
		if !yield(p.head, nil) {
			return nil
		}
		if err := p.next(); err == io.EOF {
			spills = slices.DeleteFunc(spills, func(q *spill) bool { return q == p })
		} else if err != nil {
			return err
		}
	}
	return nil
}
