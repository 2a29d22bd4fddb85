package lists

import (
	"context"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Restore writes a value afresh, and takes it off its list.
func (l *Lists) Restore(ctx context.Context, id ID, idempotencyKey string, inBulk bool) (api.Receipt, error) {
	// If this request has taken effect, the value is no longer listed, so its write cannot be made again.
	retry := store.KeptRetry{Errand: store.Errand{IdempotencyKey: idempotencyKey, Verb: "retry", ID: id.String()}, Key: id.Key(), InBulk: inBulk}
	if receipt, settled, err := l.Front.RecallErrand(ctx, retry.Errand); settled {
		return receipt, err
	}
	v, isConflict := l.findConflict(ctx, id)
	var listed []aside.Listed
	var err error
	if !isConflict {
		if listed, err = l.lookUp(ctx, id); err != nil {
			if receipt, settled, err := l.Front.RecallErrand(ctx, retry.Errand); settled {
				return receipt, err // an earlier attempt has got there meanwhile
			}
			return api.Receipt{}, err
		}
		v = listed[0].Value
	}
	if retry.Value, err = keptOf(id.list.Reason, &v); err != nil {
		return api.Receipt{}, err
	}
	if retry.Value.IsConflict = isConflict; isConflict {
		retry.MarksAmong = id.marksAmong
	}
	for i := range listed {
		retry.Marks = append(retry.Marks, listed[i].Mark())
	}
	if api.ZoneOf(retry.Key) != "" {
		return l.restoreAtHome(ctx, retry, listed)
	}
	receipt, err := l.Front.RetryKept(ctx, retry)
	if isConflict && api.CodeOf(err) == api.CodeNotFound {
		if _, stillIs := l.findConflict(ctx, id); !stillIs {
			return l.Restore(ctx, id, idempotencyKey, inBulk) // its depot may have just withdrawn it, to its list
		}
	}
	// If this fails the value merely stays listed, and the next retry ends up here again.
	if api.CodeOf(err) == api.CodeNotFound && !store.IsDryRun(ctx) {
		_ = l.Aside.Settle(listed) // it may have been retried as a conflict, before it was listed
	}
	return receipt, err
}

// marksAmong returns the marks that those of a document's conflicts would have which are at the id's place.
func (id ID) marksAmong(conflicts []crdt.Conflict) (marks []string) {
	for _, c := range conflicts {
		if v := (segment.Value{Key: id.Key(), Field: c.Path.Pointer(), Value: c.Value, Change: c.Dot}); v.Place() == id.place {
			marks = append(marks, (&aside.Listed{Value: v, List: id.list, Place: id.place}).Mark())
		}
	}
	return marks
}

// keptOf refuses a value that cannot be retried.
func keptOf(reason string, v *segment.Value) (crdt.Kept, error) {
	k := crdt.Kept{Doc: docOf(v), Change: v.Change, Time: v.Time}
	switch reason {
	case api.ReasonSuperseded:
		k.Incarnation = v.Beaten().Incarnation
	case api.ReasonLapsed:
		d := lapsed.DetailsOf(v)
		if !d.Final && d.Counts {
			return k, api.Errorf(api.CodeConflict, "its document may yet come back, and its increments would then count twice; retry it once it is final")
		}
		k.Lapsed, k.Counters, k.Beaten, k.Deadline, k.TTL = true, d.Counters, d.Beaten, d.Deadline.UnixMilli(), d.TTL.Milliseconds()
	default:
		return k, api.Errorf(api.CodeConflict, "that claim was released by its own depot, so there is nothing to retry; claim the key afresh, or discard the entry")
	}
	return k, nil
}
