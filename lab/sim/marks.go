package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/replica"
)

// Marks counts how often each rare path was reached. A simulator that passes
// because it never gets anywhere looks just like one that works, but for these.
type Marks map[string]int

// Paths that the simulator sees for itself.
const (
	markStoppedInRecovery   = "fault: stopped while recovering"
	markVoteInterrupted     = "fault: a vote interrupted"
	markCommitHidden        = "fault: a commit known to one depot"
	markWipedBesideLaggards = "fault: an empty disk among laggards"
	markHeldUp              = "fault: a job held up at a step"
	markSpilled             = "store: undecided transactions went to a scratch file"
	markScratchFailed       = "fault: a scratch file did not read back"
	markWiped               = "fault: disk wiped"
	markRolledBack          = "fault: old copy restored"
	markRestored            = "fault: backup restored"
	markCloned              = "fault: folder cloned for a new member"
	markNamesake            = "fault: two machines under one name"
	markDestroyed           = "fault: depot destroyed"
	markServedOldEpoch      = "client: answered from an old epoch"
	markOvertaken           = "rejoin: overtaken by a newer epoch"
	markWithdrawn           = "store: a beaten value was withdrawn"
	markSpent               = "store: a spent claim was taken back"
	markSifted              = "store: a backlog was sifted"
	markVouched             = "compact: needed vouching"
	markWaived              = "join: needed a waiver"
	markPassedForTorn       = "limit: a write was lost with the ends of both files of the log"
	markLost                = "store: a write was lost with every copy, and counted"
	markRecovered           = "store: a write that was given up turned up, and was listed"
	markOneAway             = "fault: one depot stayed away while the rest converged"
	markOrphaned            = "client: an edit outlived what it built on, and was quarantined"
	markDroppedUnlisted     = "limit: a dropped entry took a value that a lost change had replaced"
)

// Messages that faults lie in wait for.
const (
	logProposing = "proposing the next epoch"
	logFolded    = "folded a candidate"
	logCommitted = "epoch committed"
	logFetching  = "fetching an epoch"
	logFetched   = "fetched a snapshot"
	logSwapped   = "swapped to an epoch"
	logState     = "the node is "
	logFilling   = "filling a hole that no member can supply"
)

// logMarks are paths known by a phrase in the replica's log.
var logMarks = []struct{ phrase, mark string }{
	{logFolded, "compact: folded"},
	{logCommitted, "compact: counted a quorum"},
	{"cannot fold this cut", "compact: could not fold"},
	{"cannot vote", "compact: could not save a vote"},
	{"vote file is damaged", "compact: vote damaged"},
	{logFetched, "rejoin: fetched"},
	{logCalling, "homecoming: called"},
	{logHandedIn, "homecoming: a bundle handed in"},
	{logFoldedShard, "homecoming: a shard folded"},
	{logJoined, "homecoming: joined"},
	{logConfirmed, "homecoming: confirmed"},
	{logAbsentee, "homecoming: an absentee accepted"},
	{"announcing the next epoch", "compact: announced a hash"},
	{"handing in other depots' changes", "homecoming: a proxy's bundle"},
	{"dropped out of a homecoming", "homecoming: a folder dropped out"},
	{"giving up a homecoming", "homecoming: given up"},
	{"sent bad data", "transfer: blamed a peer"},
	{"old snapshot is damaged", "rejoin: base damaged"},
	{"cannot store a fetched snapshot", "rejoin: could not store"},
	{"cannot store neighbours' changes", "relay: could not store"},
	{"will not open", "store: snapshot would not open"},
	{"overlay was damaged on disk; it will", "store: overlay damage found at the start"},
	{"overlay was damaged on disk; it is", "store: overlay damage found while running"},
	{"have been mended", "store: log mended"},
	{"damage was found in the log", "store: log damaged"},
	{"damage was found in the own-writes log", "store: own-writes log damaged"},
	{logFilling, "store: a hole filled"},
	{"taking a new writer", "store: a new writer taken while running"},
	{"may have taken effect already", "store: receipts damaged"},
	{"serving reads only", "store: started on a failing disk"},
	{"purged the snapshot", "store: purged with no fold"},
	{"could not adopt", "store: could not adopt"},
	{"could not checkpoint", "store: could not checkpoint"},
}

// falseAlarms are never true inside the bounds that histories keep to, and the
// rest only on a disk that has rotted.
var (
	falseAlarms = []string{"two successors", "has forked", "where others proposed", "folded a shard differently"}
	rotAlarms   = []string{"damaged", "will not open"}
)

func stepMark(op, name string) string {
	area := "the folder"
	if i := slices.IndexFunc(areas, func(a string) bool { return strings.HasPrefix(name, a) }); i >= 0 {
		area = areas[i]
	}
	return "stopped at: " + area + " " + op
}

func refusalMark(code api.Code) string { return "client: refused as " + string(code) }
func opMark(op api.Op) string          { return "client: " + string(op) }

func repeatMark(restarted bool) string {
	if restarted {
		return "client: repeat recognised after a restart"
	}
	return "client: repeat recognised"
}

