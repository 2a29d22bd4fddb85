package history

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// A story builds a record by hand, a second for each call. It has three nodes and no prefix.
type story struct {
	Record
	now   time.Duration
	phase Phase
	epoch int
	stale bool
	// superseded are the entries that node 0 lists as such in an audit, and afar those of them that node 2 finds.
	superseded, afar string
}

func newStory() *story {
	s := &story{phase: Load, epoch: 1}
	s.Run = Run{Version: Version, Nodes: []string{"a", "b", "c"}}
	return s
}

func (s *story) tick() Span {
	s.now += time.Second
	return Span{s.now, s.now + time.Millisecond}
}

// call adds a call whose answer is the story's view, and the given fields.
func (s *story) call(node int, method, path string, status int, fields string) *Call {
	hash := fmt.Sprint("h", s.epoch)
	c := &Call{
		Span: s.tick(), Phase: s.phase, Node: node, Client: "abc"[node : node+1], Method: method, Path: path, Status: status,
		Answer:       fmt.Appendf(nil, `{"epoch":{"number":%d,"hash":%q},"stale":%t,%s}`, s.epoch, hash, s.stale, cmp.Or(fields, `"x":0`)),
		AnswerHeader: map[string]string{"Tideline-Epoch": fmt.Sprint(s.epoch), "Tideline-Epoch-Hash": hash, "Tideline-Stale": fmt.Sprint(s.stale)},
	}
	s.Calls = append(s.Calls, c)
	return c
}

func (s *story) write(node int, method, path, body string) *Call {
	c := s.call(node, method, path, 200, fmt.Sprintf(`"change":"%d-%d"`, node, len(s.Calls)))
	c.Body, c.Header = []byte(body), map[string]string{"Idempotency-Key": fmt.Sprint(len(s.Calls))}
	return c
}

func (s *story) patch(node int, key, body string) *Call {
	return s.write(node, "PATCH", "/v1/docs/"+key, body)
}

func (s *story) increment(node int, key, body string) *Call {
	return s.write(node, "POST", "/v1/increment/"+key, body)
}

func (s *story) read(node int, key, doc string, more ...string) {
	s.call(node, "GET", "/v1/docs/"+key, 200, strings.Join(append(more, `"doc":`+doc), ","))
}

func doc(key, value string, more ...string) string {
	return fmt.Sprintf(`{"key":%q,%s}`, key, strings.Join(append(more, `"doc":`+value), ","))
}

func entry(key, reason, value string) string {
	return fmt.Sprintf(`{"id":"e","key":%q,"reason":%q,"doc":%s}`, key, reason, value)
}

func (s *story) fault(kind FaultKind, node int) *Fault {
	f := &Fault{Span: s.tick(), Kind: kind, Nodes: []int{node}}
	if kind != Cut {
		f.Down = f.End
	}
	s.Faults = append(s.Faults, f)
	return f
}

// audit has every node show the given documents and entries.
func (s *story) audit(phase Phase, docs, entries string) {
	s.phase = phase
	s.Settles = append(s.Settles, &Settle{Span: s.tick(), Phase: phase})
	conflicted := ""
	if strings.Contains(docs, "conflicts") {
		conflicted = docs
	}
	for node := range s.Run.Nodes {
		s.call(node, "GET", "/v1/status", 200, fmt.Sprintf(`"node":%q`, s.Run.Nodes[node]))
		s.call(node, "GET", "/v1/quarantine?reason=superseded", 200, `"entries":[`+pick(node != 0, s.superseded, "")+`]`)
		s.call(node, "GET", "/v1/quarantine?reason=superseded&node="+s.Run.Nodes[(node+1)%3], 200, `"entries":[`+pick(node != 2, s.afar, "")+`]`)
		s.call(node, "GET", "/v1/digest", 200, `"digest":"d"`)
		s.call(node, "GET", "/v1/docs", 200, `"docs":[`+docs+`]`)
		s.call(node, "GET", "/v1/conflicts", 200, `"docs":[`+conflicted+`]`)
		s.call(node, "GET", "/v1/quarantine", 200, `"entries":[`+entries+`]`)
	}
}

