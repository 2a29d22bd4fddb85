package bench

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
)

// A Result is what all the depots' records say together.
type Result struct {
	Scenario Scenario  `json:"scenario"`
	Link     LinkCheck `json:"link_check"`
	// Halted says why the run ended early, if it did.
	Halted string `json:"halted,omitempty"`
	Broken Broken `json:"broken"`
	// Losses lists the depots that are in none of the figures.
	Losses  []Loss   `json:"losses,omitempty"`
	Strains []Strain `json:"strains"`

	// Seconds is the main number: from the heal until the slowest node had the
	// newest epoch and every write made before the heal. It is 0 if one never did.
	Seconds float64 `json:"seconds"`
	// Converged holds that time for each node that did, in order.
	Converged []float64 `json:"converged"`
	// Swapped holds when each returning node first showed a newer epoch.
	Swapped        []float64 `json:"swapped"`
	NetChangeBytes int64     `json:"net_change_bytes"` // the most that any depot missed
	FloorSeconds   float64   `json:"floor_seconds"`
	FloorSetBy     string    `json:"floor_set_by"`
	// Where is nil if the run ended before the heal.
	Where *Where `json:"where"`
	// DrainSeconds is from the load's end until every node held all of it.
	DrainSeconds   float64 `json:"drain_seconds"`
	SecondsToHeal  float64 `json:"seconds_to_heal"`
	RolloutSeconds float64 `json:"rollout_seconds"`
	SwapPauseMs    float64 `json:"swap_pause_ms"`
	Join           Join    `json:"join,omitzero"`
	Stayed         Side    `json:"stayed"`
	Returned       Side    `json:"returned"`
	// LastCompactionSeconds is for [Scenario.CompactAfter]. It is 0 if the run was stopped first.
	LastCompactionSeconds float64 `json:"last_compaction_seconds,omitempty"`

	// Audited counts the nodes that were, and Agreeing those of them that had the commonest digest.
	Audited   int       `json:"audited"`
	Agreeing  int       `json:"agreeing"`
	Unaudited []Absence `json:"unaudited,omitempty"`
	// Counted is how many had their own documents' counters judged, though they may not have been audited.
	Counted int `json:"counted"`

	Acknowledged   int64 `json:"acknowledged"`
	Shed           int64 `json:"shed"`
	Documents      int   `json:"documents"`  // that the audit read
	Conflicted     int   `json:"conflicted"` // among them, that showed conflicts at their owner's node
	TracedDocs     int   `json:"traced_docs"`
	BeatenValues   int   `json:"beaten_values"` // among those documents, that had to be listed
	TracedBookings int   `json:"traced_bookings"`
	LostClaims     int   `json:"lost_claims"` // among their berths
	FinalClaims    int   `json:"final_claims"`

	records []*Record
}

// A Side is the figures of the depots that stayed, or of those that returned.
type Side struct {
	// These are for one depot, from the heal until all had converged.
	ReceivedBytes       Spread  `json:"received_bytes"`
	SentBytes           Spread  `json:"sent_bytes"`
	DownloadBytesPerSec Spread  `json:"download_bytes_per_sec,omitzero"` // of the competing program
	Account             []Item  `json:"account,omitempty"`
	Phases              []Guard `json:"phases"`
}

// A Spread summarises one figure for each depot.
type Spread struct {
	Median int64 `json:"median"`
	Max    int64 `json:"max"`
}

func spreadOf(values []int64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	return Spread{values[len(values)/2], values[len(values)-1]}
}

// A Guard is what clients met in one phase. Times are in milliseconds. Reads, writes and
// scans are those on nodes that take one depot's load, and the rest are of all nodes.
type Guard struct {
	Phase     Phase   `json:"phase"`
	ReadP999  float64 `json:"read_p999"`
	WriteP999 float64 `json:"write_p999"`
	ScanP999  float64 `json:"scan_p999"`
	// OneNodeP999 is the greatest that any one of those nodes has, for reads or for writes.
	OneNodeP999 float64 `json:"one_node_p999"`
	BatchP999   float64 `json:"batch_p999"`
	Longest     float64 `json:"longest"`
	LagP99      float64 `json:"lag_p99"`
	MemoryBytes int64   `json:"memory_bytes"`
}

