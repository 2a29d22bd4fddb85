package busy

import (
	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// One read in scanEvery is a scan of a page.
const scanEvery, pageDocs = 20, 100

// firstRequest is the number of the real depot's write, and read, that is due as the tape starts.
func (b *Bench) firstRequest() int64 { return int64(60 * b.Minute * b.work.Rate) }

// A turn is what the real depot's clients ask at one moment: a write, and a read or a scan.
type turn struct {
	edit api.Edit
	read string // a key, unless it scans
	scan api.Query
}

func (b *Bench) turn(index int64) turn {
	t := turn{edit: b.editOf(b.write(b.self(), index))}
	if index%scanEvery == 0 {
		t.scan.Prefix, t.scan.After = b.work.Scan(b.self(), index)
		t.scan.Limit = pageDocs
	} else {
		t.read = b.work.Key(b.work.Read(b.self(), index))
	}
	return t
}

func (b *Bench) editOf(w workload.Write) api.Edit {
	return api.Edit{Op: api.Op(w.Op), Key: b.work.Key(w.Doc), Doc: b.work.Body(w)}
}
