package model

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Each story is played on three depots, a, b and c, a line at a time:
//
//	a put {"v":1}           a write to key k; "put!" is conditional, "put:j" goes to key j,
//	                        "put+5" expires in 5 s, and " & " joins the edits of a batch
//	a retry ID              likewise, of an entry that a was last said to show
//	a tidies                a makes a change that no client asked for, such as a withdrawal
//	a restates DOC          a adds those values to the entry of its put that raced a delete
//	a restarts              a goes on as another writer
//	a restores              a goes on with another disk, which has all that it held
//	a > b                   b receives all that a holds; "a >> b" only a's own writes
//	epoch a b               an epoch holds all that a does, and a and b are on it
//	guess a b               likewise, but its time may be anything from the story's start until now
//	a shows ANSWER          the model must allow this answer, and a's next write finds it
//	a not RULE: ANSWER      the model must refuse this answer, for that rule
//	a lapsed ANSWER         like "shows", after every deadline, with a lapsed=DOC for each entry; "unlapsed" is like "not"
//	skew a, mend a, wait    a's clock goes a year ahead, or is put right; ten seconds pass
//
// An answer is a document or "-", then any of: /v=CONFLICT, REASON:DOC, final, expires=SECONDS, version=TEXT.
// " | j " goes on with key j. "S3" stands for the set of 3*SetUnit, and "S3+5" has increments too.
// Every line takes a second.
var stories = map[string]string{
	"a retry whose twin was deleted leaves no empty entry": `
		a put {}; a > b; b shows {}; a delete; a shows -; a put {}; b patch {"x":"b"}; a > b; b > a
		a shows {} deleted:{"x":"b"}; b shows {} deleted:{"x":"b"}; a retry deleted; b retry deleted; a shows {"x":"b"}; a delete; a > b
		b shows -
		b not ListedForACause: - deleted@b:{}`,
	"only its own depot writes a value off a list, on any disk": `
		a put {}; a > b; b shows {}; a patch {"v":"first"}; b patch {"v":"second"}; a > b; b > a; b > c; epoch a b c; a tidies; a > b; a > c
		c shows {"v":"second"}; c patch {"v":"third"}
		c unkept {"v":"third"}
		a restores; c > a; a shows {"v":"third"}; a patch {"v":"fourth"}
		a kept {"v":"fourth"}`,
	"a ring of any length keeps a value": `
		a put {}; a > b; b shows {}; a delete; a shows -; a put {}; b patch {"x":"b"}; a > b; b > a; b > c
		a shows {} deleted:{"x":"b"}; a retry deleted; a shows {"x":"b"}; a patch {"x":"second"}; a > c; c shows {"x":"second"}
		c patch {"x":"third"}; c >> b; b shows {"x":"third"} deleted:{"x":"b"}; b retry deleted; a > b
		b shows {"x":"b"}
		b not LaterShows: {}`,
	"a removal holds throughout a ring": `
		a put {}; a > b; b shows {}; a > c; c shows {}; a delete; a shows -; a put {}; b patch {"x":"b"}; c patch {"x":"c"}; b > a; c > a; a > b
		a shows {} deleted:{"x":"b"} deleted:{"x":"c"}; a retry deleted; a shows {"x":"b"} deleted:{"x":"c"}; a retry deleted
		a shows {"x":"c"}; a patch {"x":null}
		b shows {} deleted:{"x":"c"} deleted:{"x":"b"}; b retry deleted; b shows {"x":"c"} deleted:{"x":"b"}; b retry deleted; a > b
		b shows {}
		b not NothingComesBack: {"x":"b"}`,
	"a write to another field closes no ring of retries": `
		a put {}; a > b; b shows {}; a delete; b patch {"x":"b"}; a > b; b > a; b > c
		a shows - deleted:{"x":"b"}; b shows - deleted:{"x":"b"}
		a retry deleted; a shows {"x":"b"}; a patch {"x":"new"}; a > c; c shows {"x":"new"}
		c patch {"y":"c"}; c >> b; b shows - deleted:{"x":"b"}; b retry deleted; a > b
		b not NothingComesBack: {"x":"b","y":"c"} /x="new"`,
	"the later of two values shows, and the other is kept": `
		a put {"v":"old"}; a > b; b shows {"v":"old"}
		a patch {"v":"first"}; b patch {"v":"second"}; a > c; b > c; b > a
		c shows {"v":"second"} /v="first"
		c shows {"v":"second"}
		c not LaterShows: {"v":"first"} /v="second"
		c not NothingComesBack: {"v":"old"}
		c not NothingInvented: {"v":"third"}
		c not LaterShows: {}
		a not ReadYourWrites: {"v":"second"}
		a shows {"v":"second"} superseded:{"v":"first"}
		a kept {"v":"second"} superseded:{"v":"first"}
		a unkept {"v":"second"}`,
	"a field is emptied if its object is written over": `
		a put {}; a > b; b shows {}; b patch {"o":{"y":"first"}}; a patch {"o":{"y":"second"}}; b > a
		a shows {"o":{"y":"second"}}; a patch {"o":{"x":"beside"}}; a > c
		c not LaterShows: {"o":{"x":"beside"}}
		a shows {"o":{"x":"beside","y":"second"}}; a patch {"o":"plain"}; a > c
		c not NothingLost: {}
		a shows {"o":"plain"}; a patch {"o":{"x":"anew"}}; a > c
		c shows {"o":{"x":"anew"}}`,
	"a creation that merges takes the deadline that was set last": `
		a put+60 {"by":"a"}; b put+60 {"x":"b"}; a > c; b > c
		c not Expires: {"by":"a","x":"b"} expires=61
		c shows {"by":"a","x":"b"} expires=62`,
	"what completes a put loses to a claim only with that put": `
		b put {"x":"b"}; c put {}; b > c; c shows {"x":"b"}; c > a; a shows {"x":"b"}; a delete; c put {"x":"b","y":"c"}; a > c
		c shows - deleted:{"y":"c"}; c restates {"x":"b"}
		c shows - deleted:{"x":"b","y":"c"}
		c not ListedForACause: - lost-claim:{"x":"b"} deleted:{"y":"c"}
		b delete; b put! {"by":"b"}; epoch b c; b > c
		c not ListedForACause: {"by":"b"} final lost-claim:{"x":"b"} deleted:{"y":"c"}
		c shows {"by":"b"} final lost-claim:{"x":"b","y":"c"}`,
	"a value that an object had beaten shows once that has gone with another creation": `
		a put {}; a > c; c shows {}; b put {"o":"b"}; a delete; c patch {"o":{"x":"c"}}; b > c
		c shows {"o":{"x":"c"}} /o="b"; c patch {"o":{"x":"again"}}
		c not NothingComesBack: {"o":"b"} /o={"x":"again"}
		a > c
		c shows {"o":"b"} deleted:{"o":{"x":"again"}}`,
	"a value that an object had beaten shows once that is removed, unless the removal saw it": `
		a put {}; a > b; b shows {}; a patch {"o":"a"}; b patch {"o":{"x":"b"}}; a > c; b > c
		c shows {"o":{"x":"b"}} /o="a"; c patch {"o":{"y":"c"}}
		c not NothingComesBack: {"o":"a"}
		c >> b; b shows {"o":{"x":"b","y":"c"}}; b put {}; b > a; c > a
		a shows {"o":"a"}
		c shows {"o":{"x":"b","y":"c"}} /o="a"; c patch {"o":null}; c > a
		a not NothingComesBack: {"o":"a"}`,
	"a value that its own writer has displaced stays off the document": `
		a put {}; a > b; b shows {}; a patch {"o":"a"}; b patch {"o":{"x":"b"}}; b > a
		a shows {"o":{"x":"b"}} /o="a"; a patch {"o":{"y":"a"}}; a > b; b shows {"o":{"x":"b","y":"a"}}; b put {}
		b not NothingComesBack: {"o":"a"}`,
	"a depot that has restarted need not displace its value": `
		a put {}; a > b; b shows {}; a patch {"o":"a"}; b patch {"o":{"x":"b"}}; b > a; a restarts
		a shows {"o":{"x":"b"}} /o="a"; a patch {"o":{"y":"a"}}
		a not NothingComesBack: {"o":"a"}
		a >> b; b shows {"o":{"x":"b","y":"a"}}; b put {}; b > a
		a shows {"o":"a"}`,
	"a write that raced nothing lands": `
		a put {"v":"old"}; a > b; b shows {"v":"old"}; a patch {"x":"a"}; b patch {"y":"b"}; b > a
		a shows {"v":"old","x":"a","y":"b"}
		a not NothingLost: {"v":"old","x":"a"}
		a not NothingLost: -
		a not ListedForACause: {"v":"old","x":"a"} deleted:{"y":"b"}
		a not ListedForACause: {"v":"old","x":"a"} lost-claim:{"y":"b"}
		a not ListedForACause: {"v":"old","x":"a"} superseded:{"y":"b"}`,
	"a removal does not beat a value that it had not seen": `
		a put {"v":"old"}; a > b; b shows {"v":"old"}; a patch {"v":"new"}; b patch {"v":null}; a > b
		b shows {"v":"new"}
		b not NothingLost: {}
		b not ListedForACause: {} /v="new"`,
	"a put writes only what it changes, and equal values are no conflict": `
		a put {"slot":"1","eta":"6"}; a > b; b shows {"slot":"1","eta":"6"}
		a put {"slot":"2","eta":"6"}; a patch {"in":true}; b put {"slot":"1","eta":"9"}; b patch {"in":true}; a > b
		b shows {"slot":"2","eta":"9","in":true}
		b not NothingComesBack: {"slot":"1","eta":"9","in":true} /slot="2"
		b not EqualIsNoRival: {"slot":"2","eta":"9","in":true} /in=true`,
	"a put that repeats a counter takes the increments that a lost delete hid": `
		a put!:j {"by":"a"}; c patch {"n":S1}; b increment {"n":2}; b shows {"n":2} | j -; b put!:j {"by":"b"} & delete; b > c
		c shows {"n":S1} | j {"by":"b"}; c > a
		a shows {"n":S1+2} lost-claim:{} | j {"by":"a"} lost-claim:{"by":"b"}
		a not CounterAddsUp: {"n":S1} lost-claim:{} | j {"by":"a"} lost-claim:{"by":"b"}
		c put {"n":S1}; c > a
		a shows {"n":S1} lost-claim:{} | j {"by":"a"} lost-claim:{"by":"b"}
		a not CounterAddsUp: {"n":S1+2} lost-claim:{} | j {"by":"a"} lost-claim:{"by":"b"}`,
	"the retry of a lost removal keeps the increments of a field that was absent, or lay within": `
		a put {"o":{"x":"old"}}; a > b; a shows {"o":{"x":"old"}}; b shows {"o":{"x":"old"}}
		a patch! {"by":"a"}; b patch! {"by":"b","n":null,"o":null}; a increment {"n":1,"o":{"m":2}}; b > a
		a shows {"by":"a","n":1,"o":{"m":2,"x":"old"}} lost-claim:{"by":"b","n":null,"o":null}; a retry lost-claim
		a shows {"by":"b","n":1,"o":{"m":2}}
		a not CounterAddsUp: {"by":"b","o":{"m":2}}
		a not CounterAddsUp: {"by":"b","n":1}`,
	"a counter is its latest set, and the increments that this had not seen": `
		a increment {"n":1}; a > b; b shows {"n":1}
		a increment {"n":2}; a patch {"n":S1}; b increment {"n":4}; b patch {"n":S2}; a increment {"n":8}; a > c; b > c
		c shows {"n":S2+10} /n=S1
		c not CounterAddsUp: {"n":S2+8}
		c not CounterAddsUp: {"n":S2+11}
		c not NothingInvented: {"n":S2+18}
		c not LaterShows: {"n":S1+12} /n=S2`,
	"an edit that raced a delete is quarantined": `
		a put {"v":"old"}; a > b; b shows {"v":"old"}; a > c; c shows {"v":"old"}
		a delete; b patch {"x":"b"}; c put {"v":"old"}; a > b; a > c
		b shows - deleted:{"x":"b"}
		b not StaysDeleted: {"x":"b"}
		b not NothingLost: -
		b not ListedForACause: - deleted:{"v":"old","x":"b"}
		c shows - deleted:{}
		c not StaysDeleted: -
		c not StaysDeleted: {}`,
	"a retried entry lands, and a discarded one is gone": `
		a put {}; a > b; b shows {}; a delete; b patch {"x":"b"}; a > b; epoch b c; b > c
		b shows - deleted:{"x":"b"} final; c shows - deleted:{"x":"b"} final
		b retry deleted; c discard deleted
		b shows {"x":"b"}
		b not SettledIsGone: {"x":"b"} deleted:{"x":"b"}
		b not NothingLost: -
		c shows -
		c not SettledIsGone: - deleted:{"x":"b"}`,
	"a delete takes a document that a retry made, if it was shown that document": `
		a put {}; a > b; b shows {}; a delete; b patch {"x":"b"}; a > b; b shows - deleted:{"x":"b"}; b retry deleted
		b > a; a shows {"x":"b"} version=1; b shows {"x":"b"} version=1
		a delete; a not StaysDeleted: {}; b patch {}; b shows {"x":"b"} version=1; b patch {"y":"b"}; a > b
		b shows - deleted:{"y":"b"}
		b not StaysDeleted: {"y":"b"}`,
	"a document is final unless its beaten value's own depot may have withdrawn that since": `
		a put {}; a > b; b shows {}; a patch {"v":"first"}; b patch {"v":"second"}; b > a; epoch a c; a > c
		c shows {"v":"second"} /v="first" final
		a put:j {"other":"key"}; a > c
		c not FinalIsTrue: {"v":"second"} /v="first"
		b tidies; b > c
		c not FinalIsTrue: {"v":"second"} /v="first"
		a tidies; a > c
		c shows {"v":"second"}`,
	"a claim that wrote no value is listed if a plain delete takes it": `
		a put! {}; b put {"x":"b"}; b delete; b put! {"y":"b"}; a > b
		b shows {"y":"b"} deleted@a:{}
		b not OneClaimStands: {"y":"b"}`,
	"discarding a lost claim on a field does not delete its document": `
		a put {"v":"old"}; a > b; b shows {"v":"old"}; a patch! {"v":"a"}; b patch! {"v":"b"}; a > b
		b shows {"v":"a"} lost-claim:{"v":"b"}; b discard lost-claim; b shows {"v":"a"}; b patch {"y":"b"}
		b shows {"v":"a","y":"b"}
		b not ListedForACause: {"v":"a"} deleted:{"y":"b"}`,
	"an edit lands in a document that a retry made, if its own epoch had that document": `
		a put {}; a > b; b shows {}; a delete; b patch {"x":"b"}; a > b; b shows - deleted:{"x":"b"}; b retry deleted
		epoch b; epoch b; b shows {"x":"b"} final; b patch {"y":"b"}
		b shows {"x":"b","y":"b"}
		b not ListedForACause: {"x":"b"} deleted:{"y":"b"}`,
	"either rival claim may stand, but not both, and not neither": `
		a put! {"x":"a"}; b put! {"y":"b"}; a > c; b > c
		c shows {"x":"a"} lost-claim:{"y":"b"}
		c shows {"y":"b"} lost-claim:{"x":"a"}
		c not OneClaimStands: {"x":"a","y":"b"}
		c not OneClaimStands: {"x":"a"}
		c not ListedForACause: - lost-claim:{"x":"a"} lost-claim:{"y":"b"}`,
	"a loser may stand if the winner let go without having seen it": `
		a put! {"x":"a"}; a delete!; b put! {"y":"b"}; a > b
		b shows {"y":"b"}
		b shows - lost-claim:{"y":"b"}`,
	"conditional deletes and increments are claims": `
		a put {"v":"old"}; a > b; b shows {"v":"old"}; a > c; c shows {"v":"old"}
		a increment! {"n":1}; b increment! {"n":2}; a > b
		b shows {"v":"old","n":1} lost-claim:{"n":2}
		b not OneClaimStands: {"v":"old","n":3}
		c delete!; a > c
		c shows {"v":"old","n":1} lost-claim@c:{}
		c shows - lost-claim:{"n":1}
		c not OneClaimStands: {"v":"old","n":1}`,
	"a final claim is not undone": `
		a put! {"by":"a"}; a > b; b shows {"by":"a"}; b patch! {"by":"b"}; epoch b
		b shows {"by":"b"} final
		b not FinalIsTrue: {"by":"b"}
		a put! {"by":"a again"}
		a not FinalIsTrue: {"by":"a again"} final
		a > b
		b not FinalIsFinal: {"by":"a again"} lost-claim:{"by":"b"}
		b shows {"by":"b"} lost-claim:{"by":"a again"}`,
	"a conditional batch stands or falls whole, with the claims that built on it": `
		a put! {"by":"a"} & put:j {"slot":"a"}; b put! {"by":"b"}; a patch!:j {"slot":"later"}; a > b
		b shows {"by":"a"} lost-claim:{"by":"b"} | j {"slot":"later"}
		b shows {"by":"b"} lost-claim:{"by":"a"} | j - lost-claim:{"slot":"a"} lost-claim:{"slot":"later"}
		b not FallsWithItsBase: {"by":"b"} lost-claim:{"by":"a"} | j {"slot":"later"} lost-claim:{"slot":"a"}`,
	"the plain edits of a conditional batch fall with it": `
		a put! {"by":"a"} & increment:j {"n":1}; b put! {"by":"b"}; a > b
		b shows {"by":"b"} lost-claim:{"by":"a"} | j - lost-claim:{"n":1}
		b not BatchIsWhole: {"by":"b"} lost-claim:{"by":"a"} | j {"n":1}
		b not BatchIsWhole: {"by":"b"} lost-claim:{"by":"a"} | j -`,
	"a waiting change holds back only its own documents": `
		a put {"v":"a"}; a > b; b shows {"v":"a"}; b patch {"x":"b"}; b put:j {"y":"b"}; b >> c
		c shows - | j {"y":"b"}
		c not NothingLost: - | j -
		c not ListedForACause: - orphaned:{"x":"b"}
		epoch c
		c shows - orphaned:{"x":"b"}
		c not NothingLost: -`,
	"a batch does not show on one document while another shows without it": `
		a put {"v":"old"}; a > c; a put {"v":"new"}; a > b; b shows {"v":"new"}
		b patch {"x":"b"} & patch:j {"y":"b"}; b >> c
		c shows {"v":"old"} | j -
		c shows {"v":"old","x":"b"} | j {"y":"b"}
		c not NothingLost: {"v":"old"} | j {"y":"b"}`,
	"a wrong clock does no lasting harm": `
		skew c; c put {"v":"ahead"}; c > a; c > b; a shows {"v":"ahead"}; b shows {"v":"ahead"}
		b patch {"v":"early"}; a patch {"v":"late"}; a > b
		b shows {"v":"early"} /v="late"
		mend c; b patch {"v":"settled"}; b > a; epoch a b; a shows {"v":"settled"} final; b shows {"v":"settled"} final
		b patch {"v":"earlier"}; a patch {"v":"latest"}; a > b
		b shows {"v":"latest"} /v="earlier"
		b not LaterShows: {"v":"earlier"} /v="latest"`,
	"an epoch that doubts its time leaves an honest timestamp alone": `
		a put {}; a > b; b shows {}; wait; wait; wait; wait; wait; wait
		b patch {"v":"first"}; wait; a patch {"v":"second"}; guess a; b > a
		a shows {"v":"second"} /v="first"
		a not LaterShows: {"v":"first"} /v="second"`,
	"a deadline that lost takes no value with it": `
		a put {"v":"old"}; a > b; a > c; b shows {"v":"old"}; c shows {"v":"old"}
		a patch {"x":"a"}; a patch!+2 {"by":"a"}; b patch!+5 {"by":"b"}; a > c; b > c; wait
		c shows - lost-claim:{"by":"a"} expired:{"x":"a"}
		c not NothingLost: - lost-claim:{"by":"a"}`,
	"a retry gets no deadline that nobody asked for": `
		a put {}; a > b; b shows {}; a delete; b patch {"x":"b"}; a > b; epoch b
		b shows - deleted:{"x":"b"} final; b retry+2 deleted; wait
		b not NothingLost: -`,
	"a document expires, and a late renewal is quarantined": `
		a put!+9 {"by":"a"}; a > b
		b shows {"by":"a"} expires=10
		b not NothingLost: -
		b not Expires: {"by":"a"}
		a put!+60 {"by":"a again"}; wait
		b not Expires: {"by":"a"} expires=10
		b shows -
		epoch b; a > b
		b shows - expired:{"by":"a again"}
		b not NothingLost: -
		b not Expires: {"by":"a again"} expires=66`,
	"a fast clock that finds a renewed document expired ends nothing": `
		a put+5 {"by":"a"}; a shows {"by":"a"} expires=6; a patch+60 {"x":"renewed"}; a > b
		skew b; b shows -; b put {"y":"b"}; mend b; b > a; wait
		a shows {"by":"a","x":"renewed","y":"b"} expires=63
		a not ReadYourWrites: {"x":"renewed","y":"b"} expires=63`,
	"what a deadline takes has lapsed, though its own depot has put another document there": `
		a put+5 {"by":"a","n":S1}; a shows {"by":"a","n":S1} expires=6; a increment {"n":2}; wait; a shows -; a put {"by":"later"}; epoch a
		a lapsed {"by":"later"} lapsed={"by":"a","n":S1+2}
		a unlapsed LapsedIsKept: {"by":"later"}
		a unlapsed LapsedIsKept: {"by":"later"} lapsed={"by":"a","n":S1}
		a unlapsed CounterAddsUp: {"by":"later"} lapsed={"by":"a","n":S1+2} lapsed={"n":2}
		a unlapsed NothingInvented: {"by":"later"} lapsed={"by":"a","n":S1+2,"x":"y"}`,
}

