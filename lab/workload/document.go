package workload

import (
	"fmt"
	"io"
	"runtime"
	"strconv"
	"sync"
)

// A Doc names a document. Numbers from Spec.Docs up are created by writes.
type Doc struct {
	Depot  int32 `json:"depot"` // the owner
	Number int32 `json:"number"`
}

// Board is the document that every depot writes in the hotfield workload.
var Board = Doc{Depot: -1}

// Weight returns an odd number peculiar to d. Summing weight times counter over
// all documents gives a checksum in which a lost increment on one document and
// a doubled one on another do not cancel.
func (w *Workload) Weight(d Doc) uint64 {
	r := w.dice(forWeight, int(d.Depot), int64(d.Number))
	return r.next() | 1
}

// Initial returns the busy fields that a document starts with.
func (w *Workload) Initial(d Doc) (values [Fields]Value) {
	r := w.dice(forValue, int(d.Depot)+1, int64(d.Number))
	for f := range smallFields {
		values[f] = f.draw(&r, false)
	}
	return values
}

// texts are the fields of free text, and their least lengths.
var texts = []struct {
	name  string
	bytes int
}{{"shipper", 50}, {"consignee", 50}, {"route", 40}, {"goods", 410}, {"notes", 330}}

// AppendDocument appends a document as it is first written: four small, busy
// fields, three identifiers and five of text.
func (w *Workload) AppendDocument(b []byte, d Doc) []byte {
	b = append(b, `{"`+Counter+`":0`...)
	initial := w.Initial(d)
	for f := range smallFields {
		b = w.AppendValue(appendName(append(b, ','), f.String()), f, initial[f])
	}
	r := w.dice(forDocument, int(d.Depot), int64(d.Number))
	id := func(prefix string, digits int) { b = appendPadded(append(b, prefix...), r.intN(1e9), digits) }
	id(`,"bill":"TWFL-BOL-`, 6)
	id("", 6)
	id(`","containers":"MSCU`, 7)
	id(",TGHU", 7)
	id(",SEAL-", 8)
	b = strconv.AppendUint(strconv.AppendUint(append(b, `","customs":"`...), r.next(), 16), r.next(), 16)
	scale := w.shape.textScale(&r)
	for _, text := range texts {
		b = append(appendName(append(b, `",`...), text.name), '"')
		b = w.prose.append(b, &r, int(scale*float64(text.bytes)))
	}
	return append(b, `"}`...)
}

// docsPerJob is how many documents one goroutine makes at a time.
const docsPerJob = 1000

// WriteTo writes the initial documents in key order, one {"key", "doc"} a
// line, using every processor.
func (w *Workload) WriteTo(out io.Writer) (written int64, err error) {
	jobs := make([][]byte, runtime.GOMAXPROCS(0))
	if w.boardShare > 0 {
		n, err := out.Write(w.appendLine(nil, Board))
		if written = int64(n); err != nil {
			return written, err
		}
	}
	for first, all := 0, w.Depots*w.Docs; first < all; first += len(jobs) * docsPerJob {
		var wg sync.WaitGroup
		for j := range jobs {
			wg.Go(func() {
				lines, from := jobs[j][:0], first+j*docsPerJob
				for i := from; i < min(from+docsPerJob, all); i++ {
					lines = w.appendLine(lines, Doc{int32(i / w.Docs), int32(i % w.Docs)})
				}
				jobs[j] = lines
			})
		}
		wg.Wait()
		for _, lines := range jobs {
			n, err := out.Write(lines)
			if written += int64(n); err != nil {
				return written, err
			}
		}
	}
	return written, nil
}

// Data returns what WriteTo writes, as a stream that the caller must close.
func (w *Workload) Data() io.ReadCloser {
	r, pipe := io.Pipe()
	go func() {
		_, err := w.WriteTo(pipe)
		pipe.CloseWithError(err)
	}()
	return r
}

// DataName is the same for two workloads only if their Data is.
func (w *Workload) DataName() string {
	return fmt.Sprintf("seed=%d,depots=%d,docs=%d,varied=%t,board=%t", w.Seed, w.Depots, w.Docs, w.Varied, w.boardShare > 0)
}

func (w *Workload) appendLine(b []byte, d Doc) []byte {
	b = append(append(append(b, `{"key":"`...), w.Key(d)...), `","doc":`...)
	return append(w.AppendDocument(b, d), "}\n"...)
}
