package aside

import (
	"encoding/json"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

func TestAnOldCopyCountsUntilAnotherHasGoneFurther(t *testing.T) {
	for _, c := range []struct {
		carrier         string
		carried         []Edition
		isLost, standby bool
	}{
		{"owner", []Edition{{"a", 5}}, false, true},
		{"owner", []Edition{{"a", 5}}, true, false},
		{"owner", []Edition{{"a", 4}}, false, false},
		{"owner", []Edition{{"b", 9}}, false, false},
		{"other", []Edition{{"a", 5}}, false, false},
		{"other", []Edition{{"a", 6}}, false, true},
	} {
		e, copied := entry{id: segment.IDOf(nil), stage: carried}, []Edition{{"a", 5}}
		ch := change{}.name(e)
		ch.setEditions(originField+e.id.String(), copied)
		ch.setEditions(carrierField+"keeper", copied)
		ch.setEditions(carrierField+c.carrier, c.carried)
		read := func() *record {
			for field, text := range ch {
				if text == nil {
					delete(ch, field)
				}
			}
			doc, _ := json.Marshal(ch)
			r, err := parseRecord(List{api.ReasonSuperseded, "owner"}, doc, 0)
			if err != nil {
				t.Fatal(err)
			}
			return r
		}
		if c.isLost {
			read().recallStandbys(ch)
		}
		if r := read(); len(r.segments)+len(r.standby) != 1 || (len(r.standby) == 1) != c.standby {
			t.Errorf("%+v: it has %d segments, and %d on standby", c, len(r.segments), len(r.standby))
		}
	}
}