// A judge makes a Result.
type judge struct {
	*Result
	groupsByHour [][]int
	// leader is the record of the first depot that was not lost.
	leader *Record
	// auditor is that of the first that was audited, if any was.
	auditor *Record
}

// newResult takes a depot that has no record for lost.
func newResult(scenario Scenario, given map[int]*Record) *Result {
	leader := given[slices.Min(slices.Collect(maps.Keys(given)))]
	j := &judge{groupsByHour: scenario.groupsByHour(), leader: leader, Result: &Result{
		Scenario: scenario, Broken: Broken{}, Losses: leader.Losses, Link: leader.Link,
		RolloutSeconds: leader.RolloutSeconds, SecondsToHeal: leader.SecondsToHeal, LastCompactionSeconds: leader.LastCompactionSeconds,
	}}
	for depot := range scenario.Spec.Depots {
		j.records = append(j.records, cmp.Or(given[depot], &Record{lost: true}))
		if given[depot] == nil && !leader.hasLost(depot) {
			j.Losses = append(j.Losses, Loss{Depot: depot, Step: "collect the records", Phase: Audited})
		}
	}
	records := j.records
	for _, record := range records {
		j.Halted = cmp.Or(j.Halted, record.Halted)
		for rule, breaches := range record.Broken {
			j.Broken.merge(rule, breaches)
		}
		j.Acknowledged += record.Acknowledged
		j.DrainSeconds = max(j.DrainSeconds, float64(record.DrainedMs-record.SilentMs)/1000)
		j.Shed += record.Shed
		if record.Audit != nil {
			j.Documents += record.Audit.Documents
			j.Conflicted += record.Audit.Conflicted
		}
		j.Join = cmp.Or(j.Join, record.Join)
		j.SwapPauseMs = max(j.SwapPauseMs, record.SwapPauseMs)
	}
	j.timeReturn()
	j.NetChangeBytes, j.FloorSeconds, j.FloorSetBy = scenario.floor(records)
	j.Stayed = j.side(0, scenario.firstAway())
	j.Returned = j.side(scenario.firstAway(), len(records))
	j.Strains = strainsOf(records)
	j.explain()
	j.judgeEpochs()
	j.countAudited()
	if j.Halted == "" {
		j.judgeTallies()
		j.judgeTraces()
	}
	if j.Halted == "" && j.auditor != nil {
		j.judgeBookings()
	}
	return j.Result
}

func (j *judge) timeReturn() {
	timed := j.timed()
	for _, depot := range timed {
		record := j.records[depot]
		if record.ConvergedMs != 0 {
			j.Converged = append(j.Converged, record.sinceHeal(record.ConvergedMs))
		}
		if record.SwappedMs != 0 && j.Scenario.leaves(depot) {
			j.Swapped = append(j.Swapped, record.sinceHeal(record.SwappedMs))
		}
	}
	slices.Sort(j.Converged)
	slices.Sort(j.Swapped)
	if len(j.Converged) == len(timed) && len(timed) > 0 {
		j.Seconds = j.Converged[len(j.Converged)-1]
	}
}

// sampleAt returns the first Sample that was taken at or after a time, or else the last.
func (r *Record) sampleAt(ms int64) (found Sample) {
	for _, found = range r.Samples {
		if found.UnixMs >= ms {
			break
		}
	}
	return found
}