var rules = map[string]Rule{
	"NothingInvented": NothingInvented, "NothingLost": NothingLost, "LaterShows": LaterShows, "NothingComesBack": NothingComesBack,
	"CounterAddsUp": CounterAddsUp, "EqualIsNoRival": EqualIsNoRival, "ListedForACause": ListedForACause, "StaysDeleted": StaysDeleted,
	"ReadYourWrites": ReadYourWrites, "OneClaimStands": OneClaimStands, "BatchIsWhole": BatchIsWhole, "FallsWithItsBase": FallsWithItsBase,
	"FinalIsFinal": FinalIsFinal, "FinalIsTrue": FinalIsTrue, "SettledIsGone": SettledIsGone, "Expires": Expires,
	"LapsedIsKept": LapsedIsKept,
}

func TestStories(t *testing.T) {
	for name, text := range stories {
		t.Run(name, func(t *testing.T) {
			s := &story{t: t, depots: map[string]*depot{}}
			for i, name := range []string{"a", "b", "c"} {
				s.depots[name] = &depot{name: name, writer: clock.WriterID(i + 1), clock: clock.Vector{}, keys: map[string]Answer{}}
			}
			for _, line := range strings.FieldsFunc(expandSets(text), func(r rune) bool { return r == '\n' || r == ';' }) {
				s.now += 1000
				s.play(strings.TrimSpace(line))
			}
		})
	}
}