// count adds the figures of a run that has ended.
func (m Marks) count(s replica.Stats) {
	m["relay: runs received"] += int(s.Relay.RunsIn)
	m["relay: runs unpacked by a job"] += int(s.Relay.UnpackJobs)
	m["relay: abridged runs received"] += int(s.Relay.AbridgedRunsIn)
	m["relay: folded after a remainder"] += int(s.LateFolds)
	m["relay: stalled sources left"] += int(s.Relay.Stalls)
	m["homecoming: fell back on runs"] += s.Homecoming.FellBack
	m["hand-in: parcels taken"] += int(s.Parcels)
	m["lapsed: listed for another depot"] += int(s.Lapsed.StoodIn)
	m["lapsed: bytes of spools sent"] += int(s.Lapsed.Sent)
	m["lapsed: folded again as a custodian"] += int(s.Lapsed.Refolds)
	m["rejoin: ranges fetched"] += int(s.Rejoin.FetchedRanges)
	m["rejoin: refused a wrong piece"] += int(s.Rejoin.BadPieces)
}

// Missed lists the paths that a long series of histories should have reached, and did not.
func (m Marks) Missed() []string {
	want := []string{
		markStoppedInRecovery, markVoteInterrupted, markCommitHidden, markHeldUp, markWiped, markWipedBesideLaggards, markRolledBack, markRestored, markCloned, markNamesake, markDestroyed,
		markConverted, markCrossedFormats, markStayedMixed, markCameHome,
		markPostponed, markRestated, markSpilled, markScratchFailed, markOneAway, markLost, markServedOldEpoch, markOvertaken, markWithdrawn, markDropped, markDroppedShared, markReleased, markKeptAside, markDiscarded, markDisplaced, markRewritten, markSifted, markSpent, markVouched, repeatMark(false), repeatMark(true), opMark(opRetry), opMark(opDiscard),
	}
	counted := Marks{}
	counted.count(replica.Stats{})
	for mark := range counted {
		want = append(want, mark)
	}
	for _, l := range logMarks {
		want = append(want, l.mark)
	}
	for _, code := range []api.Code{api.CodeJoining, api.CodeRepairing, api.CodeKeysLost, api.CodeDiskFull, api.CodeDiskFailed} {
		want = append(want, refusalMark(code))
	}
	for _, how := range damageKinds {
		want = append(want, damageMark(how))
	}
	for _, area := range areas {
		if area != lapsed.Dir { // it is written too seldom. Its package's tests fail each call in turn
			want = append(want, stepMark("create", area), stepMark("write", area), stepMark("sync", area))
		}
	}
	slices.Sort(want)
	return slices.DeleteFunc(want, func(mark string) bool { return m[mark] > 0 })
}

// listener reads a depot's log.
type listener struct {
	d        *depot
	fetching bool
}

func (d *depot) logger() *slog.Logger { return slog.New(&listener{d: d}) }

func (l *listener) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || l.d.s.trace != nil
}
func (l *listener) WithAttrs([]slog.Attr) slog.Handler { return l }
func (l *listener) WithGroup(string) slog.Handler      { return l }

func (l *listener) Handle(_ context.Context, r slog.Record) error {
	d, s := l.d, l.d.s
	if s.trace != nil {
		line := r.Message
		for a := range r.Attrs {
			line += fmt.Sprint(" ", a)
		}
		s.tracef("%s| %s", d.Name, line)
	}
	if r.Level < slog.LevelInfo {
		return nil
	}
	says := func(phrase string) bool { return strings.Contains(r.Message, phrase) }
	mayFearLoss := d.disk.holed || d.disk.logWounded // a crash may have torn the log's other file
	speaksOfDamage := slices.ContainsFunc(rotAlarms, says)
	if slices.ContainsFunc(falseAlarms, says) || speaksOfDamage && !d.disk.rotten && !(d.disk.filesWounded && says("a file was damaged")) || says("LOST") && !mayFearLoss {
		s.failf("%s raises a false alarm: %s", d.Name, r.Message)
	}
	d.disk.alarmed = d.disk.alarmed || speaksOfDamage
	if state, said := strings.CutPrefix(r.Message, logState); said {
		d.changeState(state)
	}
	if r.Message == logFilling {
		var ends []clock.Dot
		for a := range r.Attrs {
			ends = append(ends, a.Value.Any().(clock.Dot))
		}
		d.holeFilled(ends[0].Writer, ends[0].Seq, ends[1].Seq)
	}
	for _, m := range logMarks {
		if says(m.phrase) {
			s.marks[m.mark]++
		}
	}
	if r.Message == logCommitted {
		r.Attrs(func(a slog.Attr) bool {
			if id, ok := a.Value.Any().(epoch.ID); ok {
				s.decided(id)
			}
			return true
		})
	}
	d.followHomecoming(r)
	if says(logFetched) {
		d.noteFetch()
	}
	if r.Message == logFetching && l.fetching {
		s.marks[markOvertaken]++
	}
	l.fetching = r.Message == logFetching || l.fetching && r.Message != logSwapped
	if strike := s.faults.ambushes[r.Message]; strike != nil {
		strike(d)
	}
	return nil
}
