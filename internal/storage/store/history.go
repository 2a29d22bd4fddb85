package store

import (
	"cmp"
	"errors"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/rule"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Each step of a client's write to a key that has a history leaves a record, which is logged with the write.

// Records has those that are in no segment yet.
func (s *Store) Records() *record.Spool { return s.records }

// SaveRecords is [record.Spool.Save].
func (s *Store) SaveRecords() error { return s.records.Save(s.WritersSinceStart()) }

func (s *Store) openRecords() (err error) {
	if s.records, err = record.OpenSpool(s.cfg.FS); errors.Is(err, vfs.ErrDamaged) {
		s.Raise(api.Alarmf(api.AlarmDamageFound, "both copies of this node's latest records of history are damaged (%v), so its history is complete only from now. Check its disk", err))
		return nil
	}
	return err
}

// KnownRules is what [Store.Rules] last returned. It does no I/O.
func (s *Store) KnownRules() *rule.Set {
	if last := s.rules.last.Load(); last != nil {
		return last.set
	}
	return noRules
}

var errTooManyRecords = api.Errorf(api.CodeTooLarge, "the history of this write would have over %d MiB, since each edit's record has its whole document; split it", record.MaxSpoolBytes>>20)

// recording is one draft's records.
type recording struct {
	records     []record.Record
	recordBytes int
}

func jsonOf(s *crdt.State) []byte {
	if !s.Exists() {
		return nil
	}
	return s.JSON()
}

// addRecord follows the making of a step.
func (st *stage) addRecord(w *write, a *draft, s *step, before, after []byte) error {
	erasures, err := st.view.Erasures(s.key)
	if a.recordBytes += max(len(before), len(after)); a.recordBytes > record.MaxSpoolBytes {
		return errTooManyRecords
	}
	by := w.author
	if by == nil {
		by = new(record.AuthorOf(w.client))
	}
	r := record.Record{
		Key: s.key, Place: record.Place{Time: st.now, Edit: a.by.Dot}, KeepMillis: s.keepMillis, Follows: view.LastErasure(erasures),
		Node: st.store.cfg.Name, Token: by.Token, Actor: by.Actor, Op: string(s.op), Before: before, After: after,
	}
	if by.IsForwarded && by.Site != r.Node {
		r.Node, r.Via = by.Site, r.Node
	}
	if after == nil && before != nil && s.op == api.Patch { // it gave a deadline that had passed
		r.Op = string(api.Delete)
	}
	a.records = append(a.records, r)
	return cmp.Or(err, st.store.records.CheckRoom())
}

// addRecords is for a write that nothing can refuse any more.
func (st *stage) addRecords(records []record.Record, last clock.Dot) {
	if len(records) == 0 {
		return
	}
	st.bytes -= len(st.recorded)
	for i := range records {
		records[i].Last = last.Seq
		st.recorded = records[i].Append(st.recorded)
	}
	st.bytes += len(st.recorded)
	st.batch.Writes = record.Writes{Writer: last.Writer, First: cmp.Or(st.batch.First, last.Seq), Last: last.Seq}
	st.batch.Count += len(records)
}

// closeRecords goes before the stage is logged.
func (st *stage) closeRecords() {
	if st.batch.Count > 0 {
		st.batch.Entries = string(st.recorded)
		st.History = []record.Batch{st.batch}
	}
}