// side sums up the depots in [from, to).
func (j *judge) side(from, to int) Side {
	var received, sent, downloads []int64
	var waits [phases][requestKinds]Histogram
	var memory [phases]int64
	var longest, oneNode [phases]float64
	seconds := cmp.Or(j.Seconds, j.watched().Seconds())
	for depot := from; depot < to; depot++ {
		record := j.records[depot]
		if record.lost {
			continue
		}
		end := record.sampleAt(record.Heal.UnixMs + int64(1000*seconds))
		received = append(received, end.Received-record.ReceivedAtHeal)
		sent = append(sent, end.Sent-record.SentAtHeal)
		downloads = append(downloads, record.DownloadBytesPerSec)
		for _, s := range record.Samples {
			memory[s.Phase] = max(memory[s.Phase], s.MemoryBytes)
		}
		for phase := range phases {
			w, judged := record.Waits[phase], !j.Scenario.takesBatches(depot)
			for kind := range requestKinds {
				if judged || kind == Batch || kind == Lag {
					waits[phase][kind].Merge(w[kind])
				}
			}
			longest[phase] = max(longest[phase], w[Read].Quantile(1), w[Write].Quantile(1), w[Scan].Quantile(1), w[Batch].Quantile(1))
			if judged {
				oneNode[phase] = max(oneNode[phase], w[Read].Quantile(0.999), w[Write].Quantile(0.999))
			}
		}
	}
	side := Side{ReceivedBytes: spreadOf(received), SentBytes: spreadOf(sent), Account: meanAccount(j.records[from:to])}
	side.DownloadBytesPerSec = spreadOf(downloads)
	for phase := Played; phase <= After; phase++ {
		w := waits[phase]
		side.Phases = append(side.Phases, Guard{
			Phase: phase, MemoryBytes: memory[phase], LagP99: w[Lag].Quantile(0.99),
			ReadP999: w[Read].Quantile(0.999), WriteP999: w[Write].Quantile(0.999),
			ScanP999: w[Scan].Quantile(0.999), BatchP999: w[Batch].Quantile(0.999),
			OneNodeP999: oneNode[phase], Longest: longest[phase],
		})
	}
	return side
}

func (j *judge) judgeEpochs() {
	hashes := map[uint64]string{}
	for depot, record := range j.records {
		for number, hash := range record.Epochs {
			if known, ok := hashes[number]; ok && known != hash {
				j.Broken.add(OneSuccessor, "epoch %d is %s at depot %d, and %s at another", number, hash, depot, known)
			}
			hashes[number] = hash
		}
	}
}

// judgeTallies checks that each increment counted exactly once, or at most once
// if it was never acknowledged. If a depot was lost, nobody knows what it added, or
// has read its documents. Each of the others' must still have all that the rest added.
func (j *judge) judgeTallies() {
	for owner, record := range j.records {
		if !record.isCounted() {
			continue
		}
		var sent Tally
		lacks := new(big.Int).SetBytes(record.Audit.Lacks)
		for depot, sender := range j.records {
			if sender.lost {
				continue
			}
			theirs := sender.Audit.Sent[owner]
			if lacks.Bit(depot) == 1 {
				theirs.Doubtful = theirs.Count
			}
			sent.merge(theirs)
		}
		j.judgeTally(owner, sent, record.Audit.Found)
	}
}

func (j *judge) judgeTally(owner int, sent, found Tally) {
	switch {
	case found.Count < sent.Count-sent.Doubtful:
		j.Broken.add(NothingLost, "increments of %d were acknowledged, and depot %d's counters sum to %d", sent.Count-sent.Doubtful, owner, found.Count)
	case len(j.Losses) > 0:
	case found.Count > sent.Count:
		j.Broken.add(NothingInvented, "increments of %d were sent, and depot %d's counters sum to %d", sent.Count, owner, found.Count)
	case sent.Doubtful == 0 && found.Checksum != sent.Checksum:
		j.Broken.add(NothingLost, "depot %d's counters have the right sum, but some have too much and others too little", owner)
	}
}

// Worst returns the worst of each figure over the phases that the guards apply to.
func (r *Result) Worst() (worst Guard) {
	for _, g := range slices.Concat(r.Stayed.Phases, r.Returned.Phases) {
		if g.Phase != Played {
			worst.ReadP999 = max(worst.ReadP999, g.ReadP999)
			worst.WriteP999 = max(worst.WriteP999, g.WriteP999)
			worst.ScanP999 = max(worst.ScanP999, g.ScanP999)
			worst.OneNodeP999 = max(worst.OneNodeP999, g.OneNodeP999)
			worst.LagP99 = max(worst.LagP99, g.LagP99)
			worst.MemoryBytes = max(worst.MemoryBytes, g.MemoryBytes)
		}
	}
	return worst
}

// Sound reports whether every node converged within the run's patience and was audited,
// and no rule was broken. Being slow breaks none.
func (r *Result) Sound() bool {
	wholeAudit := len(r.Unaudited) == 0 && r.Agreeing == r.Audited
	return r.Halted == "" && r.Seconds > 0 && wholeAudit && len(r.Broken) == 0
}
