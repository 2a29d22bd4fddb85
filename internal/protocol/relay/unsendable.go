package relay

import (
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// unsendable is a span that the store holds and the codec has refused. Only a bug in a local write, or
// bad memory, could make one. The node goes on serving, and passes on all other writers' changes.
type unsendable struct {
	upTo    clock.Seq
	err     error
	retryAt time.Time
}

// unsendableRetry is the pause before such a writer's changes are read and packed again.
const unsendableRetry = 10 * time.Second

func (o *server) noteUnsendable(span crdt.Span, err error) {
	o.cfg.Log.Error("cannot encode changes for a neighbour", "writer", span.Writer, "error", err)
	o.writer(span.Writer).unsendable = unsendable{span.To, err, o.host.Now().Add(unsendableRetry)}
}

// abandon gives up a batch that could not be encoded. Its neighbour then asks again for what it lacks.
func (o *server) abandon(b *batch) {
	for _, span := range b.spans {
		if _, err := new(codec.Encoder).Append(nil, []crdt.Span{span}); err != nil {
			o.noteUnsendable(span, err)
		}
		for _, s := range o.writer(span.Writer).subscriptions {
			if s.peer == b.to && s.state == sending {
				s.cursor = min(s.cursor, span.From)
				s.lapse()
			}
		}
	}
}

// Alarms lists what an operator must look into, in plain words.
func (r *Relay) Alarms() (alarms []api.Alarm) {
	for _, w := range r.writers {
		if u := w.unsendable; u.upTo > r.cut[w.id] {
			alarms = append(alarms, api.Alarmf(api.AlarmChangesUnsendable, "this node cannot send the changes of writer %s, and keeps trying: %v. "+
				"Keep its disk, and take a backup. A compaction that is started here will carry them", w.id, u.err))
		}
	}
	return alarms
}