func TestEveryRuleIsBrokenInSomeStory(t *testing.T) {
	for name := range rules {
		if !regexp.MustCompile(" (not|unlapsed) " + name + ":").MatchString(fmt.Sprint(stories)) {
			t.Errorf("no story breaks %s", name)
		}
	}
}

func TestAWriteMustDoWhatWasAsked(t *testing.T) {
	w := Write{
		Edits:  []Edit{{Op: Patch, Key: "k", Doc: `{"o":{"x":null}}`}, {Op: Increment, Key: "k", Doc: `{"n":2}`}},
		Before: View{Keys: map[string]Answer{"k": {Doc: `{"n":1,"o":{"x":1}}`}}},
	}
	for doc, allowed := range map[string]bool{`{"o":{},"n":3}`: true, `{"n":3}`: false, `{"n":1,"o":{}}`: false, ``: false} {
		if err := CheckResult(w, View{Keys: map[string]Answer{"k": {Doc: doc}}}); (err == nil) != allowed {
			t.Errorf("for %q the model says %v", doc, err)
		}
	}
}

type story struct {
	History
	t      *testing.T
	now    int64
	depots map[string]*depot
}

type depot struct {
	name   string
	writer clock.WriterID
	clock  clock.Vector
	epoch  uint64
	skew   int64
	keys   map[string]Answer
}

