package api

import "time"

// The states of a node.
const (
	StateJoining   = "joining"   // its disk is empty: it serves nothing yet
	StateCurrent   = "current"   // in touch with a majority, on the newest epoch
	StateOffline   = "offline"   // cut off from a majority
	StateRejoining = "rejoining" // catching up, and serving its old view meanwhile
)

// Status is a node's account of itself.
type Status struct {
	Node  string `json:"node"`
	State string `json:"state"`
	View
	Voters     []string    `json:"voters"`
	Neighbours []Neighbour `json:"peers"`
	// Reachable says that a peer has dialled this node since it started, which makes
	// it a hub. Otherwise it is taken to be behind NAT, and only dials out.
	Reachable bool        `json:"reachable"`
	Files     *FileStatus `json:"files,omitempty"`
	// Clock is a cheap fingerprint of the changes held, for polling.
	Clock string `json:"clock"`
	// Applied is the clock in full: the last change held, by writer. It is
	// sent only on request.
	Applied    map[string]uint64 `json:"applied,omitempty"`
	Writer     string            `json:"writer"` // drawn afresh at each start
	LagSeconds float64           `json:"lag_seconds"`
	// Time is the time of day by which the node judges deadlines. It is absent if the node does not know it.
	Time       time.Time  `json:"time,omitzero"`
	Rejoin     *Rejoin    `json:"rejoin,omitempty"`
	Compaction Compaction `json:"compaction"`
	Unshared   Unshared   `json:"unshared"`
	Alarms     []string   `json:"alarms"` // what needs an operator, in plain words
	// AlarmCodes has the code of each of Alarms, in the same order.
	AlarmCodes []AlarmCode `json:"alarm_codes"`
	// Stage is how far a depot has come on its way back. A leaf has none.
	Stage Stage `json:"stage,omitempty"`
	// LastReturn has the stages that the depot has reached since it last started or went offline, up to [StageLevel].
	LastReturn []StageBegan `json:"last_return,omitempty"`
	// Homecoming is the step that one has reached, as far as this node knows. It is absent if there is none.
	Homecoming string `json:"homecoming,omitempty"`
	// Revoked is the serial numbers of the certificates that the swarm has revoked.
	Revoked []string `json:"revoked,omitempty"`
	// Losses is the whole swarm's. Each has an alarm too.
	Losses []Loss `json:"losses,omitempty"`
	// Format is the snapshot format of the node's epoch, or 0 on an empty disk.
	Format int `json:"format"`
	// HeldBackBy names the members whose releases keep the swarm from the newest format that this node can build.
	HeldBackBy []string `json:"held_back_by,omitempty"`
	// LongestSwapSeconds is the longest that a change of epoch has paused
	// writers since the node started.
	LongestSwapSeconds float64 `json:"longest_swap_seconds"`
	Traffic            Traffic `json:"traffic"`
	// Leaf is present if the node is one. Leaves counts those whose upstream it is.
	Leaf   *LeafStatus `json:"leaf,omitempty"`
	Leaves int         `json:"leaves,omitempty"`
}

// Unshared is what may exist only on this node's disk. It may overstate, but never understates.
type Unshared struct {
	// Changes counts this depot's that no depot in touch is known to hold. While it is cut off, that is all of them.
	Changes uint64 `json:"changes"`
	// Unsent counts those of them that no other has ever been known to hold. The rest are safe unless other disks have been lost too.
	Unsent uint64 `json:"unsent"`
	// Relayed counts other depots' changes that no neighbour is known to hold.
	Relayed uint64 `json:"relayed"`
	// Seconds says that all the changes that the node has held for longer than this are on another disk. A busy node always has some that are not.
	Seconds float64 `json:"seconds"`
	// Superseded counts the depot's own superseded values of which no other has a copy.
	Superseded uint64 `json:"superseded"`
	// Lists names the depots whose superseded values this node has, or should have,
	// and that are not known to be on two disks that are in touch.
	Lists []string `json:"lists,omitempty"`
	// Files counts those that this node holds, and that two keepers in touch are not known to have.
	Files int `json:"files,omitempty"`
	// Records counts those of its writes' history that two keepers are not known to have. The segments that they are in count among the files.
	Records int `json:"records,omitempty"`
	// Alone says that the swarm has no other depot, so that nothing can be shared.
	Alone bool `json:"alone,omitempty"`
	// Confirmed is set only on request. Other depots have just said that their disks have all that this one had when it was asked.
	Confirmed bool `json:"confirmed,omitempty"`
}

