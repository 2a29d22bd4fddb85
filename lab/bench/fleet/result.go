package fleet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench"
)

// Usage is what a node has spent. Bytes are whole packets.
type Usage struct {
	Processor                time.Duration
	ReceivedBytes, SentBytes int64
}

func (u Usage) since(before Usage) Usage {
	return Usage{max(u.Processor-before.Processor, 0), u.ReceivedBytes - before.ReceivedBytes, u.SentBytes - before.SentBytes}
}

// A phase is something that a node reaches in the return. It is done once it has reached them all.
type phase int

const (
	hasEpoch phase = iota
	hasBacklogs
	isCurrent // with both of those
	// hasLaterWrites is of the marks that its ships and their offices wrote a second after the heal.
	hasLaterWrites
	phases
)

var phaseNames = [phases + 1]string{"the newest epoch", "the backlogs", "its own word that it is current", "writes from after the hub's death", "nothing"}

// never is when a site is done that has not been.
const never = time.Duration(math.MaxInt64)

// Shares divide up some Seconds of a node's. Computing is in seconds of one core, and it overlaps with the links' shares.
type Shares struct {
	Seconds, Computing, Sending, Receiving, Disk float64
	// Queued is how long its threads waited for a core, and Waiting is by the phase that it lacked.
	Queued  float64
	Waiting [phases + 1]float64
}

func (s *Shares) add(more Shares) {
	s.Seconds, s.Computing, s.Queued = s.Seconds+more.Seconds, s.Computing+more.Computing, s.Queued+more.Queued
	s.Sending, s.Receiving, s.Disk = s.Sending+more.Sending, s.Receiving+more.Receiving, s.Disk+more.Disk
	for p := range s.Waiting {
		s.Waiting[p] += more.Waiting[p]
	}
}

// Epoch is what one cost a node, from when it was asked for.
type Epoch struct {
	Why  string
	Took time.Duration
	Usage
}

// Record is one site's figures.
type Record struct {
	Site, Machine int
	// FixedWork is how long some took its machine.
	FixedWork   time.Duration
	HasOwnCores bool
	// Reached is how long after the heal it reached each phase, or zero. LastLacked is a mark.
	Reached    [phases]time.Duration
	LastLacked string
	// Return is what it spent until the last site was done.
	Return                Usage
	UpToNinety, UntilDone Shares
	// ComputingBefore is its processor's seconds during the margin.
	ComputingBefore float64
	// Upstream is a ship's, at the heal.
	Upstream      string
	Reads, Writes bench.Histogram
	// NetChangeBytes is that of its own documents during the outage.
	NetChangeBytes int
	Epochs         []Epoch
	PeakBytes      uint64
	// Audited counts documents. A ship has no Digest.
	Audited     int
	Digest      string
	Late, Wrong []string
}

func (c Record) lacking() phase {
	if p := slices.Index(c.Reached[:], 0); p >= 0 {
		return phase(p)
	}
	return phases
}

func (c Record) done() time.Duration {
	if c.lacking() < phases {
		return never
	}
	return slices.Max(c.Reached[:])
}

// quantile returns the least of some values that the share q of them do not exceed.
func quantile[T cmp.Ordered](values []T, q float64) (none T) {
	if len(values) == 0 {
		return none
	}
	return slices.Sorted(slices.Values(values))[max(int(math.Ceil(q*float64(len(values))-1e-9)), 1)-1]
}

// Result has a record for each site, in order, but for those of machines that were lost.
type Result struct {
	Scenario Scenario
	// MinutesAway is how much of the outage there was time to play. Voters are those of the last compaction.
	MinutesAway, Voters int
	Records             []Record
}

// Violations lists what the audit found wrong, and what it could not look at.
func (r *Result) Violations() (all []string) {
	audited, digest := 0, ""
	for _, c := range r.Records {
		all, audited, digest = append(all, c.Wrong...), audited+c.Audited, cmp.Or(digest, c.Digest)
		if c.Digest != "" && c.Digest != digest {
			all = append(all, r.Scenario.nameOf(c.Site)+" has another digest than the first node")
		}
	}
	if due := 2 * r.Scenario.sites() * r.Scenario.Docs; audited < due {
		all = append(all, fmt.Sprintf("the audit has read only %d documents of %d", audited, due))
	}
	return all
}

// Err says why the run has failed, if it has.
func (r *Result) Err() error {
	if len(r.Violations()) > 0 {
		return errors.New("the audit has failed")
	} else if slices.ContainsFunc(r.Records, func(c Record) bool { return len(c.Late) > 0 }) {
		return errors.New("some sites have not finished a step")
	}
	return nil
}

func (r *Result) save(dir string) error {
	figures, err := json.Marshal(r)
	return errors.Join(err, os.WriteFile(filepath.Join(dir, "report.txt"), []byte(r.Report()), 0o644), os.WriteFile(filepath.Join(dir, "result.json"), figures, 0o644))
}
