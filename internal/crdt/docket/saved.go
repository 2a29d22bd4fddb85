package docket

import (
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Records are saved as they lie in memory. So a saved docket is only for a machine of the same byte order, and a program with the same records.

func (r *roots) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(r)), unsafe.Sizeof(*r)) }

// Save is [spill.Pages.Save]. Its note is the caller's, and then what [Resume] reads. The queues must be empty.
func (d *Docket) Save(note []byte) (*spill.Saved, error) {
	if err := d.Err(); err != nil {
		return nil, err
	}
	return d.pages.Save(string(wire.AppendString(note, d.roots.bytes())))
}

// Resume takes over pages that were saved, and reads the end of their note. It fails the reader if they are of no use.
func Resume(pool *spill.Pool, pages *spill.Pages, note *wire.Reader) *Docket {
	d, saved := open(pages, mostQueued(pool)), note.Text()
	if copy(d.roots.bytes(), saved); len(saved) != len(d.roots.bytes()) || d.layout != layout {
		note.Fail()
	}
	return d
}