// UnsharedSinceStart is [Unshared.Seconds] while even changes from before the node's start may be unshared. It is a year.
const UnsharedSinceStart = 365 * 24 * 60 * 60

// Neighbour is a peer that the node trades changes with now.
type Neighbour struct {
	Name  string `json:"name"`
	Addr  string `json:"addr"`
	Epoch uint64 `json:"epoch"`
}

// Rejoin is the progress of a node toward a newer epoch.
type Rejoin struct {
	Phase          string  `json:"phase"`
	Target         Epoch   `json:"target"`
	Bytes          int64   `json:"bytes"` // fetched so far
	RangesDone     int     `json:"ranges_done"`
	RangesTotal    int     `json:"ranges_total"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	SecondsLeft    float64 `json:"seconds_left"` // an estimate, or zero while there is none
}

// Compaction counts the votes on the next epoch, as far as this node has heard.
type Compaction struct {
	Needed   int `json:"needed"`
	Promised int `json:"promised"`
	Accepted int `json:"accepted"`
	Unsure   int `json:"unsure"` // voters that have restarted, and have yet to recover
	// Suspended counts the voters whose seats are suspended while they are away.
	Suspended int `json:"suspended"`
	// Uncounted says that this node is a voter whose vote does not count yet. Restart no others until it does.
	Uncounted bool `json:"uncounted"`
	// Stalled says that an epoch is wanted and is not coming. An alarm says why.
	Stalled bool `json:"stalled"`
}

// The steps of a homecoming, which folds a large return into one epoch.
const (
	HomecomingOffered   = "offered"
	HomecomingHandingIn = "handing_in"
	HomecomingFolding   = "folding"
	HomecomingFetching  = "fetching"
)

// Seat says how a voter's vote counts.
type Seat string

// The seats. docs/promises.md explains them.
const (
	SeatSure      Seat = "sure"
	SeatUnsure    Seat = "unsure"    // it has restarted, and has yet to recover
	SeatSuspended Seat = "suspended" // it is away, or has only just returned
	SeatVacant    Seat = "vacant"    // it has been removed
)

// Member is a depot on the swarm's roster, as one node last heard of it.
type Member struct {
	Name       string  `json:"name"`
	Addr       string  `json:"addr"`
	Voter      bool    `json:"voter"`
	Removed    bool    `json:"removed"`
	Epoch      uint64  `json:"epoch"`
	State      string  `json:"state"`
	LagSeconds float64 `json:"lag_seconds"`
	// AlarmCodes are those of its alarms when it was last heard, each once. It is nil if they are
	// not known, and empty if there are none.
	AlarmCodes []AlarmCode `json:"alarm_codes,omitzero"`
	// Seat is empty if it is no voter.
	Seat Seat `json:"seat,omitempty"`
	// Restored says that it is a voter on a copied or new disk, and has yet to recover.
	Restored bool `json:"restored,omitempty"`
	// Release is the version of the program that it runs.
	Release string `json:"release"`
	// The size of its disk, and how full that is, to within five points. Zero if unknown.
	DiskBytes       int64 `json:"disk_bytes"`
	DiskUsedPercent int   `json:"disk_used_percent"`
	// NewestFormat is the newest snapshot format that its release can build. The
	// swarm moves to a format once every member has listed it.
	NewestFormat int `json:"newest_format"`
	// LastHeard is zero if the node has not heard of it since starting.
	LastHeard time.Time `json:"last_heard,omitzero"`
	Neighbour bool      `json:"neighbour"`
	// InTouch is false once the silence is longer than a swarm of this size explains.
	InTouch bool `json:"in_touch"`
	// Reachable says that it was a hub when it was last heard of.
	Reachable bool `json:"reachable"`
}

// Members answers GET /v1/members.
type Members struct {
	Members []Member `json:"members"`
}

// Epochs answers GET /v1/epochs, oldest first.
type Epochs struct {
	Epochs []Epoch `json:"epochs"`
}

// Compacted answers POST /v1/epochs.
type Compacted struct {
	Epoch Epoch `json:"epoch"`
}

// ShutOut is the answer to a removal or a revocation.
type ShutOut struct {
	Name string `json:"name"`
	// OnlyHere says that no other depot that stays is known to have it on disk.
	OnlyHere bool `json:"only_here,omitempty"`
}
