package importer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"time"
	"unicode/utf8"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const maxLineBytes = 8 * api.MaxDocBytes // room for whitespace

// oversizedStart is how an export begins the only lines that may be longer.
const oversizedStart = `{"oversized":true,`

// ErrBadLine marks a line that is not a document.
var ErrBadLine = errors.New("bad line")

// Document is a key with a JSON object.
type Document struct {
	// Oversized says that a merge has taken it past the limits of a write. A new swarm takes it all the same.
	Oversized bool            `json:"oversized,omitempty"`
	Key       string          `json:"key"`
	Doc       json.RawMessage `json:"doc"`
	// Expires is its deadline, if it has one.
	Expires *time.Time `json:"expires,omitempty"`
}

// TimeLeft is how long the document has to live, in milliseconds, or zero if it has no deadline.
// One that is not live must be left out: to put it would bring back what has expired.
func (d Document) TimeLeft(now time.Time) (ms int64, live bool) {
	if d.Expires == nil {
		return 0, true
	}
	ms = d.Expires.UnixMilli() - now.UnixMilli()
	return ms, ms > 0
}

// Read yields the documents in the file's own order. An error ends the sequence.
func Read(in io.Reader) iter.Seq2[Document, error] {
	return func(yield func(Document, error) bool) {
		lines := bufio.NewScanner(in)
		lines.Buffer(make([]byte, 0, 1<<20), math.MaxInt32)
		lines.Split(scanLines)
		n := 1
		for ; lines.Scan(); n++ {
			if len(bytes.TrimSpace(lines.Bytes())) == 0 {
				continue
			}
			d, err := parse(lines.Bytes())
			if err != nil {
				err = fmt.Errorf("%w %d: %w", ErrBadLine, n, err)
			}
			if !yield(d, err) || err != nil {
				return
			}
		}
		if err := lines.Err(); err != nil {
			yield(Document{}, fmt.Errorf("read line %d: %w", n, err))
		}
	}
}

func scanLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	advance, line, err = bufio.ScanLines(data, atEOF)
	if tooLong := len(line) >= maxLineBytes || advance == 0 && len(data) >= maxLineBytes; tooLong && !bytes.HasPrefix(data, []byte(oversizedStart)) {
		return 0, nil, bufio.ErrTooLong
	}
	return advance, line, err
}

func parse(line []byte) (d Document, err error) {
	switch err := json.Unmarshal(line, &d); {
	case err != nil:
		return d, err
	case !utf8.Valid(line), wire.AlteredByJSON(d.Key, line):
		return d, errors.New("it must be UTF-8")
	case d.Key == "" || d.Doc == nil:
		return d, errors.New(`it needs a "key" and a "doc"`)
	}
	return d, nil
}
