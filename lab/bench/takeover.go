package bench

import (
	"fmt"
	"net/url"
	"time"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
)

// With [Scenario.Takeover], each depot that leaves has three holds, which it claimed before the outage.
// While it is away, depot 0 claims them in turn, and the compactions make that final. The old holder
// knows nothing of it, and makes one more kind of claim on each. All three must lose.
const holdPrefix = "hold/"

var staleClaims = []api.Op{api.Delete, api.Put, api.Patch}

func holdKey(depot int, op api.Op) string { return fmt.Sprint(holdPrefix, nameOf(depot), "/", op) }

func (d *depot) holdBody() []byte { return fmt.Appendf(nil, `{"by":%q}`, nameOf(d.index)) }

// eachHold calls f for the holds of the depots that a test picks, among those that leave.
func (d *depot) eachHold(picked func(holder int) bool, f func(key string, staleClaim api.Op) error) error {
	for holder := d.firstAway(); d.Takeover && holder < d.Spec.Depots; holder++ {
		for _, op := range staleClaims {
			if !picked(holder) {
				continue
			}
			if err := f(holdKey(holder, op), op); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *depot) isSelf(depot int) bool { return depot == d.index }

func (d *depot) takeHolds() error {
	return d.eachHold(d.isSelf, func(key string, _ api.Op) error {
		return d.write(time.Now(), api.Edit{Op: api.Put, Key: key, Doc: d.holdBody(), IfAbsent: true})
	})
}

// takeOver claims the holds of the depots that have just left.
func (d *depot) takeOver() error {
	justLeft := func(holder int) bool { return d.index == 0 && d.leavesInHour(holder) == d.hour }
	return d.eachHold(justLeft, func(key string, _ api.Op) error { return d.claimAgain(key, api.Patch) })
}

func (d *depot) useStaleHolds() error { return d.eachHold(d.isSelf, d.claimAgain) }

// claimAgain edits a hold, on condition that it is still as this node shows it.
func (d *depot) claimAgain(key string, op api.Op) error {
	doc, _, err := d.api.Get(d.ctx, key)
	if err != nil {
		return err
	}
	edit := api.Edit{Op: op, Key: key, IfMatch: api.Condition(doc.Version)}
	if op != api.Delete {
		edit.Doc = d.holdBody()
	}
	return d.write(time.Now(), edit)
}

func (d *depot) auditHolds() error {
	return d.eachHold(func(holder int) bool { return d.index == 0 && !d.seat.IsLost(holder) }, func(key string, op api.Op) error {
		doc, _, err := d.api.Get(d.ctx, key)
		if err != nil && api.CodeOf(err) != api.CodeNotFound {
			return err
		}
		if gjson.GetBytes(doc.Doc, "by").Str != nameOf(d.index) {
			d.broke(FinalIsFinal, "an epoch held this depot's claim to %s, and after a stale %s it is [%s]", key, op, doc.Doc)
			return nil
		}
		lost := 0
		err = d.quarantine(url.Values{"prefix": {key}}, func(entry api.QuarantineEntry) {
			if entry.Reason == api.ReasonLostClaim {
				lost++
			}
		})
		if err == nil && lost != 1 {
			d.broke(OneClaimStands, "the stale %s of %s has lost, and %d claims are listed", op, key, lost)
		}
		return err
	})
}