// close compacts, audits again, and has every watch say reset.
func (s *story) close(docs, entries string) {
	s.phase = Operate
	s.call(0, "POST", "/v1/epochs", 200, "")
	s.audit(Closing, docs, entries)
	for node := range s.Run.Nodes {
		s.Notices = append(s.Notices, &Notice{At: s.now, Node: node, Type: "reset"})
	}
}

func (s *story) end(docs, entries string) {
	s.audit(Settled, docs, entries)
	s.close(docs, entries)
}

// raceDelete has node 1 edit a document that node 0 deletes.
func (s *story) raceDelete() {
	s.patch(0, "doomed/k", `{"base":true}`).Client = Setup
	s.read(0, "doomed/k", `{"base":true}`, `"version":"v"`)
	s.write(0, "DELETE", "/v1/docs/doomed/k", "").Header["If-Match"] = "v"
	s.increment(1, "doomed/k", `{"b":1}`)
}

// raceTally has node 0 delete a Tally key, having seen the first of three increments.
func (s *story) raceTally() {
	s.patch(0, "tally/k", `{"base":true}`).Client = Setup
	s.increment(1, "tally/k", `{"total":1,"b":1}`)
	s.read(0, "tally/k", `{"base":true,"total":1,"b":1}`)
	s.write(0, "DELETE", "/v1/docs/tally/k", "")
	s.increment(1, "tally/k", `{"total":2,"b":2}`)
	s.increment(2, "tally/k", `{"total":4,"c":4}`)
	s.read(2, "tally/k", `{"base":true,"total":4,"c":4}`)
}

// overtake has node 0 increment a Shared key three times, while node 2 creates it too.
func (s *story) overtake() {
	s.increment(2, "shared/k", `{"total":16,"c":{"sum":16}}`)
	for _, n := range []int{1, 4, 8} {
		s.increment(0, "shared/k", fmt.Sprintf(`{"total":%d,"a":{"sum":%[1]d}}`, n))
	}
}

func (s *story) raceClaims() {
	s.write(0, "PUT", "/v1/docs/claim/k", `{"holder":"a"}`)
	s.write(1, "PUT", "/v1/docs/claim/k", `{"holder":"b"}`)
}

// list has node 0 list a superseded value.
func (s *story) list(key, value string) {
	s.superseded = entry(key, "superseded", value)
	s.afar = s.superseded
}

// raceSame has nodes 0 and 1 write one field, in that order, without sight of each other.
func (s *story) raceSame() {
	s.patch(0, "same/k", `{"v":"a","by":{"a":true}}`)
	s.read(0, "same/k", `{"v":"a","by":{"a":true}}`)
	s.patch(1, "same/k", `{"v":"b","by":{"b":true}}`)
	s.read(1, "same/k", `{"v":"b","by":{"b":true}}`)
}

// raceTaken has node 0 claim a Taken key by a patch, and node 1 by a delete.
func (s *story) raceTaken() {
	s.patch(0, "taken/k", `{"base":true,"n":0}`).Client = Setup
	s.patch(0, "taken/k", `{"n":1,"a":1}`)
	s.write(1, "DELETE", "/v1/docs/taken/k", "")
}

// book has a node send its batch for a Booking.
func (s *story) book(node int) {
	s.write(node, "POST", "/v1/batch", fmt.Sprintf(`{"edits":[{"op":"put","key":"booking/1/crane","doc":{"holder":"%c"}},
		{"op":"put","key":"booking/1/slot/%[1]c","doc":{}},{"op":"increment","key":"booking/1/count","doc":{"%[1]c":1}}]}`, 'a'+node))
}

// raceMeter has node 2 set a Meter key to one unit, having seen the first of two increments, and end with n more.
func (s *story) raceMeter(n int) {
	s.increment(0, "meter/k", `{"n":2,"by":{"a":1}}`)
	s.increment(1, "meter/k", `{"n":4,"by":{"b":1}}`)
	s.read(2, "meter/k", `{"n":2,"by":{"a":1}}`)
	s.patch(2, "meter/k", fmt.Sprintf(`{"n":%d,"by":{"c":1}}`, MeterUnit))
	s.read(2, "meter/k", fmt.Sprintf(`{"n":%d,"by":{"a":1,"c":1}}`, MeterUnit))
	s.end(doc("meter/k", fmt.Sprintf(`{"n":%d,"by":{"a":1,"b":1,"c":1}}`, MeterUnit+n)), "")
}

