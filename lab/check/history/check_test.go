package history

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	aHolds      = doc("claim/k", `{"holder":"a"}`, `"quarantined":["e"]`)
	bLost       = entry("claim/k", "lost-claim", `{"holder":"b"}`)
	bDeleted    = entry("doomed/k", "deleted", `{"b":1}`)
	pooled      = entry("tally/k", "deleted", `{"total":6,"b":2,"c":4}`)
	bShows      = doc("same/k", `{"v":"b","by":{"a":true,"b":true}}`, `"quarantined":["e"]`)
	overtaken   = doc("shared/k", `{"total":29,"a":{"sum":13},"c":{"sum":16}}`)
	aTook       = doc("taken/k", `{"base":true,"n":1,"a":1}`)
	bDeleteLost = `{"id":"e","key":"taken/k","reason":"lost-claim","doc":{},"node":"b"}`
	one, two    = doc("own/k", `{"n":1}`), doc("own/k", `{"n":2}`)
)

// Each story is told twice, with and without one flaw. One that does not end itself ends empty.
var stories = []struct {
	name   string
	breaks Promise
	tell   func(s *story, bad bool)
}{
	{"an acknowledged write vanishes", NothingLost, func(s *story, bad bool) {
		if w := s.patch(0, "own/k", `{"n":1}`); !bad {
			w.Status, s.Run.OutsideFaults = 0, true
		}
	}},
	{"a wipe takes a write that another node had shown", NothingLost, func(s *story, bad bool) {
		s.patch(0, "own/k", `{"n":1}`)
		s.read(pick(bad, 0, 1), "own/k", `{"n":1}`)
		s.fault(Wipe, 0)
	}},
	{"a restore takes a write that its copy held", NothingLost, func(s *story, bad bool) {
		w := s.patch(0, "own/k", `{"n":1}`)
		s.fault(Restore, 0).Copied = pick(bad, w.Start, w.End+1)
	}},
	{"damage takes a write and raises no alarm", NothingLost, func(s *story, bad bool) {
		s.patch(0, "own/k", `{"n":1}`)
		s.fault(Flip, 0).TwoCopies = true
		s.call(0, "GET", "/v1/status", 200, pick(bad, `"alarms":["writes were lost"]`, `"alarms":[]`))
	}},
	{"damage to one copy takes a write, with an alarm", NothingLost, func(s *story, bad bool) {
		s.patch(0, "own/k", `{"n":1}`)
		s.fault(Flip, 0).TwoCopies = !bad
		s.call(0, "GET", "/v1/status", 200, `"alarms":["writes were lost"]`)
	}},
	{"a compaction drops a write", NothingLost, func(s *story, bad bool) {
		s.patch(0, "own/k", `{"n":1}`)
		s.audit(Settled, one, "")
		s.close(pick(bad, one, ""), "")
	}},
	{"a concurrent value is not kept as a conflict", SupersededKept, func(s *story, bad bool) {
		s.patch(0, "same/k", `{"v":"a","by":{"a":true}}`)
		s.patch(1, "same/k", `{"v":"b","by":{"b":true}}`)
		s.read(1, "same/k", pick(bad, `{"v":"b","by":{"a":true,"b":true}}`, `{"v":"b","by":{"b":true}}`))
		s.end(doc("same/k", `{"v":"b","by":{"a":true,"b":true}}`), "")
	}},
	{"no node lists a superseded value", SupersededKept, func(s *story, bad bool) {
		if s.raceSame(); !bad {
			s.list("same/k", `{"v":"a"}`)
		}
		s.end(bShows, "")
	}},
	{"a superseded value cannot be found from another node", SupersededKept, func(s *story, bad bool) {
		s.raceSame()
		s.list("same/k", `{"v":"a"}`)
		s.afar = pick(bad, s.afar, "")
		s.end(bShows, "")
	}},
	{"a compaction drops a superseded value", SupersededKept, func(s *story, bad bool) {
		s.raceSame()
		s.list("same/k", `{"v":"a"}`)
		if s.audit(Settled, bShows, ""); bad {
			s.superseded, s.afar = "", ""
		}
		s.close(bShows, "")
	}},
	{"a node does not tell its client of a superseded write", ReadYourWrites, func(s *story, bad bool) {
		s.raceSame()
		s.read(0, "same/k", `{"v":"b","by":{"a":true,"b":true}}`, pick(bad, `"quarantined":["e"]`, `"quarantined":[]`))
		s.list("same/k", `{"v":"a"}`)
		s.end(bShows, "")
	}},
	{"a node names some other entry in place of a superseded write", ReadYourWrites, func(s *story, bad bool) {
		s.raceSame()
		s.read(0, "same/k", `{"v":"b","by":{"a":true,"b":true}}`, pick(bad, `"quarantined":["e"]`, `"quarantined":["other"]`))
		s.list("same/k", `{"v":"a"}`)
		s.end(bShows, "")
	}},
	{"the earlier of two values shows", LaterShows, func(s *story, bad bool) {
		s.raceSame()
		s.list("same/k", pick(bad, `{"v":"a"}`, `{"v":"b"}`))
		s.end(pick(bad, bShows, doc("same/k", `{"v":"a","by":{"a":true,"b":true}}`)), "")
	}},
	{"a set takes an increment that it had not seen", NothingLost, func(s *story, bad bool) { s.raceMeter(pick(bad, 4, 0)) }},
	{"an increment outlives the set that saw it", NothingInvented, func(s *story, bad bool) { s.raceMeter(pick(bad, 4, 6)) }},
	{"two sets take an increment that neither had seen", NothingLost, func(s *story, bad bool) { s.setMeterTwice(false, pick(bad, 2, 0)) }},
	{"an increment is lost that came after both sets", NothingLost, func(s *story, bad bool) { s.addAfterTwoSets(pick(bad, 2, 0)) }},
	{"a second set brings back an increment that the first took", NothingInvented, func(s *story, bad bool) { s.setMeterTwice(true, pick(bad, 0, 2)) }},
	{"a conditional delete that lost is not listed", OneClaimStands, func(s *story, bad bool) {
		s.raceTaken()
		s.end(aTook, pick(bad, bDeleteLost, ""))
	}},
	{"a conditional delete undoes a final claim", FinalIsFinal, func(s *story, bad bool) {
		s.raceTaken()
		s.read(0, "taken/k", `{"base":true,"n":1,"a":1}`, pick(bad, `"final":false`, `"final":true`))
		s.end("", entry("taken/k", "lost-claim", `{"n":1,"a":1}`))
	}},
	{"the plain edits of a lost batch stand", BatchesAtomic, func(s *story, bad bool) {
		s.book(0)
		s.book(1)
		docs := doc("booking/1/count", pick(bad, `{"a":1}`, `{"a":1,"b":1}`)) + "," +
			doc("booking/1/crane", `{"holder":"a"}`, `"quarantined":["e"]`) + "," + doc("booking/1/slot/a", `{}`)
		s.end(docs, entry("booking/1/count", "lost-claim", `{"b":1}`)+","+
			entry("booking/1/crane", "lost-claim", `{"holder":"b"}`)+","+entry("booking/1/slot/b", "lost-claim", `{}`))
	}},
	{"a lost claim vanishes", NothingLost, func(s *story, bad bool) {
		s.raceClaims()
		s.end(aHolds, pick(bad, bLost, ""))
	}},
	{"a delete takes an edit that it had not seen", NothingLost, func(s *story, bad bool) {
		s.raceDelete()
		s.end("", pick(bad, bDeleted, ""))
	}},
	{"a crowded field drops a concurrent value", SupersededKept, func(s *story, bad bool) {
		const both = `{"v":"b/1","a":{"n":1},"b":{"n":1}}`
		s.hammer(0, 1, `{"v":"a/1","a":{"n":1}}`)
		s.hammer(1, 1, pick(bad, both, `{"v":"b/1","b":{"n":1}}`))
		s.end(doc("hot/k", both), "")
	}},
	{"a crowded field ends on a replaced value", NothingLost, func(s *story, bad bool) {
		const both = `{"v":"%s","a":{"n":1},"b":{"n":1}}`
		s.hammer(0, 1, `{"v":"a/1","a":{"n":1}}`)
		s.read(1, "hot/k", `{"v":"a/1","a":{"n":1}}`)
		s.hammer(1, 1, fmt.Sprintf(both, "b/1"))
		s.end(doc("hot/k", fmt.Sprintf(both, pick(bad, "b/1", "a/1")), `"conflicts":{"/v":[{"value":"`+pick(bad, "a/1", "b/1")+`"}]}`), "")
	}},
	{"a crowded field shows a value without the rest of its write", NothingInvented, func(s *story, bad bool) {
		s.hammer(0, 1, `{"v":"a/1","a":{"n":1}}`)
		s.read(1, "hot/k", pick(bad, `{"v":"a/1","a":{"n":1}}`, `{"v":"a/1"}`))
		s.end(doc("hot/k", `{"v":"a/1","a":{"n":1}}`), "")
	}},
	{"churn takes an edit that no delete saw", NothingLost, func(s *story, bad bool) {
		s.churn(pick(bad, `{"x":1,"y":1}`, `{"x":1}`))
	}},
	{"churn brings back a deleted field", NothingInvented, func(s *story, bad bool) {
		s.churn(pick(bad, `{"x":1}`, `{"x":1,"y":1}`))
		s.end(doc("churn/k", `{"y":1}`), "")
	}},
	{"churn orphans a write, though nothing was lost", NoNeedlessHoldback, func(s *story, bad bool) {
		s.churn(`{"x":1}`)
		s.end("", entry("churn/k", pick(bad, "deleted", "orphaned"), `{"y":1}`))
	}},
	{"a compaction ousts a final claim", NothingLost, func(s *story, bad bool) {
		s.oust(pick(bad, "", "final"))
	}},
	{"a compaction ousts a claim that had no rival", NothingLost, func(s *story, bad bool) {
		s.oust(pick(bad, "", "no rival"))
	}},
	{"a compaction ousts a claim for a rival that its node had seen come and go", NothingLost, func(s *story, bad bool) {
		s.oust(pick(bad, "", "old rival"))
	}},
	{"an epoch that holds every write ousts a claim", NothingLost, func(s *story, bad bool) {
		s.oust(pick(bad, "", "one epoch"))
	}},
	{"an ousted claim loses its value", NothingLost, func(s *story, bad bool) {
		s.oust(pick(bad, "", "value gone"))
	}},
	{"a flipped bit in the log takes a write, alarm or no", NothingLost, func(s *story, bad bool) {
		s.patch(0, "own/k", `{"n":1}`)
		s.fault(pick(bad, Flip, Rot), 0).TwoCopies = true
		s.call(0, "GET", "/v1/status", 200, `"alarms":["writes were lost"]`)
	}},
	{"an increment counts twice", NothingInvented, func(s *story, bad bool) {
		s.increment(0, "own/k", `{"n":1}`)
		s.end(pick(bad, one, two), "")
	}},
	{"a common counter runs ahead of its parts", NothingInvented, func(s *story, bad bool) {
		s.increment(0, "shared/k", `{"total":1,"a":{"sum":1}}`)
		s.end(doc("shared/k", pick(bad, `{"total":1,"a":{"sum":1}}`, `{"total":2,"a":{"sum":1}}`)), "")
	}},
	{"a write overtakes the one before it", NothingInvented, func(s *story, bad bool) {
		s.increment(0, "own/k", `{"n":1}`)
		s.increment(0, "own/k", `{"n":2}`)
		s.read(1, "own/k", pick(bad, `{"n":1}`, `{"n":2}`))
		s.end(doc("own/k", `{"n":3}`), "")
	}},
	{"a write overtakes one that another node had shown, though its own node restarted in between", NothingInvented, func(s *story, bad bool) {
		s.increment(0, "own/k", `{"n":1}`)
		s.read(pick(bad, 2, 1), "own/k", `{"n":1}`)
		s.fault(Kill, 0)
		second := s.increment(0, "own/k", `{"n":2}`)
		second.Answer = bytes.Replace(second.Answer, []byte(`"change":"0-`), []byte(`"change":"9-`), 1)
		s.read(1, "own/k", `{"n":2}`)
		s.end(doc("own/k", `{"n":3}`), "")
	}},
	{"a write overtakes an earlier one, though no creation is missing", NothingInvented, func(s *story, bad bool) {
		s.increment(2, "shared/k", `{"total":4,"c":{"sum":4}}`)
		s.increment(0, "shared/k", `{"total":1,"a":{"sum":1}}`)
		s.increment(0, "shared/k", `{"total":2,"a":{"sum":2}}`)
		s.read(1, "shared/k", pick(bad, `{"total":2,"a":{"sum":2}}`, `{"total":6,"a":{"sum":2},"c":{"sum":4}}`))
		s.end(doc("shared/k", `{"total":7,"a":{"sum":3},"c":{"sum":4}}`), "")
	}},
	{"an increment counts twice while another waits", NothingInvented, func(s *story, bad bool) {
		s.overtake()
		s.read(1, "shared/k", pick(bad, `{"total":9,"a":{"sum":9}}`, `{"total":10,"a":{"sum":10}}`))
		s.end(overtaken, "")
	}},
	{"an increment that had shown is dropped while another waits", NothingInvented, func(s *story, bad bool) {
		s.overtake()
		if bad {
			s.read(1, "shared/k", `{"total":1,"a":{"sum":1}}`)
		}
		s.read(1, "shared/k", `{"total":8,"a":{"sum":8}}`)
		s.end(overtaken, "")
	}},
	{"an increment that the epoch holds is taken for one that waits", NothingInvented, func(s *story, bad bool) {
		s.overtake()
		s.epoch = pick(bad, 1, 2)
		s.read(1, "shared/k", `{"total":8,"a":{"sum":8}}`)
		s.epoch = 2
		s.read(1, "shared/k", `{"total":1,"a":{"sum":1}}`, `"final":true`)
		s.end(overtaken, "")
	}},
	{"a late epoch pools a deleted key's increments, and shows one that nobody retried", RetriedOnce, func(s *story, bad bool) {
		s.raceDelete()
		s.increment(2, "doomed/k", `{"c":1}`)
		s.audit(Settled, "", entry("doomed/k", "deleted", `{"b":1,"c":1}`))
		s.epoch += 2
		s.close(pick(bad, "", doc("doomed/k", `{"c":1}`)), entry("doomed/k", "deleted", pick(bad, `{"b":1,"c":1}`, `{"b":1}`)))
	}},
	{"a lone writer is quarantined for a moment", NoNeedlessHoldback, func(s *story, bad bool) {
		s.patch(0, "own/k", `{"n":1}`)
		s.read(1, "own/k", `{"n":1}`, pick(bad, `"quarantined":[]`, `"quarantined":["e"]`))
		s.end(one, "")
	}},
	{"an edit made after a delete is quarantined", NoNeedlessHoldback, func(s *story, bad bool) {
		s.raceDelete()
		s.read(1, "doomed/k", pick(bad, `{"base":true,"b":1}`, `{"b":1}`))
		s.end("", bDeleted)
	}},
	{"an edit that raced a delete lands", RacesQuarantined, func(s *story, bad bool) {
		s.raceDelete()
		s.read(1, "doomed/k", pick(bad, `{"b":1}`, `{"base":true,"b":1}`))
		s.end(doc("doomed/k", `{"b":1}`), "")
	}},
	{"an epoch has two hashes", OneSuccessor, func(s *story, bad bool) {
		s.call(0, "GET", "/v1/epochs", 200, `"epochs":[{"number":2,"hash":"x","parent":"h1"}]`)
		s.call(1, "GET", "/v1/epochs", 200, `"epochs":[{"number":2,"hash":"`+pick(bad, "x", "y")+`","parent":"h1"}]`)
	}},
	{"a minority compacts", OneSuccessor, func(s *story, bad bool) {
		cut := s.fault(Cut, 0)
		s.now += NoticeCutWithin
		s.stale = true
		cut.End = s.call(0, "POST", "/v1/epochs", pick(bad, 503, 200), "").End
	}},
	{"a node's epoch goes back", EpochsAdvance, func(s *story, bad bool) {
		s.epoch = 2
		s.read(0, "k", "{}")
		s.epoch = 1
		s.read(pick(bad, 1, 0), "k", "{}")
		s.epoch = 2
	}},
	{"a read names an epoch but lacks its writes", NoMixedEpochs, func(s *story, bad bool) {
		s.patch(0, "own/k", `{"n":1}`)
		s.patch(0, "own/k", `{"n":2}`)
		s.epoch = pick(bad, 1, 2)
		s.read(1, "own/k", `{"n":1}`)
		s.epoch = 2
		s.read(0, "own/k", `{"n":2}`, `"final":true`)
		s.end(two, "")
	}},
	{"a write is final in an epoch older than itself", NoMixedEpochs, func(s *story, bad bool) {
		s.patch(0, "own/k", `{"n":1}`)
		s.patch(0, "own/k", `{"n":2}`)
		s.epoch = pick(bad, 2, 1)
		s.read(1, "own/k", `{"n":2}`, `"final":true`)
		s.end(two, "")
	}},
	{"a node restarted out of reach is not stale", StaleMarked, func(s *story, bad bool) {
		cut := s.fault(Cut, 0)
		s.fault(Kill, 0)
		s.stale = !bad
		s.read(0, "k", "{}")
		cut.End = s.tick().End
	}},
	{"an old disk is not stale", StaleMarked, func(s *story, bad bool) {
		s.epoch = 2
		s.read(0, "k", "{}")
		s.fault(Restore, 0)
		s.epoch, s.stale = 1, !bad
		s.read(0, "k", "{}")
		s.epoch = 2
	}},
	{"an old disk that has caught up goes back to joining", KeepsServing, func(s *story, bad bool) {
		s.fault(Restore, 0)
		s.stale = !bad
		s.read(0, "k", "{}")
		s.call(0, "GET", "/v1/docs/k", 503, `"code":"joining"`)
	}},
	{"a node that is only cut off does not answer", KeepsServing, func(s *story, bad bool) {
		f := s.fault(pick(bad, Pause, Cut), 0)
		f.End = s.call(0, "GET", "/v1/docs/k", 0, "").End
	}},
	{"an empty disk answers", EmptyDiskJoins, func(s *story, bad bool) {
		cut := s.fault(Cut, 0)
		s.fault(Wipe, 0)
		s.stale = true
		cut.End = s.call(0, "GET", "/v1/docs/k", pick(bad, 503, 404), `"code":"joining"`).End
	}},
	{"a node forgets its own write for a moment", ReadYourWrites, func(s *story, bad bool) {
		s.patch(0, "own/k", `{"n":1}`)
		s.read(pick(bad, 1, 0), "own/k", "null")
		s.end(one, "")
	}},
	{"a beaten claimant is not told", ReadYourWrites, func(s *story, bad bool) {
		s.raceClaims()
		s.read(1, "claim/k", `{"holder":"a"}`, pick(bad, `"quarantined":["e"]`, `"quarantined":[]`))
		s.end(aHolds, bLost)
	}},
	{"a page shows half a batch", BatchesAtomic, func(s *story, bad bool) {
		both := doc("own/j", `{}`) + "," + one
		s.write(0, "POST", "/v1/batch", `{"edits":[{"op":"put","key":"own/j","doc":{}},{"op":"put","key":"own/k","doc":{"n":1}}]}`)
		s.call(1, "GET", "/v1/docs", 200, `"docs":[`+pick(bad, both, one)+`]`)
		s.end(both, "")
	}},
	{"no claim stands", OneClaimStands, func(s *story, bad bool) {
		s.raceClaims()
		s.end(pick(bad, aHolds, ""), bLost)
	}},
	{"a final claim is ousted", FinalIsFinal, func(s *story, bad bool) {
		s.raceClaims()
		s.read(1, "claim/k", `{"holder":"b"}`, pick(bad, `"final":false`, `"final":true`))
		s.end(aHolds, bLost)
	}},
	{"a repeated write is a new change", Idempotent, func(s *story, bad bool) {
		first, again := s.patch(0, "own/k", `{"n":1}`), s.patch(0, "own/k", `{"n":1}`)
		again.Header, again.Answer = first.Header, pick(bad, first.Answer, again.Answer)
		s.end(one, "")
	}},
	{"an entry retried at two nodes lands twice", RetriedOnce, func(s *story, bad bool) {
		s.raceDelete()
		s.audit(Settled, "", bDeleted)
		s.phase = Operate
		s.call(0, "POST", "/v1/quarantine/e/retry", 200, "")
		s.call(1, "POST", "/v1/quarantine/e/retry", 200, "")
		s.close(doc("doomed/k", pick(bad, `{"b":1}`, `{"b":2}`)), "")
	}},
	{"a watch misses a second change", NoSilentGap, func(s *story, bad bool) {
		early := s.patch(0, "own/k", `{"n":1}`).End
		s.read(1, "own/k", `{"n":1}`)
		late := s.patch(0, "own/k", `{"n":2}`).End
		s.end(two, "")
		s.Notices[1] = &Notice{At: pick(bad, late, early), Node: 1, Type: "change", Keys: []string{"own/k"}}
	}},
	{"converging takes too long", Converges, func(s *story, bad bool) {
		s.end("", "")
		s.Settles[0].End += pick(bad, 59*time.Second, 61*time.Second)
	}},
	{"equal digests hide different values", Converges, func(s *story, bad bool) {
		s.patch(0, "own/k", `{"n":1}`)
		s.end(one, "")
		scan := s.Calls[len(s.Calls)-3]
		scan.Answer = []byte(strings.Replace(string(scan.Answer), one, pick(bad, one, ""), 1))
	}},
	{"a feed misses a delete", FeedMirrors, func(s *story, bad bool) {
		m := &Mirror{Copy: map[string]string{"k": "1"}, Scan: map[string]string{"k": "1"}}
		if bad {
			m.Copy["gone"] = "2"
		}
		s.Mirrors = append(s.Mirrors, m)
	}},
	{"a restart loses a feed's cursor", FeedMirrors, func(s *story, bad bool) {
		if bad {
			s.Mirrors = append(s.Mirrors, &Mirror{CursorsRefused: 1})
		}
	}},
	{"an index misses a document", IndexAgrees, func(s *story, bad bool) {
		m := &Mirror{Wanted: []string{"k"}}
		if !bad {
			m.Selected = m.Wanted
		}
		s.Mirrors = append(s.Mirrors, m)
	}},
	{"a node counts as shared a write that nobody else has", UnsharedCounted, func(s *story, bad bool) {
		s.patch(0, "own/k", `{"n":1}`)
		s.patch(0, "own/k", `{"n":2}`) // change 1 of writer 0
		s.Scrapes = append(s.Scrapes, &Scrape{Span: s.tick()})
		s.now += showLoggedWithin
		s.call(1, "GET", "/v1/status", 200, `"applied":{}`)
		s.call(2, "GET", "/v1/status", 200, pick(bad, `"applied":{"0":1}`, `"applied":{}`))
		s.end(two, "")
	}},
	{"the majority does not converge while a node is away", Converges, func(s *story, bad bool) {
		s.Settles = append(s.Settles, &Settle{Span: s.tick(), Phase: Load, Error: pick(bad, "", "node 1 is rejoining")})
	}},
	{"a listing has an orphan that no epoch could have made", NoNeedlessHoldback, func(s *story, bad bool) {
		s.call(0, "GET", "/v1/quarantine", 200, `"entries":[`+entry("doomed/k", pick(bad, "deleted", "orphaned"), `{}`)+`]`)
	}},
	{"a page has a batch on one shared key and not on another", BatchesAtomic, func(s *story, bad bool) {
		const edit = `{"op":"patch","key":"shared/%d","doc":{"a":{"n":1}}}`
		first, second := doc("shared/1", `{"a":{"n":1}}`), doc("shared/2", `{"a":{"n":1}}`)
		s.write(0, "POST", "/v1/batch", fmt.Sprintf(`{"edits":[`+edit+`,`+edit+`]}`, 1, 2))
		s.call(1, "GET", "/v1/docs", 200, `"docs":[`+pick(bad, first+","+second, first)+`]`)
		s.end(first+","+second, "")
	}},
	{"a pool loses an increment", NothingLost, func(s *story, bad bool) {
		s.raceTally()
		s.end("", pick(bad, pooled, entry("tally/k", "deleted", `{"total":2,"b":2}`)))
	}},
	{"a pool keeps an increment that the delete saw", NothingInvented, func(s *story, bad bool) {
		s.raceTally()
		s.end("", pick(bad, pooled, entry("tally/k", "deleted", `{"total":7,"b":3,"c":4}`)))
	}},
	{"increments outlive a delete that they raced", RacesQuarantined, func(s *story, bad bool) {
		s.raceTally()
		s.end(pick(bad, "", doc("tally/k", `{"total":6,"b":2,"c":4}`)), pick(bad, pooled, ""))
	}},
	{"a retried pool is listed still", RetriedOnce, func(s *story, bad bool) {
		s.raceTally()
		s.audit(Settled, "", pooled)
		s.phase = Operate
		s.call(0, "POST", "/v1/quarantine/e/retry", 200, "")
		s.epoch += 2
		s.close(doc("tally/k", `{"total":6,"b":2,"c":4}`), pick(bad, "", pooled))
	}},
	{"a discard takes more than its entry had", RetriedOnce, func(s *story, bad bool) {
		s.raceTally()
		pool := entry("tally/k", "deleted", `{"total":2,"b":2}`)
		s.audit(Settled, "", pool+`,{"id":"f","key":"tally/k","reason":"deleted","doc":{"total":4,"c":4}}`)
		s.phase = Operate
		s.epoch += 2
		s.call(0, "GET", "/v1/quarantine", 200, `"entries":[`+pick(bad, pooled, pool)+`]`)
		s.call(0, "DELETE", "/v1/quarantine/e", 200, "")
		s.close("", "")
	}},
	{"a retry is void, though no epoch lacked the delete", RetriedOnce, func(s *story, bad bool) {
		s.raceTally()
		s.audit(Settled, "", pooled)
		s.phase = Operate
		s.call(0, "POST", "/v1/quarantine/e/retry", 200, "")
		s.epoch += pick(bad, 2, 1)
		s.close("", pooled)
	}},
	{"the record is cut short", Converges, func(s *story, bad bool) {
		s.end("", "")
		s.Calls = s.Calls[:len(s.Calls)-pick(bad, 0, 1)]
	}},
	{"an answer names no view", WellFormed, func(s *story, bad bool) {
		c := s.call(0, "GET", "/v1/docs/k", 404, "")
		c.Answer = pick(bad, c.Answer, []byte(`{}`))
	}},
}

