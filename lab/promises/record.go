package main

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"os"
	"sort"
	"sync"
	"time"
)

// An Event is one line of the record: a request with its answer, an event of a watch, a fault, or a mark.
type Event struct {
	Kind string  // "call", "watch", "redis", "demand", "fault" or "mark"
	Who  string  // the client that made a call, or the name of a fault or mark
	T0   float64 // seconds since the run began
	T1   float64 `json:",omitempty"`
	Node int
	Run  int `json:",omitempty"` // how often the node had been started
	Disk int `json:",omitempty"` // how often its disk had been replaced
	Op   int `json:",omitempty"` // shared by a write, its resends and the reads around it

	Method string            `json:",omitempty"`
	Path   string            `json:",omitempty"`
	Head   map[string]string `json:",omitempty"`
	Body   string            `json:",omitempty"`
	Status int               `json:",omitempty"` // 0 if there was no answer
	Err    string            `json:",omitempty"`
	View   string            `json:",omitempty"` // the epoch, hash and stale headers
	Answer json.RawMessage   `json:",omitempty"`

	RetryAfter string `json:",omitempty"`
	AsOf       string `json:",omitempty"`
	Shape      *shape `json:",omitempty"` // of the swarm, in the mark "begin"

	Demand *Demand `json:",omitempty"` // what a drill requires of the outcome in Note

	Note  string   `json:",omitempty"`
	Value float64  `json:",omitempty"`
	Links [][]bool `json:",omitempty"` // Links[a][b]: bytes pass from a to b

	parsed *Answer
}

type Epoch struct {
	Number       int
	Hash, Parent string
}

// An Answer has the members of every kind of answer, and of the rows and entries in one.
type Answer struct {
	Key, Version, Change, Code, Detail, Expires string
	ID, Reason, Node, State, Digest, Type, Time string
	Secret, Homecoming                          string
	Doc                                         map[string]any
	Conflicts                                   map[string][]struct{ Value any }
	Quarantined, Keys, Alarms, Voters           []string
	MoreQuarantined                             int `json:"more_quarantined"`
	OnlyHere                                    int // the metric tideline_changes_unshared
	Final, More, Deleted, Deletes, Unmatched    bool
	Stale                                       *bool
	Epoch                                       *Epoch
	Epochs                                      []Epoch
	Docs, Entries, Changes                      []*Answer
	Next                                        *string
	Applied                                     map[string]int
}

func decode(text []byte, into any) error {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	return d.Decode(into)
}

func encode(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return string(text)
}

// A returns the parsed answer, which is empty if there was none.
func (e *Event) A() *Answer {
	if e.parsed == nil {
		e.parsed = &Answer{}
		_ = decode(e.Answer, e.parsed)
	}
	return e.parsed
}

func (e *Event) ok() bool { return e.Status == 200 || e.Status == 202 }

// read says whether this is the answer to a read: a document, a page or a 404.
func (e *Event) read() bool { return (e.Status == 200 || e.Status == 404) && e.A().Epoch != nil }

func (e *Event) epoch() int {
	if e.A().Epoch == nil {
		return 0
	}
	return e.A().Epoch.Number
}

func (e *Event) stale() bool { return e.A().Stale != nil && *e.A().Stale }

type recorder struct {
	mu    sync.Mutex
	began time.Time
	file  *os.File
	zip   *gzip.Writer
	out   *bufio.Writer
}

func newRecorder(path string) *recorder {
	file, err := os.Create(path)
	must(err)
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return &recorder{began: time.Now(), file: file, zip: zip, out: bufio.NewWriterSize(zip, 1<<16)}
}

func (r *recorder) now() float64 { return float64(time.Since(r.began).Microseconds()) / 1e6 }

func (r *recorder) add(e *Event) {
	line := encode(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.out != nil {
		_, _ = r.out.WriteString(line)
		_ = r.out.WriteByte('\n')
	}
}

func (r *recorder) mark(name, note string, value float64) {
	r.add(&Event{Kind: "mark", Who: name, T0: r.now(), Note: note, Value: value})
}

func (r *recorder) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	must(r.out.Flush())
	must(r.zip.Close())
	must(r.file.Close())
	r.out = nil
}

// load reads a record, in the order in which its events began.
func load(path string) []*Event {
	file, err := os.Open(path)
	must(err)
	defer file.Close()
	zip, err := gzip.NewReader(file)
	must(err)
	return readEvents(zip)
}

func readEvents(record io.Reader) []*Event {
	var lines [][]byte
	for in := bufio.NewReaderSize(record, 1<<20); ; {
		line, err := in.ReadBytes('\n')
		if err != nil {
			break
		}
		lines = append(lines, line)
	}
	events := make([]*Event, len(lines))
	const workers = 8
	each(workers, func(w int) {
		for i := w; i < len(lines); i += workers {
			events[i] = &Event{}
			must(json.Unmarshal(lines[i], events[i]))
			events[i].A()
			lines[i] = nil
		}
	})
	sort.SliceStable(events, func(a, b int) bool { return events[a].T0 < events[b].T0 })
	return events
}

// each runs work(0) to work(n-1) side by side, and waits for them.
func each(n int, work func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Add(1)
		go func() { defer all.Done(); work(i) }()
	}
	all.Wait()
}