// setMeterTwice has node 2 set a Meter key, and node 1 set it again without having node 0's increment. It ends with n more.
func (s *story) setMeterTwice(firstSawIt bool, n int) {
	meter := func(n int, by string) string { return fmt.Sprintf(`{"n":%d,"by":{%s}}`, n, by) }
	s.increment(0, "meter/k", meter(2, `"a":1`))
	if firstSawIt {
		s.read(2, "meter/k", meter(2, `"a":1`))
	}
	s.patch(2, "meter/k", meter(MeterUnit, `"c":1`))
	s.read(2, "meter/k", meter(MeterUnit, pick(firstSawIt, `"c":1`, `"a":1,"c":1`)))
	s.read(1, "meter/k", meter(MeterUnit, `"c":1`))
	s.patch(1, "meter/k", meter(2*MeterUnit, `"b":1`))
	s.read(1, "meter/k", meter(2*MeterUnit, `"b":1,"c":1`))
	s.end(doc("meter/k", meter(2*MeterUnit+n, `"a":1,"b":1,"c":1`)), "")
}

// addAfterTwoSets increments a Meter key after two sets, of which the first was not read back. It ends with n more.
func (s *story) addAfterTwoSets(n int) {
	meter := func(n int, by string) string { return fmt.Sprintf(`{"n":%d,"by":{%s}}`, n, by) }
	s.patch(2, "meter/k", meter(MeterUnit, `"c":1`))
	s.read(1, "meter/k", meter(MeterUnit, `"c":1`))
	s.patch(1, "meter/k", meter(2*MeterUnit, `"b":1`))
	s.read(1, "meter/k", meter(2*MeterUnit, `"b":1,"c":1`))
	s.increment(0, "meter/k", meter(2, `"a":1`))
	s.end(doc("meter/k", meter(2*MeterUnit+n, `"a":1,"b":1,"c":1`)), "")
}

// hammer has a node patch a Hot key, and read back the given document.
func (s *story) hammer(node, n int, back string) {
	s.patch(node, "hot/k", fmt.Sprintf(`{"v":"%c/%d","%[1]c":{"n":%[2]d}}`, 'a'+node, n))
	s.read(node, "hot/k", back)
}

// churn has node 0 create a Churn key and delete it, having seen the given fields, while node 1 edits it.
func (s *story) churn(saw string) {
	s.patch(0, "churn/k", `{"x":1}`)
	s.increment(1, "churn/k", `{"y":1}`)
	s.read(0, "churn/k", saw, `"version":"v"`)
	s.write(0, "DELETE", "/v1/docs/churn/k", "").Header["If-Match"] = "v"
}

// oust has node 1 claim a Churn key and delete it, and node 0 claim it too. The last compaction ousts node 0's claim.
func (s *story) oust(flaw string) {
	s.write(1, "PUT", "/v1/docs/churn/k", `{"y":1}`)
	s.read(1, "churn/k", `{"y":1}`, `"version":"v"`)
	if flaw == "no rival" {
		s.read(0, "churn/k", `{"y":1}`, `"version":"v"`)
	}
	s.write(1, "DELETE", "/v1/docs/churn/k", "").Header["If-Match"] = "v"
	if flaw == "old rival" {
		s.write(1, "PUT", "/v1/docs/churn/k", `{"z":1}`)
		s.read(0, "churn/k", `{"z":1}`, `"version":"u"`)
		s.write(0, "DELETE", "/v1/docs/churn/k", "").Header["If-Match"] = "u"
	}
	s.write(0, "PUT", "/v1/docs/churn/k", `{"x":1}`)
	s.audit(Settled, doc("churn/k", `{"x":1}`, `"version":"w"`, fmt.Sprintf(`"final":%t`, flaw == "final")), "")
	s.epoch += pick(flaw == "one epoch", 2, 1)
	s.close("", entry("churn/k", "lost-claim", pick(flaw == "value gone", `{"x":1}`, `{}`)))
}

func pick[T any](bad bool, ifGood, ifBad T) T {
	if bad {
		return ifBad
	}
	return ifGood
}