func TestEachFlawIsCaughtAndNothingElseIs(t *testing.T) {
	untested := slices.Clone(Promises)
	for _, c := range stories {
		untested = slices.DeleteFunc(untested, func(p Promise) bool { return p == c.breaks })
		t.Run(c.name, func(t *testing.T) {
			check := func(bad bool) *Report {
				s := newStory()
				if c.tell(s, bad); s.phase != Closing {
					s.end("", "")
				}
				return Check(&s.Record)
			}
			if report := check(false); !report.OK() {
				t.Errorf("without the flaw:\n%v", report)
			}
			if report := check(true); report.Broken[c.breaks] == nil {
				t.Errorf("with the flaw, %s still held:\n%v", c.breaks, report)
			}
		})
	}
	if len(untested) > 0 {
		t.Errorf("no story breaks %v", untested)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(`{"run":{"version":1,"nodes":["a"]}}
{"call":{"method":"PUT","path":"/v1/docs/own/k","body":{"n":1},"status":200,"answer":{"change":"a-1"}}}
{"call":{"method":"GET","path":"/v1/docs?prefix=own","status":200,"answer":{"epoch":{"number":1},"docs":[{"key":"own/k"}]}}}
{"fault":{"kind":"wipe","nodes":[0]}} {"notice":{"type":"reset"}} {"settle":{"phase":"settled"}}`)
	f.Fuzz(func(t *testing.T, text string) {
		if record, err := Read(strings.NewReader(text)); err == nil {
			Check(record)
		}
	})
}