func expandSets(text string) string {
	set := regexp.MustCompile(`S(\d)(\+\d+)?`)
	return set.ReplaceAllStringFunc(text, func(match string) string {
		parts := set.FindStringSubmatch(match)
		return fmt.Sprint(number(parts[1])*SetUnit + number(parts[2]))
	})
}

func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

func (s *story) view(d *depot, keys map[string]Answer) View {
	return View{Depot: d.name, Epoch: d.epoch, Now: s.now + d.skew, Clock: d.clock.Clone(), Keys: keys}
}

func (s *story) play(line string) {
	subject, predicate, _ := strings.Cut(line, " ")
	verb, rest, _ := strings.Cut(predicate, " ")
	d := s.depots[subject]
	switch {
	case subject == "wait":
		s.now += 10_000
	case subject == "skew":
		s.depots[verb].skew = 365 * 86400_000
	case subject == "mend":
		s.depots[verb].skew = 0
	case subject == "epoch" || subject == "guess":
		doubt := map[string]int64{"guess": s.now}[subject]
		s.AddEpoch(Epoch{Cut: s.depots[verb].clock.Clone(), Time: s.now - doubt, Doubt: doubt})
		for _, name := range strings.Fields(predicate) {
			s.depots[name].epoch = uint64(len(s.epochs))
		}
	case d == nil:
	case verb == "tidies":
		d.clock[d.writer]++
	case verb == "restates":
		d.clock[d.writer]++
		s.AddRestatement(clock.Dot{Writer: d.writer, Seq: d.clock[d.writer]}, "k", rest, s.view(d, d.keys))
	case verb == "restarts":
		d.writer += clock.WriterID(len(s.depots))
	case verb == "restores":
		d.name += " anew"
	case verb == ">":
		s.depots[rest].clock.Merge(d.clock)
	case verb == ">>":
		s.depots[rest].clock[d.writer] = d.clock[d.writer]
	case verb == "shows":
		d.keys = s.parse(rest)
		s.expect(line, "", s.Check(s.view(d, d.keys)))
	case verb == "not":
		name, answer, _ := strings.Cut(rest, ": ")
		s.expect(line, rules[name], s.Check(s.view(d, s.parse(answer))))
	case verb == "lapsed":
		s.expect(line, "", s.CheckLapsed(s.view(d, s.parse(rest))))
	case verb == "unlapsed":
		name, answer, _ := strings.Cut(rest, ": ")
		s.expect(line, rules[name], s.CheckLapsed(s.view(d, s.parse(answer))))
	case verb == "kept" || verb == "unkept":
		want := map[string]Rule{"unkept": SupersededIsKept}[verb]
		s.expect(line, want, s.CheckKept(s.view(d, s.parse(rest)), func(Write) bool { return false }))
	default:
		s.write(d, predicate)
	}
}

