package backup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

const (
	magic = "tideline-backup"
	// Version 2 had the lists of the release before segments, and is otherwise the same.
	version, oldestVersion = 3, 2
	// maxPartBytes bounds what a reader holds at once. The overlay keeps its
	// runs, and the snapshot its ranges, far below this.
	maxPartBytes = 1 << 30
)

// ErrDamaged means that a backup is cut short, or fails a checksum.
var ErrDamaged = errors.New("the backup is damaged or incomplete")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// chain is the checksum of every length and body so far. Since it runs on from
// part to part, one that is missing or out of place fails the next.
type chain uint32

func (c *chain) add(body []byte) (head []byte) {
	head = binary.LittleEndian.AppendUint32(nil, uint32(len(body)))
	*c = chain(crc32.Update(crc32.Update(uint32(*c), castagnoli, head), castagnoli, body))
	return binary.LittleEndian.AppendUint32(head, uint32(*c))
}

// writer does nothing after its first error.
type writer struct {
	out io.Writer
	sum chain
	err error
}

func (w *writer) write(b []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(b)
	}
}

func (w *writer) start() { w.write(append([]byte(magic), version)) }

func (w *writer) part(body []byte) {
	if len(body) > maxPartBytes {
		w.err = fmt.Errorf("a part of %d bytes is too long for a backup", len(body))
	}
	w.write(w.sum.add(body))
	w.write(body)
}

type reader struct {
	files   filing
	in      *bufio.Reader
	sum     chain
	summary Summary
	keep    func(ListPart) error // may be nil
}

func newReader(in io.Reader) *reader { return &reader{in: bufio.NewReader(in)} }

// next returns n bytes. Memory grows only as they arrive, since n may be wrong.
func (r *reader) next(n uint32) ([]byte, error) {
	b, err := io.ReadAll(io.LimitReader(r.in, int64(n)))
	if err != nil {
		return nil, fmt.Errorf("read the backup: %w", err)
	} else if len(b) < int(n) {
		return nil, fmt.Errorf("%w: it ends too soon", ErrDamaged)
	}
	return b, nil
}

func (r *reader) start() error {
	head, err := r.next(uint32(len(magic) + 1))
	switch {
	case err != nil:
		return err
	case string(head[:len(magic)]) != magic:
		return fmt.Errorf("%w: it does not start as a backup does", ErrDamaged)
	case head[len(magic)] < oldestVersion || head[len(magic)] > version:
		return fmt.Errorf("the backup: %w %d (this build reads %d)", vfs.ErrVersion, head[len(magic)], version)
	}
	return nil
}

func (r *reader) part() ([]byte, error) {
	head, err := r.next(8)
	if err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(head)
	if size > maxPartBytes {
		return nil, fmt.Errorf("%w: a part is too long", ErrDamaged)
	}
	body, err := r.next(size)
	if err == nil && string(r.sum.add(body)) != string(head) {
		return nil, fmt.Errorf("%w: a part fails its checksum", ErrDamaged)
	}
	return body, err
}

func (r *reader) end() error {
	switch _, err := r.in.ReadByte(); err {
	case io.EOF:
		return nil
	case nil:
		return fmt.Errorf("%w: it goes on after its end", ErrDamaged)
	default:
		return fmt.Errorf("read the backup: %w", err)
	}
}
