package importer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"unicode/utf8"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/quickjson"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const maxLineBytes = 8 * api.MaxDocBytes // room for whitespace

// oversizedStart is how an export begins the only lines that may be longer.
const oversizedStart = `{"oversized":true,`

// ErrBadLine marks a line that is not a document.
var ErrBadLine = errors.New("bad line")

// BadLine says what is wrong with the document that begins on a line.
func BadLine(line int, cause error) error { return fmt.Errorf("%w %d: %w", ErrBadLine, line, cause) }

// record is all that a file may say of a document. Any other member is refused, since it may have been meant to do something.
type record struct {
	Document
	GivenTTL json.RawMessage `json:"ttl"` // so that an empty one does not pass for none
	// A scan adds these to each document, and none of them is part of it.
	Version, Conflicts, Quarantined, Final, Epoch, Stale, Authors, History json.RawMessage
	MoreQuarantined                                                        json.RawMessage `json:"more_quarantined"`
	MoreConflicts                                                          json.RawMessage `json:"more_conflicts"`
}

// Read yields the documents in the file's own order. They may follow one another or be in one
// array, on any number of lines, and the file may be gzipped. With a key it may be CSV. An error ends the sequence.
func (f Form) Read(in io.Reader) iter.Seq2[Document, error] {
	return func(yield func(Document, error) bool) {
		if err := f.each(in, func(d Document) bool { return yield(d, nil) }); err != nil {
			yield(Document{}, err)
		}
	}
}

func (f Form) each(in io.Reader, yield func(Document) bool) error {
	in, err := textOf(in)
	if err != nil {
		return err
	}
	text := bufio.NewReader(in)
	start, err := text.Peek(text.Size())
	if err != nil && err != io.EOF {
		return err
	}
	if start = bytes.TrimSpace(start); f.Key != "" && len(start) > 0 && start[0] != '{' && start[0] != '[' {
		return f.eachRow(text, yield)
	}
	r := &reader{form: f, text: text, line: 1}
	r.decoder = quickjson.NewStrictDecoder(r)
	return r.each(yield)
}

func textOf(in io.Reader) (io.Reader, error) {
	buffered := bufio.NewReaderSize(in, 1<<16)
	in = buffered
	if magic, err := buffered.Peek(2); err != nil && err != io.EOF {
		return nil, err
	} else if string(magic) == "\x1f\x8b" {
		if in, err = gzip.NewReader(buffered); err != nil {
			return nil, err
		}
	}
	return transform.NewReader(in, unicode.BOMOverride(transform.Nop)), nil
}

// reader feeds a decoder, and keeps the text that it has yet to finish with, by which it knows the line.
type reader struct {
	form    Form
	text    io.Reader
	decoder *quickjson.Decoder
	ahead   bytes.Buffer
	offset  int64 // of ahead, in the text
	line    int   // on which ahead begins
	failed  error // of the text itself
}

var errTooLong = fmt.Errorf("it is over %d MiB long", maxLineBytes>>20)

func (r *reader) Read(b []byte) (int, error) {
	if r.ahead.Len() >= maxLineBytes && !bytes.HasPrefix(r.next(), []byte(oversizedStart)) {
		return 0, errTooLong
	}
	n, err := r.text.Read(b)
	if r.ahead.Write(b[:n]); err != io.EOF && err != nil {
		r.failed = err
	}
	return n, err
}

// next is the text from the start of the next value.
func (r *reader) next() []byte { return bytes.TrimLeft(r.ahead.Bytes(), " \t\r\n,") }

func (r *reader) nextLine() int {
	return r.line + bytes.Count(r.ahead.Bytes()[:r.ahead.Len()-len(r.next())], []byte("\n"))
}

// take returns the text that the decoder has just finished with.
func (r *reader) take() []byte {
	text := r.ahead.Next(int(r.decoder.InputOffset() - r.offset))
	r.offset += int64(len(text))
	r.line += bytes.Count(text, []byte("\n"))
	return text
}

func (r *reader) each(yield func(Document) bool) error {
	inArray := r.decoder.More() && bytes.HasPrefix(r.next(), []byte("["))
	if inArray {
		_, _ = r.decoder.Token() // it has been seen
		r.take()
	}
	for r.decoder.More() {
		d, err := r.document()
		if err != nil {
			return r.blame(d.Line, err)
		}
		if !yield(d) {
			return nil
		}
	}
	if inArray {
		if _, err := r.decoder.Token(); err != nil {
			return r.blame(r.nextLine(), fmt.Errorf("the array does not end: %w", err))
		}
		r.take()
	}
	if _, err := r.decoder.Token(); err == nil {
		return r.blame(r.nextLine(), errors.New("something follows the array"))
	} else if err != io.EOF {
		return r.blame(r.nextLine(), err)
	}
	return nil
}

func (r *reader) document() (Document, error) {
	line := r.nextLine()
	if !bytes.HasPrefix(r.next(), []byte("{")) && len(r.next()) > 0 {
		return Document{Line: line}, fmt.Errorf(`it must be a JSON object. For CSV, give --key: %.40q`, r.next())
	}
	var rec record
	var err error
	if r.form.Key == "" {
		err = r.decoder.Decode(&rec)
	} else if err = r.decoder.Decode(&rec.Doc); err == nil {
		rec.Key, err = r.form.keyOfJSON(rec.Doc)
	}
	if err != nil && strings.HasPrefix(err.Error(), "json: unknown field") {
		err = fmt.Errorf(`%w. If each record is itself a document, give --key`, err)
	}
	rec.Line = r.nextLine() // the decoder may only now have read that far
	if err != nil {
		return rec.Document, err
	}
	if text := r.take(); !utf8.Valid(text) || wire.AlteredByJSON(rec.Key, text) {
		return rec.Document, errors.New("it must be UTF-8")
	}
	if rec.GivenTTL != nil && (json.Unmarshal(rec.GivenTTL, &rec.TTL) != nil || rec.TTL == "") {
		return rec.Document, errors.New(`its "ttl" must be a duration such as "30s"; leave it out for a document that never expires`)
	}
	if len(rec.Doc) > api.MaxDocBytes {
		rec.Doc = json.RawMessage(controlUnescapes.Replace(string(rec.Doc)))
	}
	return rec.Document, rec.check()
}

// controlUnescapes undoes the escapes that JSON does not need, and that an export adds to protect a terminal.
var controlUnescapes = func() *strings.Replacer {
	pairs := []string{`\\`, `\\`}
	for r := '\u007f'; r <= '\u009f'; r++ {
		pairs = append(pairs, fmt.Sprintf(`\u%04x`, r), string(r))
	}
	return strings.NewReplacer(pairs...)
}()

func (r *reader) blame(line int, err error) error {
	if r.failed != nil {
		return fmt.Errorf("read line %d: %w", line, r.failed)
	}
	return BadLine(line, err)
}