func (s *story) expect(line string, want Rule, err error) {
	var got Violation
	if v := new(Violation); errors.As(err, &v) {
		got = *v
	}
	if got.Rule != want {
		s.t.Errorf("%s\n\tthe model says: %v", line, err)
	}
}

var editSyntax = regexp.MustCompile(`^(\w+)(!?)(\+\d+)?(?::(\w))? ?(.*)$`)

func (s *story) write(d *depot, edits string) {
	w := Write{Before: s.view(d, map[string]Answer{}), WrongClock: d.skew != 0}
	for text := range strings.SplitSeq(edits, " & ") {
		parts := editSyntax.FindStringSubmatch(text)
		e := Edit{Op: Op(parts[1]), Conditional: parts[2] != "", TTL: 1000 * number(parts[3]), Key: cmp.Or(parts[4], "k"), Doc: parts[5]}
		found := d.keys[e.Key]
		if e.Op == Retry || e.Op == Discard {
			e.Doc = ""
			e.Entry = found.Entries[0]
		}
		w.Edits = append(w.Edits, e)
		w.Before.Keys[e.Key] = found
		d.keys[e.Key] = Answer{Doc: apply(found.Doc, e)}
	}
	d.clock[d.writer]++
	w.ID = clock.Dot{Writer: d.writer, Seq: d.clock[d.writer]}
	s.Add(w)
}

