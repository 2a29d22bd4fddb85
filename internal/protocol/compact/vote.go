package compact

import (
	"context"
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
	voteVersion = 2
)

// voteFile mirrors the one file that compaction keeps.
type voteFile struct {
	fs     vfs.FS
	record paxos.Record
	// value is the accepted proposal's, if known, so that others can still fold
	// it after every node has restarted.
	value *paxos.Value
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
		f.record, f.value, err = decodeVote(body)
	}
	switch {
	case errors.Is(err, vfs.ErrDamaged), errors.Is(err, wire.ErrMalformed):
		f.damaged = true
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("read this node's vote: %w", err)
	}
	return nil
}

func encodeVote(r paxos.Record, v *paxos.Value) []byte {
	if v == nil {
		return r.Append(nil)
	}
	return v.Append(r.Append(nil))
}

func decodeVote(body []byte) (paxos.Record, *paxos.Value, error) {
	r := wire.NewReader(string(body))
	record := paxos.ReadRecord(r)
	var value *paxos.Value
	if r.Len() > 0 {
		value = new(paxos.ReadValue(r))
	}
	if err := r.Done(); err != nil {
		return paxos.Record{}, nil, err
	}
	return record, value, nil
}

// resumeVote brings what is on disk into a new instance.
func (c *Compact) resumeVote() {
	if c.disk.record.Parent == c.parent && c.disk.value != nil {
		c.learnValue(*c.disk.value)
	}
	if c.disk.damaged && c.disk.lostIn.Number == 0 {
		c.disk.lostIn = c.parent
		c.log.Error(damagedAlarm, "epoch", c.parent)
	}
	c.applyStanding()
}

// votesLost reports whether this node may have voted in this instance and forgotten.
func (c *Compact) votesLost() bool {
	return c.disk.damaged && c.parent.Number <= c.disk.lostIn.Number
}

func (c *Compact) applyStanding() {
	switch {
	case c.standing == Vouched && c.parent.Number <= c.disk.lostIn.Number:
		// A genuine disk that has lost its vote is no better than an old one, so
		// the operator's word lets it vote, but cannot make that vote sure.
		c.node.SetStanding(Normal)
	case c.votesLost():
		c.node.SetStanding(Abstain)
	default:
		c.node.SetStanding(c.standing)
	}
}

// vote saves the next record, if one is due and the last is done.
func (c *Compact) vote(now time.Time) {
	failedLately := c.disk.err != nil && now.Sub(c.disk.failedAt) < errorPause
	if c.disk.saving || failedLately {
		return
	}
	record, due := c.node.Vote(c.holds)
	switch {
	case due && !c.shouldHangBack(record, now):
		c.save(record)
	case (c.disk.damaged || c.disk.err != nil) && !c.votesLost():
		// Otherwise the next writer would sit out this epoch too, or the alarm outlast its cause.
		c.save(c.node.Record())
	}
}

// shouldHangBack delays the promise of a node that has lost the snapshot it
// accepted. Its promise would force a candidate that perhaps nobody can supply,
// so the others get the chance to form a quorum without it.
func (c *Compact) shouldHangBack(r paxos.Record, now time.Time) bool {
	lostSnapshot := r.Accepted != paxos.Proposal{} && !c.holds(r.Accepted.Hash)
	return lostSnapshot && !c.seen.Drafted() && c.silence(now) < c.witnessTimeout()
}

func (c *Compact) save(record paxos.Record) {
	var value *paxos.Value
	if d := c.findDraft(record.Accepted.Value); d != nil {
		value = &d.value
	}
	c.disk.saving = true
	c.disk.attempt = record
	to, body := c.disk.fs, encodeVote(record, value)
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
		c.disk.record = record
		c.disk.value = value
		c.disk.damaged = false
		if c.instance != nil && c.parent == record.Parent {
			c.node.Saved(record)
		}
	})
}
