package compact

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

const (
	voteName    = "vote"
	voteVersion = 3
)

// voteFile mirrors the one file that compaction keeps.
type voteFile struct {
	fs     vfs.FS
	record paxos.Record
	seats  []epoch.Voter // of the record's term
	// forgotIn is the number of the last epoch in which this disk is known to have forgotten a vote.
	// It is saved, since an operator who vouches after a restart may know nothing of that.
	forgotIn uint64
	// value is the accepted proposal's, if known, so that others can still fold
	// it after every node has restarted.
	value *paxos.Value
	// absentFrom is the swarm's genesis if the record is an absentee's, and otherwise zero. Such a record has a value.
	absentFrom epoch.Hash
	// attempt is the last record written. Even if that failed, it may be what a
	// restart finds.
	attempt paxos.Record

	saving   bool
	err      error // of the last save
	failedAt time.Time

	// damaged means that the file holds nothing readable. What was lost were
	// votes on the successor of lostIn, the epoch that this writer started in.
	damaged bool
	lostIn  epoch.ID
}

func (f *voteFile) load(from vfs.FS) error {
	f.fs = from
	body, err := vfs.Load(from, voteName, voteVersion)
	if err == nil {
		err = f.decode(body)
	}
	switch {
	case errors.Is(err, vfs.ErrDamaged), errors.Is(err, wire.ErrMalformed):
		f.damaged = true
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("read this node's vote: %w", err)
	}
	return nil
}

func encodeVote(r paxos.Record, seats []epoch.Voter, forgotIn uint64, v *paxos.Value, absentFrom epoch.Hash) []byte {
	b := binary.AppendUvarint(epoch.AppendVoters(r.Append(nil), seats), forgotIn)
	if v == nil {
		return b
	}
	if b = v.Append(b); absentFrom == (epoch.Hash{}) {
		return b
	}
	return append(b, absentFrom[:]...)
}

func (f *voteFile) decode(body []byte) error {
	r := wire.NewReader(string(body))
	record, seats, forgotIn := paxos.ReadRecord(r), epoch.ReadVoters(r), r.Uvarint()
	var value *paxos.Value
	if r.Len() > 0 {
		value = new(paxos.ReadValue(r))
	}
	var absentFrom epoch.Hash
	if r.Len() > 0 {
		absentFrom = epoch.ReadHash(r)
	}
	if err := r.Done(); err != nil {
		return err
	}
	f.record, f.seats, f.forgotIn, f.value, f.absentFrom = record, seats, forgotIn, value, absentFrom
	return nil
}

// inThisTerm reports whether a record is about the term that the node is in.
func (c *Compact) inThisTerm(r paxos.Record) bool {
	return c.instance != nil && r.Parent == c.parent && r.Term == c.term.Number
}

// resumeVote brings what is on disk into a new instance.
func (c *Compact) resumeVote() {
	if c.inThisTerm(c.disk.record) && c.disk.value != nil {
		c.learnValue(*c.disk.value)
	}
	if c.disk.damaged && c.disk.lostIn.Number == 0 {
		c.disk.lostIn, c.disk.forgotIn = c.parent, forgotUpToNow
		c.log.Error(damagedAlarm, "epoch", c.parent)
	}
	c.applyTrust()
}

// votesLost reports whether this node is known to have lost whatever it said of this epoch's successor.
func (c *Compact) votesLost() bool { return c.parent.Number <= c.disk.lostIn.Number }

func (c *Compact) applyTrust() {
	if c.trust == Vouched && c.parent.Number <= c.disk.forgotIn {
		// A genuine disk that has lost its vote is no better than an old one.
		c.node.SetTrust(Normal)
	} else {
		c.node.SetTrust(c.trust)
	}
}

// vote saves the next record, if one is due and the last is done.
func (c *Compact) vote(now time.Time) {
	if !c.maySave(now) {
		return
	}
	record, due := c.node.Vote(c.canSupply)
	switch {
	case due && !c.shouldHangBack(record, now):
		c.save(record)
	case c.disk.damaged && !c.votesLost() || !c.disk.damaged && c.disk.err != nil:
		// Otherwise the alarm would outlast its cause.
		c.save(c.node.Record())
	case c.vacancyIsUnsaved():
		c.save(c.node.Record())
	}
}

func (c *Compact) maySave(now time.Time) bool {
	failedLately := c.disk.err != nil && now.Sub(c.disk.failedAt) < errorPause
	return !c.disk.saving && !failedLately && !c.isOvertaken()
}

// canSupply reports whether this node has what others need if the proposal is decided.
func (c *Compact) canSupply(p paxos.Proposal) bool {
	if p.Hash == paxos.NewTerm {
		return c.findDraft(p.Value) != nil
	}
	return c.holds(p.Hash)
}

// shouldHangBack delays the promise of a node that has lost the snapshot it
// accepted. Its promise would force a candidate that perhaps nobody can supply,
// so the others get the chance to form a quorum without it.
func (c *Compact) shouldHangBack(r paxos.Record, now time.Time) bool {
	lostSnapshot := r.Accepted != paxos.Proposal{} && !c.canSupply(r.Accepted)
	return lostSnapshot && !c.seen.Drafted() && c.silence(now) < c.witnessTimeout()
}

// disownDeadCandidate gives up an accept that would otherwise force every ballot to propose a snapshot
// which no longer exists. It waits until every voter has tried to get that one, and none could.
func (c *Compact) disownDeadCandidate(now time.Time) {
	record, last := c.node.Record(), c.unbuilt
	if c.draftsEpoch() && c.silence(now) >= c.ballotTimeout() { // its rescues could only show the same, and on a slow link take a minute
		last = c.seen
	}
	triedByAll := last.Named() && last.Promises.Count() == len(c.voters) && last.Accepts.Count() == 0
	lost := last.Proposal.Hash == record.Accepted.Hash && last.Ballot.Compare(record.Accepted.Ballot) > 0
	if !triedByAll || !lost || c.disk.saving || c.isOvertaken() || c.decided() || c.canSupply(record.Accepted) {
		return
	}
	c.log.Warn("giving up a candidate that this node has lost, and no other can supply", "epoch", c.candidate(record.Accepted.Hash))
	c.node.Disown()
	c.disownedIn = c.seen.Ballot
	c.disk.forgotIn = max(c.disk.forgotIn, c.parent.Number)
	c.save(c.node.Record())
}

func (c *Compact) save(record paxos.Record) {
	var value *paxos.Value
	if d := c.findDraft(record.Accepted.Value); d != nil {
		value = &d.value
	}
	c.disk.saving = true
	c.disk.attempt = record
	seats := c.term.Seats
	var absentFrom epoch.Hash
	if c.isAbsentee {
		absentFrom = c.cfg.Genesis()
	}
	to, body := c.disk.fs, encodeVote(record, seats, c.disk.forgotIn, value, absentFrom)
	var err error
	c.host.GoUrgently(func(context.Context) { err = vfs.Save(to, voteName, voteVersion, body) }, func() {
		if err != nil && c.disk.err == nil {
			c.log.Error("cannot vote", "epoch", record.Parent, "error", err)
		}
		c.disk.saving = false
		c.disk.err = err
		if err != nil {
			c.disk.failedAt = c.host.Now()
			return
		}
		c.disk.record, c.disk.seats, c.disk.value, c.disk.absentFrom = record, seats, value, absentFrom
		c.disk.damaged = false
		if c.inThisTerm(record) {
			c.node.Saved(record)
		}
	})
}