var word = regexp.MustCompile(`(?:"[^"]*"|\S)+`)

func (s *story) parse(text string) map[string]Answer {
	answers := map[string]Answer{}
	for part := range strings.SplitSeq("k "+text, " | ") {
		words := word.FindAllString(part, -1)
		a := Answer{Doc: strings.TrimPrefix(words[1], "-"), Final: slices.Contains(words, "final"), Conflicts: map[string][]string{}}
		for _, w := range words[2:] {
			if at, value, _ := strings.Cut(w, "="); at == "expires" {
				a.Expires = 1000 * number(value)
			} else if at == "lapsed" {
				a.Lapsed = append(a.Lapsed, value)
			} else if at == "version" {
				a.Version = value
			} else if at[0] == '/' {
				a.Conflicts[at] = append(a.Conflicts[at], value)
			} else if label, doc, isEntry := strings.Cut(w, ":"); isEntry {
				reason, writer, named := strings.Cut(label, "@")
				entry := Entry{ID: label, Reason: Reason(reason), Doc: doc, Final: a.Final}
				if d := s.depots[writer]; named {
					entry.Change = clock.Dot{Writer: d.writer, Seq: d.clock[d.writer]}.String()
				}
				a.Entries = append(a.Entries, entry)
			}
		}
		answers[words[0]] = a
	}
	return answers
}
