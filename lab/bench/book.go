package bench

import (
	"fmt"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/lab/workload"
)

// A book is what one depot's acknowledged writes say of each document. Writes
// to one document may overlap, as real clients' do; the book then notes that it
// cannot tell which came last. It is safe for concurrent use.
type book struct {
	work  *workload.Workload
	depot int

	mu      sync.Mutex
	initial []expectation                 // for the first epoch's documents, by owner and number
	others  map[workload.Doc]*expectation // for the board, and documents created since
	turn    turn
	sent    []Tally // by the document's owner
}

// A turn counts the book's events, to order them against reads.
type turn uint32

type expectation struct {
	set     [workload.Fields]workload.Value // the depot's latest for each field, if any
	unsure  [workload.Fields]bool           // that write overlapped another, which may have come later
	added   int32                           // by the depot's increments
	changed turn                            // when a write last began or ended

	unanswered uint16 // writes in flight
	overlapped bool   // by more than one request, since there were last none
	created    bool
	deleted    bool
	doubtful   bool // a write was never answered, so none of this can be relied on
}

func newBook(work *workload.Workload, depot int) *book {
	return &book{work: work, depot: depot, initial: make([]expectation, work.Depots*work.Docs), others: map[workload.Doc]*expectation{}, sent: make([]Tally, work.Depots)}
}

func (b *book) isInitial(doc workload.Doc) bool {
	return doc != workload.Board && int(doc.Number) < b.work.Docs
}

// entry returns a document's expectation, to be changed. The caller holds mu.
func (b *book) entry(doc workload.Doc) *expectation {
	if b.isInitial(doc) {
		return &b.initial[int(doc.Depot)*b.work.Docs+int(doc.Number)]
	}
	if b.others[doc] == nil {
		b.others[doc] = new(expectation)
	}
	return b.others[doc]
}

func (b *book) lookUp(doc workload.Doc) expectation {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.isInitial(doc) && b.others[doc] == nil {
		return expectation{}
	}
	return *b.entry(doc)
}

func (b *book) now() turn {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.turn
}

// begin notes that one request with these writes is about to be sent.
func (b *book) begin(writes []workload.Write) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.turn++
	for _, w := range writes {
		e := b.entry(w.Doc)
		inAnotherRequest := e.unanswered > 0 && e.changed != b.turn
		e.overlapped = e.overlapped || inAnotherRequest
		e.unanswered++
		e.changed = b.turn
	}
}

// end notes what became of that request.
func (b *book) end(writes []workload.Write, acknowledged bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.turn++
	for _, w := range writes {
		e := b.entry(w.Doc)
		for f, v := range w.Set {
			if v != 0 {
				e.set[f] = v
				e.unsure[f] = e.overlapped
			}
		}
		e.added += int32(w.By)
		e.created = e.created || w.Op == workload.Create
		e.deleted = w.Op == workload.Delete
		orderUnknown := e.overlapped && (w.Op == workload.Create || w.Op == workload.Delete)
		e.doubtful = e.doubtful || orderUnknown || !acknowledged
		e.changed = b.turn
		e.unanswered--
		e.overlapped = e.overlapped && e.unanswered > 0

		if w.By == 0 {
			continue // as on the board, which has no owner
		}
		sent := &b.sent[w.Doc.Depot]
		sent.add(w.By, b.work.Weight(w.Doc))
		if !acknowledged {
			sent.Doubtful += w.By
		}
	}
}

// owned lists every document that the depot has ever had.
func (b *book) owned() []workload.Doc {
	b.mu.Lock()
	defer b.mu.Unlock()
	var docs []workload.Doc
	for number := range b.work.Docs {
		docs = append(docs, workload.Doc{Depot: int32(b.depot), Number: int32(number)})
	}
	for doc := range b.others {
		if doc != workload.Board {
			docs = append(docs, doc)
		}
	}
	return docs
}

// A flaw is a way in which an answer breaks a rule.
type flaw struct {
	rule Rule
	text string
}

func flawf(rule Rule, format string, args ...any) *flaw {
	return &flaw{rule, fmt.Sprintf(format, args...)}
}

// check holds a document, as the depot's own node showed it to a read that
// began at a turn, to the book. body is nil if the node has no such document.
// It returns the document's counter.
func (b *book) check(doc workload.Doc, body []byte, readBegan turn) (count int64, _ *flaw) {
	want := b.lookUp(doc)
	// Only a read that overlapped none of the depot's writes has one right answer.
	settled := want.unanswered == 0 && want.changed <= readBegan && !want.doubtful
	owner := int(doc.Depot) == b.depot
	shouldExist := (b.isInitial(doc) || want.created) && !want.deleted
	switch {
	case body == nil && !b.work.Deletable(doc):
		return 0, flawf(NothingLost, "the document is missing, though nobody deletes it")
	case body == nil && owner && settled && shouldExist:
		return 0, flawf(ReadYourWrites, "the document is missing")
	case body != nil && owner && settled && !shouldExist:
		return 0, flawf(ReadYourWrites, "the document was deleted or never created, and is there")
	case body == nil:
		return 0, nil
	case string(body) == workload.StubBody && !b.isInitial(doc):
		return 0, nil
	}

	got := fields(body)
	count = gjson.Parse(got[workload.Counter]).Int()
	if settled && count < int64(want.added) {
		return count, flawf(ReadYourWrites, "%s is %d, but this depot alone added %d", workload.Counter, count, want.added)
	}
	for f, latest := range b.work.Initial(doc) {
		field := workload.Field(f)
		if want.set[f] != 0 && settled {
			latest = want.set[f]
		}
		text, present := got[field.String()]
		shown := b.work.ParseValue(field, []byte(text))
		// Only a visitor's value may take the place of the owner's latest.
		mustBeLatest := owner && settled && !want.unsure[f] && !shown.Visitor()
		switch {
		case present && shown == 0:
			return count, flawf(NothingInvented, "%s is %.40s, which nobody wrote", field, text)
		case !present && latest != 0:
			return count, flawf(NothingLost, "%s is missing", field)
		case present && mustBeLatest && shown != latest:
			return count, flawf(ReadYourWrites, "%s is %.40s, which is not its owner's latest write", field, text)
		}
	}
	return count, checkUnedited(got, fields(b.work.AppendDocument(nil, doc)))
}

// checkUnedited compares the fields that no write changes.
func checkUnedited(got, original map[string]string) *flaw {
	for _, side := range []map[string]string{got, original} {
		delete(side, workload.Counter)
		for f := range workload.Fields {
			delete(side, f.String())
		}
	}
	for name, text := range original {
		if got[name] != text {
			return flawf(NothingLost, "%s changed though nobody wrote it", name)
		}
	}
	if len(got) != len(original) {
		return flawf(NothingInvented, "it has a field that nobody wrote")
	}
	return nil
}

// fields returns the JSON of each field of an object.
func fields(object []byte) map[string]string {
	all := make(map[string]string, 16)
	gjson.ParseBytes(object).ForEach(func(name, value gjson.Result) bool {
		all[name.Str] = value.Raw
		return true
	})
	return all
}
