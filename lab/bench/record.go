package bench

import (
	"fmt"

	"github.com/tidewater-freight/tideline/lab/workload"
)

// A Phase is a part of a run.
type Phase int

// The phases. The guards apply to those from Rollout to After, when the load
// comes at its real rate.
const (
	Setup   Phase = iota
	Played        // hours of writes come as fast as the nodes take them, while clients read
	Rollout       // the last compaction of the outage
	Offline       // just before the heal
	Return        // from the heal until every node has converged
	After
	Audited
	phases
)

func (p Phase) String() string {
	return [phases]string{"setup", "played hours", "rollout", "before the heal", "return", "after", "audit"}[p]
}

// A RequestKind is a thing that is timed.
type RequestKind int

// The kinds of request, and Lag, which is the time from a write to its being visible elsewhere.
const (
	Read RequestKind = iota
	Write
	Scan
	Batch // the writes of the other depots that one stands for
	Lag
	requestKinds
)

// A Rule is one thing that a swarm must do. README.md says how each is checked.
type Rule string

// The rules. Those that the outside check has too go by its names.
const (
	NothingLost          Rule = "nothing-lost"
	NothingInvented      Rule = "nothing-doubled-or-invented"
	BeatenValuesListed   Rule = "beaten-values-listed"
	LaterWriteWins       Rule = "later-write-wins"
	ReadYourWrites       Rule = "read-your-writes"
	NoNeedlessQuarantine Rule = "no-needless-quarantine"
	BatchesAtomic        Rule = "batches-atomic"
	ClaimBatchesWhole    Rule = "claim-batches-whole"
	OneClaimStands       Rule = "one-claim-stands"
	FinalIsFinal         Rule = "final-is-final"
	OneSuccessor         Rule = "one-successor"
	EpochsAdvance        Rule = "epochs-advance"
	StaleMarked          Rule = "stale-marked"
	NoSilentGap          Rule = "no-silent-gap"
	QueryEqualsScan      Rule = "query-equals-scan"
	WellFormed           Rule = "well-formed"
	KeepsServing         Rule = "keeps-serving"
	Converges            Rule = "converges"
)

// maxExamples bounds how many breaches of one rule are described.
const maxExamples = 4

// Breaches counts the times that one rule was broken, and describes the first few.
type Breaches struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

// Broken holds the rules that were broken.
type Broken map[Rule]Breaches

func (b Broken) add(rule Rule, format string, args ...any) {
	b.merge(rule, Breaches{1, []string{fmt.Sprintf(format, args...)}})
}

func (b Broken) merge(rule Rule, more Breaches) {
	all := b[rule]
	all.Count += more.Count
	all.Examples = append(all.Examples, more.Examples[:min(len(more.Examples), maxExamples-len(all.Examples))]...)
	b[rule] = all
}

// A Moment is a point in a run, by the clock and by the depot's count of writes.
type Moment struct {
	UnixMs int64 `json:"unix_ms"`
	Write  int64 `json:"write"`
}

// A Join is what it took for a node with an empty disk to begin serving.
type Join struct {
	Seconds       float64 `json:"seconds"`
	ReceivedBytes int64   `json:"received_bytes"`
	MemoryBytes   int64   `json:"memory_bytes"`
}

// A Record is one depot's account of a run. Its times are Unix milliseconds.
type Record struct {
	Halted string `json:"halted,omitempty"` // why the run ended early
	Broken Broken `json:"broken"`
	Losses []Loss `json:"losses,omitempty"` // of other depots
	// lost marks the empty record that stands for a lost depot's.
	lost bool
	// Host is its machine's place among the hosts, and Cores how many its node is held to, if it is.
	Host  int `json:"host"`
	Cores int `json:"cores"`

	Hours       []Moment `json:"hours"` // when each hour of the outage began
	Heal        Moment   `json:"heal"`
	ConvergedMs int64    `json:"converged"` // 0 if it never did
	// SwappedMs is when it first showed a newer epoch than EpochAtHeal, or 0.
	SwappedMs   int64  `json:"swapped"`
	EpochAtHeal uint64 `json:"epoch_at_heal"`
	// NewestAtHeal is the epoch that it had to reach.
	NewestAtHeal uint64 `json:"newest_at_heal"`
	// LastLacked is a depot whose writes the node lacked at the last look before it converged, if it lacked any.
	LastLacked *int `json:"last_lacked,omitempty"`
	// StoppedMs is when the run was stopped, if that was during the return.
	StoppedMs int64  `json:"stopped,omitempty"`
	Turns     []Turn `json:"turns"`
	SilentMs  int64  `json:"silent"`  // when the depot stopped writing
	DrainedMs int64  `json:"drained"` // when it held every depot's last write, if the load ran on

	Written      int64 `json:"written"`      // how far it is through its workload
	Acknowledged int64 `json:"acknowledged"` // how many writes it really made
	Shed         int64 `json:"shed"`         // requests that got a 503 in the played hours

	Waits                 [phases][requestKinds]Histogram `json:"waits"`
	Samples               []Sample                        `json:"samples"`
	SecondsToHeal         float64                         `json:"seconds_to_heal"` // from the start of the run
	RolloutSeconds        float64                         `json:"rollout_seconds"`
	LastCompactionSeconds float64                         `json:"last_compaction_seconds,omitempty"`
	SwapPauseMs           float64                         `json:"swap_pause_ms"` // by the node's own account
	ReceivedAtHeal        int64                           `json:"received_at_heal"`
	SentAtHeal            int64                           `json:"sent_at_heal"`
	Account               []Item                          `json:"account,omitempty"` // of what it sent during the return
	Machine               *MachineRecord                  `json:"machine,omitempty"`
	DownloadBytesPerSec   int64                           `json:"download_bytes_per_sec,omitempty"`
	Link                  LinkCheck                       `json:"link"`
	Join                  Join                            `json:"join"`
	Missed                workload.NetChange              `json:"missed"`

	Epochs   map[uint64]string `json:"epochs"` // the hash of each that an answer named
	Traces   map[string]*Trace `json:"traces"`
	Bookings []*Booking        `json:"bookings"`
	BayViews []BayView         `json:"bay_views"`
	Audit    *Audit            `json:"audit"`
	Digest   string            `json:"digest"`
	Absence  *Absence          `json:"absence,omitempty"` // from the audit
}

func newRecord() *Record {
	return &Record{Broken: Broken{}, Epochs: map[uint64]string{}, Traces: map[string]*Trace{}}
}
