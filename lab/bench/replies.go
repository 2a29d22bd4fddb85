package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
)

// With [Scenario.Replies], each depot that is cut off ends its backlog by creating a notice. Each depot
// that stayed edits that notice as soon as it shows. The edit then reaches some nodes long before the
// creation that it builds on, and must not hold back its writer's other writes, such as its beacon.
const noticePrefix = "notice/"

func (d *depot) postNotice() error {
	if !d.Replies || !d.leaves(d.index) {
		return nil
	}
	return d.write(time.Now(), api.Edit{Op: api.Put, Key: noticePrefix + nameOf(d.index), Doc: []byte(`{"posted":true}`)})
}

// reply returns once the depot has edited every notice.
func (d *depot) reply(a *activity) {
	answered := map[string]bool{}
	unanswered := func(depot int) bool { return d.leaves(depot) && !answered[noticePrefix+nameOf(depot)] }
	for slices.ContainsFunc(d.living(d.inTouch(d.index, -1)), unanswered) && sleep(a.ctx, d.poll()) {
		// A failed scan is tried again, and a failed write is on record as a refusal.
		_ = d.scan(a.ctx, noticePrefix, func(page api.Page, _ readStart) {
			for _, doc := range page.Docs {
				if !answered[doc.Key] {
					answered[doc.Key] = true
					err := d.write(time.Now(), api.Edit{Op: api.Patch, Key: doc.Key, Doc: fmt.Appendf(nil, `{%q:true}`, nameOf(d.index))})
					if err == nil {
						d.replied = append(d.replied, doc.Key)
					}
				}
			}
		})
	}
}

func (d *depot) auditReplies() error {
	for _, key := range d.replied {
		doc, _, err := d.api.Get(d.ctx, key)
		if err != nil {
			return err
		}
		if !gjson.GetBytes(doc.Doc, nameOf(d.index)).Bool() {
			d.broke(NothingLost, "%s lacks this depot's reply", key)
		}
	}
	return nil
}
