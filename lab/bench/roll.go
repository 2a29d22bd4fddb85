package bench

import (
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/tidewater-freight/tideline/api"
)

// The audit is of the nodes that answer, and that show one another's last writes. Normally that is all of them.
// A run in which it is not is unsound, but still says what the others had.

// An Absence is why a depot's node was not audited.
type Absence struct {
	Depot int    `json:"depot"`
	Why   string `json:"why"`
	// Unspread says that some audited node may lack its writes, so they are all in doubt.
	Unspread bool `json:"unspread"`
}

// A presence is a node's answer to the roll call.
type presence struct {
	Problem string `json:",omitempty"`
	Lacks   []byte `json:",omitempty"` // a bit for each depot whose last mark it does not show
}

// callTheRoll returns the depots that can be audited, and this one's answer. It notes in the record if this one is not among them.
func (d *depot) callTheRoll() (audited []int, own presence) {
	answers := share(d, "call the roll", d.presence())
	absent := absentees(answers)
	if absence, ok := absent[d.index]; ok {
		d.note(func(r *Record) { r.Absence = &absence })
	}
	if len(absent) > 0 {
		d.say("%d of %d nodes cannot be audited", len(absent), len(answers))
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(answers)), func(depot int) bool { return absent[depot].Why != "" }), answers[d.index]
}

func (d *depot) presence() presence {
	if d.halted != nil {
		return presence{}
	}
	marks, written := make([]int, d.Spec.Depots), make([]int64, d.Spec.Depots)
	err := d.scan(d.until.roll, beaconPrefix, func(page api.Page, _ readStart) { d.readBeacons(page.Docs, marks, written) })
	if err != nil {
		return presence{Problem: fmt.Sprintf("it did not answer: %.100s", err)}
	}
	var lacks big.Int
	for depot, count := range marks {
		if count < d.marks {
			lacks.SetBit(&lacks, depot, 1)
		}
	}
	return presence{Lacks: lacks.Bytes()}
}

// absentees leaves out the nodes that did not answer, and then whichever is at odds with the most of the rest,
// until those all show one another's last writes.
func absentees(answers map[int]presence) map[int]Absence {
	absent, lacks := map[int]Absence{}, map[int]*big.Int{}
	var rest []int
	for _, depot := range slices.Sorted(maps.Keys(answers)) {
		if answer := answers[depot]; answer.Problem != "" {
			absent[depot] = Absence{Depot: depot, Why: answer.Problem}
		} else {
			rest, lacks[depot] = append(rest, depot), new(big.Int).SetBytes(answer.Lacks)
		}
	}
	// These count, among the rest, those whose writes a node lacks and those that lack its own.
	lacking, lackedBy := map[int]int{}, map[int]int{}
	count := func(node, writer, sign int) {
		lacking[node] += sign * int(lacks[node].Bit(writer))
		lackedBy[writer] += sign * int(lacks[node].Bit(writer))
	}
	for _, node := range rest {
		for _, writer := range rest {
			count(node, writer, 1)
		}
	}
	for len(rest) > 0 {
		worst := slices.MaxFunc(rest, func(a, b int) int { return 3*(lacking[a]-lacking[b]) + 2*(lackedBy[a]-lackedBy[b]) })
		if lacking[worst]+lackedBy[worst] == 0 {
			break
		}
		why := fmt.Sprintf("it lacked the last writes of %d depots, and %d lacked its own", lacking[worst], lackedBy[worst])
		absent[worst] = Absence{Depot: worst, Why: why}
		rest = slices.DeleteFunc(rest, func(depot int) bool { return depot == worst })
		for _, other := range rest {
			count(worst, other, -1)
			count(other, worst, -1)
		}
	}
	for depot, absence := range absent {
		absence.Unspread = slices.ContainsFunc(rest, func(node int) bool { return lacks[node].Bit(depot) == 1 })
		absent[depot] = absence
	}
	return absent
}

// isAudited is false for a depot that was lost, too.
func (r *Record) isAudited() bool { return r.Audit != nil && r.Absence == nil }

// isCounted reports that its node's own documents were all read.
func (r *Record) isCounted() bool { return r.isAudited() || r.Audit != nil && r.Audit.Counted }

func (r *Record) isUnspread() bool { return r.Absence != nil && r.Absence.Unspread }

// countAudited notes who was audited, and how many of those had the commonest digest.
func (j *judge) countAudited() {
	digests := map[string]int{}
	for _, record := range j.records {
		if record.Absence != nil {
			j.Unaudited = append(j.Unaudited, *record.Absence)
		}
		if record.isCounted() {
			j.Counted++
		}
		if record.isAudited() {
			if j.Audited++; j.auditor == nil {
				j.auditor = record
			}
			digests[record.Digest]++
			j.Agreeing = max(j.Agreeing, digests[record.Digest])
		}
	}
}

func (r *Result) reportAudit(line lineWriter) {
	const mostNamed = 20
	line("%d of %d nodes were audited, and %d of those had one digest.", r.Audited, r.Scenario.Spec.Depots, r.Agreeing)
	var others []int
	for i, absence := range r.Unaudited {
		if i < mostNamed {
			line("NOT AUDITED depot %d: %s", absence.Depot, absence.Why)
		} else {
			others = append(others, absence.Depot)
		}
	}
	if len(others) > 0 {
		line("NOT AUDITED either: %v", others)
	}
	if len(r.Unaudited) > 0 {
		line("    Their lists are not judged, but the counters of %d of them are. A depot's writes count as in doubt at a node that lacked its last ones.", r.Counted-r.Audited)
	}
}
