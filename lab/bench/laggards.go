package bench

import (
	"cmp"
	"maps"
	"slices"
)

// A Reason is why a node was among the last.
type Reason string

// The reasons.
const (
	Fault         Reason = "a fault"
	SlowerMachine Reason = "a slower machine"
	MoreWork      Reason = "more work"
	Others        Reason = "waiting for others"
)

const (
	mostLast    = 5
	mostAwaited = 2
	// leastTail is the fewest seconds of a node's end by which it is judged.
	leastTail = 3
	// slowerBy is how much longer than the median a machine must take over a fixed piece of work, to be called slower.
	slowerBy = 1.3
	// littleWork is the share of the median processor time under which a node that never caught up is taken to have hung.
	littleWork = 0.25
)

// A Laggard is a node that was among the last, with the evidence for why.
type Laggard struct {
	Depot   int    `json:"depot"`
	Machine int    `json:"machine"`
	Done    Time   `json:"done"`
	Swapped Time   `json:"swapped"`
	Reason  Reason `json:"reason"`
	Fault   string `json:"fault,omitempty"`
	// Slowness is the time that its machine took over a fixed piece of work, and Work the processor time that
	// the node used until it was done. Each is a multiple of the median, the latter of its side's in the same time.
	Slowness float64 `json:"slowness"`
	Work     float64 `json:"work"`
	// Shares are of the seconds from From until it was done.
	From   float64 `json:"from"`
	Shares Shares  `json:"shares"`
	// LastLacked is a depot whose writes it lacked at the last look before it was done.
	LastLacked *int `json:"last_lacked,omitempty"`
	// AwaitedBy counts the nodes of which this depot is that.
	AwaitedBy int `json:"awaited_by,omitempty"`
}

// lastNodes explains the last few of the last tenth, by how each spent its time once half had finished.
func (j *judge) lastNodes() (last []Laggard) {
	depots := j.timed()
	done := func(depot int) Time { return j.records[depot].timeOf(j.records[depot].ConvergedMs) }
	slices.SortStableFunc(depots, func(a, b int) int { return cmp.Compare(done(b), done(a)) })
	for _, depot := range depots[:min(mostLast, (len(depots)+9)/10)] {
		from := min(j.orTheEnd(j.Where.All.Half), j.orTheEnd(done(depot))-leastTail)
		if j.Where.All.Half == never {
			from = 0
		}
		last = append(last, j.laggard(depot, max(0, from), 0))
	}
	return last
}

// awaitedDepots explains the depots that held up the most others, by how each spent its whole return.
func (j *judge) awaitedDepots() (awaited []Laggard) {
	counts := map[int]int{}
	for _, depot := range j.timed() {
		if lacked := j.records[depot].LastLacked; lacked != nil && !j.records[*lacked].lost {
			counts[*lacked]++
		}
	}
	depots := slices.SortedFunc(maps.Keys(counts), func(a, b int) int { return cmp.Or(counts[b]-counts[a], a-b) })
	for _, depot := range depots[:min(mostAwaited, len(depots))] {
		if 10*counts[depot] >= counts[depots[0]] {
			awaited = append(awaited, j.laggard(depot, 0, counts[depot]))
		}
	}
	return awaited
}

func (j *judge) laggard(depot int, from float64, awaitedBy int) Laggard {
	record := j.records[depot]
	l := Laggard{
		Depot: depot, Machine: record.Host, Done: record.timeOf(record.ConvergedMs), Swapped: record.timeOf(record.SwappedMs),
		Fault: j.Scenario.faultOf(depot), Slowness: j.slownessOf(record.Host), From: from,
		LastLacked: record.LastLacked, AwaitedBy: awaitedBy,
	}
	end := j.orTheEnd(l.Done)
	l.Shares = j.sharesOf(depot, from, end)
	var used []int64
	for _, other := range append(j.sideOf(j.Scenario.leaves(depot)), depot) {
		used = append(used, j.records[other].cpuMsUntil(end))
	}
	l.Work = float64(record.cpuMsUntil(end)) / float64(max(1, quantileOf(used, 0.5)))
	if l.Fault == "" && record.Absence != nil && l.Work < littleWork {
		l.Fault = "it did next to nothing, and could not be audited"
	}
	l.Reason = l.reason()
	return l
}

func (l *Laggard) reason() Reason {
	onItsMachine := l.Shares.WaitingFor[forItsCore] + l.Shares.WaitingFor[forItsDisk]
	onOthers := l.Shares.Waiting - onItsMachine
	if l.AwaitedBy == 0 {
		onOthers += l.Shares.OnlySending // a full uplink holds up other nodes, and not this one
	}
	busy := 1 - onOthers - onItsMachine
	switch {
	case l.Fault != "":
		return Fault
	case onOthers > 0.5:
		return Others
	case onItsMachine > busy || l.Slowness >= slowerBy:
		return SlowerMachine
	}
	return MoreWork
}

// faultOf says what the benchmark did to a depot during the return, if anything.
func (s *Scenario) faultOf(depot int) string {
	switch {
	case s.isKilled(depot):
		return "it was killed"
	case s.isWiped(depot):
		return "its disk was wiped"
	case s.Flap && s.leaves(depot):
		return "its link flapped"
	}
	return ""
}

func (j *judge) slownessOf(machine int) float64 {
	var all []float64
	var own float64
	for _, record := range j.records {
		if record.Machine != nil {
			all = append(all, record.Machine.FixedWork.Seconds())
			if record.Host == machine {
				own = record.Machine.FixedWork.Seconds()
			}
		}
	}
	if own == 0 {
		return 1 // it is not known
	}
	return own / quantileOf(all, 0.5)
}
