package lapsed

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// Details is what a lapsed value says beside its JSON object.
type Details struct {
	// Final says that an epoch has taken the value. Until then its document is only hidden, and may come back.
	Final    bool
	Deadline time.Time
	TTL      time.Duration
	// Counters has a JSON pointer to each field that is increments alone.
	Counters []string
	// Beaten has one to each that did not show. Counts, which is known only until it is final, says that some field has increments in it.
	Beaten []string
	Counts bool
	// Pooled is [crdt.Lapsed.Pooled]. No change names all of such a value, so only Taken tells it from an equal one of another history.
	Pooled bool
	Taken  int64
	// incarnation is named in a retraction, and in a final value that its own writer did not create.
	incarnation clock.Dot
}

// These start the texts that are no counter's pointer, and retraction is the field of a value that [crdt.Lapsed.Retracts].
const beatenMark, countsMark, pooledMark, incarnationMark, retraction = "!", "+", "&", "@", "-"

// awaitedFor is how much longer a value stays listed if it may be an absent site's. An epitaph lasts as long.
const awaitedFor = 1024 * time.Hour

// ValueOf is how a list has it, but that [Keeper.List] adds to how long it is kept.
func ValueOf(key string, l crdt.Lapsed, final bool) segment.Value {
	v := segment.Value{Key: key, Value: string(l.Doc), Change: l.Change, Time: l.Time}
	b := wire.AppendVarint(wire.AppendVarint(wire.AppendBool(nil, final), l.TTL), l.Deadline-l.Time-l.TTL)
	for _, p := range l.Counters {
		b = wire.AppendString(b, p.Pointer())
	}
	for _, p := range l.Beaten {
		b = wire.AppendString(b, beatenMark+p.Pointer())
	}
	if l.Counts && !final {
		b = wire.AppendString(b, countsMark)
	}
	if l.Pooled {
		mark := pooledMark
		if l.Taken != 0 {
			mark += strconv.FormatInt(l.Taken, 36)
		}
		b = wire.AppendString(b, mark)
	}
	if l.Retracts || final && l.Incarnation.Writer != l.Change.Writer && l.Incarnation.Writer != 0 {
		b = wire.AppendString(b, string(l.Incarnation.Append([]byte(incarnationMark))))
	}
	if l.Awaited {
		v.Keep = awaitedFor
	}
	if l.Retracts {
		v.Field = retraction
	}
	if v.Details = string(b); len(l.Counters) > 0 { // a list shows equal values once, but equal increments add up
		v.Field = countersField(l.Change)
	}
	return v
}

// DetailsOf reads those of a value in a list of lapsed ones.
func DetailsOf(v *segment.Value) (d Details) {
	r := wire.NewReader(v.Details)
	d.Final = r.Bool()
	ttl := r.Varint()
	d.Deadline, d.TTL = time.UnixMilli(v.Time+ttl+r.Varint()).UTC(), time.Duration(min(ttl, maxTTL.Milliseconds()))*time.Millisecond
	for r.Len() > 0 && r.Err() == nil {
		switch text := r.Text(); {
		case text == countsMark:
			d.Counts = true
		case strings.HasPrefix(text, pooledMark):
			d.Pooled = true
			d.Taken, _ = strconv.ParseInt(text[len(pooledMark):], 36, 64) // or else it is unknown
		case strings.HasPrefix(text, incarnationMark):
			d.incarnation = clock.ReadDot(wire.NewReader(text[len(incarnationMark):]))
		case strings.HasPrefix(text, beatenMark):
			d.Beaten = append(d.Beaten, text[len(beatenMark):])
		default:
			d.Counters, d.Counts = append(d.Counters, text), true
		}
	}
	return d
}

// maxTTL is more than any write can ask for, and keeps a wrong clock's arithmetic within a [time.Duration].
const maxTTL = 200 * 365 * 24 * time.Hour

// Retracted returns a test, for the values of one key in one list, of whether each is a retraction or has been taken back by one.
func Retracted(ofKey []segment.Value) func(*segment.Value) bool {
	retractions := slices.DeleteFunc(ofKey, func(v segment.Value) bool { return v.Field != retraction })
	return func(v *segment.Value) bool {
		return v.Field == retraction || slices.ContainsFunc(retractions, func(r segment.Value) bool { return takesBack(&r, v) })
	}
}

func takesBack(r, v *segment.Value) bool {
	if r.Change.Writer != v.Change.Writer || r.Change.Seq < v.Change.Seq {
		return false
	}
	switch deleted, d := DetailsOf(r), DetailsOf(v); {
	case d.Pooled:
		return false
	case deleted.Deadline.UnixMilli() != 0:
		return deleted.Deadline.Equal(d.Deadline)
	case !d.Final: // its incarnation has not been forgotten
		return false
	case d.incarnation != clock.Dot{}:
		return d.incarnation == deleted.incarnation
	default:
		return r.Change == v.Change || deleted.incarnation.Writer == v.Change.Writer && deleted.incarnation.Seq <= v.Change.Seq
	}
}

// IsValue tells a lapsed value from a retraction, and from those of other lists.
func IsValue(v *segment.Value) bool {
	return v.Details != "" && (v.Field == "" || v.Field == countersField(v.Change))
}

func countersField(change clock.Dot) string { return "+" + change.String() }
