package backup

import (
	"errors"
	"fmt"
	"io"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
)

// filesOwner stands for the owner of a list in the parts that have files. It is no depot's name.
const filesOwner = "/files"

// The first byte of such a part's body.
const (
	fileBegins = iota + 1
	fileBytes
	fileEnds
	filesLacking // which also gives up any file that has begun
)

const filePartBytes = 1 << 20

// AddFile writes a blob. If that cannot be read, the backup goes on, and says that it lacks it.
func (b Writer) AddFile(file blob.Blob, content io.ReaderAt) error {
	head := wire.AppendUvarint(file.Born.Append(wire.AppendString([]byte{fileBegins}, file.Name)), uint64(file.Size))
	err := b.Add(ListPart{filesOwner, append(head, file.SHA256[:]...)})
	part := make([]byte, 1+min(file.Size, filePartBytes))
	for at := int64(0); at < file.Size && err == nil; at += filePartBytes {
		part[0], part = fileBytes, part[:1+min(file.Size-at, filePartBytes)]
		if _, unread := content.ReadAt(part[1:], at); unread != nil {
			return b.LackFiles(1)
		}
		err = b.Add(ListPart{filesOwner, part})
	}
	return b.Add(ListPart{filesOwner, []byte{fileEnds}}) // which returns any earlier error
}

// LackFiles says that the backup describes so many more files than it has.
func (b Writer) LackFiles(count int) error {
	return b.Add(ListPart{filesOwner, wire.AppendUvarint([]byte{filesLacking}, uint64(count))})
}

// filing is the files of a backup that is being read.
type filing struct {
	folder *blob.Folder // nil unless they are restored
	file   blob.Blob
	w      *blob.Writer
}

func (f *filing) take(body []byte, s *Summary) (err error) {
	r := wire.NewReader(string(body[:min(len(body), 2*blob.MaxNameBytes)]))
	switch kind, isBegun := r.Byte(), f.file.Name != ""; {
	case kind == fileBegins && !isBegun:
		f.file = blob.Blob{Name: r.Text(), Born: clock.ReadDot(r), Size: int64(r.Uvarint())}
		if copy(f.file.SHA256[:], r.Fixed(len(f.file.SHA256))); r.Done() == nil && f.folder != nil {
			f.w, err = f.folder.Resume(f.file)
		}
	case kind == fileBytes && isBegun:
		if f.w != nil {
			_, err = f.w.Write(body[1:])
		}
	case kind == fileEnds && isBegun:
		if s.Files++; f.w != nil {
			err = f.w.Commit(f.file, blob.Kept)
		}
		f.file, f.w = blob.Blob{}, nil
	case kind == filesLacking:
		s.FilesLacking += int(r.Uvarint())
		err = f.giveUp()
	default:
		r.Fail()
	}
	if r.Err() != nil || errors.Is(err, blob.ErrMismatch) {
		return fmt.Errorf("%w: a file is malformed", ErrDamaged)
	}
	return err
}

func (f *filing) giveUp() (err error) {
	if f.w != nil {
		f.w.Close()
		err = f.folder.Remove(blob.IDOf(f.file.Name), blob.All)
	}
	f.file, f.w = blob.Blob{}, nil
	return err
}
