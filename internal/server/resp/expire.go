package resp

import (
	"math"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// timeForm is how one command of the EXPIRE or TTL family writes a time.
type timeForm struct {
	unitMillis int64
	absolute   bool // since 1970, and not from now
}

var (
	inSeconds = timeForm{unitMillis: 1000}
	inMillis  = timeForm{unitMillis: 1}
	atSeconds = timeForm{unitMillis: 1000, absolute: true}
	atMillis  = timeForm{unitMillis: 1, absolute: true}
)

func (f timeForm) origin(now int64) int64 {
	if f.absolute {
		return 0
	}
	return now
}

// maxTTLMillis is the most that a duration can hold: about 292 years.
const maxTTLMillis = math.MaxInt64 / int64(time.Millisecond)

// clockSlackMillis keeps a time of day within that by the node's clock too, which need not be this machine's.
const clockSlackMillis = 24 * 3600_000

// expire is EXPIRE key time [NX] [XX] [GT] [LT], and its relatives. A time that has passed deletes the key.
func (f timeForm) expire(r *request, args []string) error {
	amount, ok := parseInteger(args[1])
	if !ok {
		return errNotInteger
	}
	latest := maxTTLMillis
	if f.absolute {
		latest += time.Now().UnixMilli() - clockSlackMillis
	}
	if amount > latest/f.unitMillis {
		return refusal("ERR invalid expire time")
	}
	allows, err := parseExpireOptions(args[2:])
	if err != nil {
		return err
	}
	// The step may be made much later, as at the end of a MULTI, so only the store knows the time.
	millis := max(amount, 0) * f.unitMillis
	step := store.Step{Key: args[0], Op: api.Patch, Doc: []byte("{}"), Expires: new(int64), Now: new(int64)}
	switch {
	case millis == 0:
		step.Op, step.Doc = api.Delete, nil
	case f.absolute:
		step.Until = millis
	default:
		step.TTL = api.TTL((time.Duration(millis) * time.Millisecond).String())
	}
	step.See = func(doc []byte) (bool, error) {
		changes := doc != nil && allows(*step.Expires, f.origin(*step.Now)+millis)
		r.boolean(changes)
		return changes, nil
	}
	r.addStep(step)
	return nil
}

// parseExpireOptions returns a test of a key's present deadline, which is zero if it has none, against the new one.
func parseExpireOptions(options []string) (allows func(old, wanted int64) bool, err error) {
	given := map[string]bool{}
	for _, option := range options {
		switch name := strings.ToUpper(option); name {
		case "NX", "XX", "GT", "LT":
			given[name] = true
		default:
			return nil, refusef("ERR Unsupported option %.64s", option)
		}
	}
	switch {
	case given["NX"] && len(given) > 1:
		return nil, refusal("ERR NX and XX, GT or LT options at the same time are not compatible")
	case given["GT"] && given["LT"]:
		return nil, refusal("ERR GT and LT options at the same time are not compatible")
	}
	return func(old, wanted int64) bool {
		if old == 0 {
			return !given["XX"] && !given["GT"]
		}
		tooEarly := given["GT"] && wanted <= old
		tooLate := given["LT"] && wanted >= old
		return !given["NX"] && !tooEarly && !tooLate
	}, nil
}

// ttl is TTL key, and its relatives.
func (f timeForm) ttl(r *request, args []string) error {
	const noKey, noDeadline = -2, -1
	deadline := new(int64)
	r.addStep(store.Step{Key: args[0], Expires: deadline, See: func(doc []byte) (bool, error) {
		switch {
		case doc == nil:
			r.integer(noKey)
		case *deadline == 0:
			r.integer(noDeadline)
		default:
			millis := max(*deadline-f.origin(r.clock.TimeOfDay().UnixMilli()), 0)
			r.integer((millis + f.unitMillis/2) / f.unitMillis)
		}
		return false, nil
	}})
	return nil
}

func persist(r *request, args []string) error {
	deadline := new(int64)
	r.addStep(store.Step{Key: args[0], Op: api.Patch, Doc: []byte("{}"), TTL: api.Persist, Expires: deadline, See: func(doc []byte) (bool, error) {
		changes := doc != nil && *deadline != 0
		r.boolean(changes)
		return changes, nil
	}})
	return nil
}
