package aside

import (
	"slices"
	"strconv"
	"strings"
)

// Every disk that had a list of the old format carries its own copy over, and the copies differ in age. An older one
// has values that have been settled since, and a needless one would make the list short while its disk is away.
//
// So a copy is on standby once another disk has carried all of its editions further, or the owner has as far. No read
// goes by it, and it is not owed. Its files stay until the owner has copied its own, in case those are lost first.
// Every node works this out from the catalog, so the order of the upgrades does not matter.

// These fields are followed by an edition's id, and have its serial number.
const (
	carrierField = "w " // then a depot that has carried that much
	originField  = "f " // then a segment that a depot other than the owner made of it
)

// origins is what those fields say, by their first two words.
type origins map[string][]Edition

func (o origins) note(field, serial string) {
	at := strings.LastIndexByte(field, ' ')
	o[field[:at]] = append(o[field[:at]], parseEdition(field[at+1:], serial))
}

func (c change) setEditions(of string, editions []Edition) {
	for _, e := range editions {
		c.set(of+" "+e.ID, strconv.FormatUint(e.Serial, 10))
	}
}

func (c change) dropEditions(of string, editions []Edition) {
	for _, e := range editions {
		c[of+" "+e.ID] = nil
	}
}

func goAsFar(editions, others []Edition) bool {
	return !slices.ContainsFunc(others, func(other Edition) bool {
		return other.Serial > 0 && !slices.ContainsFunc(editions, func(e Edition) bool { return e.ID == other.ID && e.Serial >= other.Serial })
	})
}

func (r *record) setAsideStandbys() {
	r.segments = slices.DeleteFunc(r.segments, func(e entry) bool {
		from := r.origins[originField+e.id.String()]
		for field, further := range r.origins {
			carrier, isCarrier := strings.CutPrefix(field, carrierField)
			if isCarrier && len(from) > 0 && goAsFar(further, from) && (carrier == r.Owner || !goAsFar(from, further)) {
				r.standby = append(r.standby, e.id)
				return true
			}
		}
		return false
	})
}

// dismissStandbys is for the owner, once all that it has is on enough disks.
func (a *Aside) dismissStandbys(d *duty, ch change) {
	isUnsafe := func(e entry) bool { return e.stage != merged && (!a.has(e.id) || !a.isKept(d, e.id)) }
	if len(d.standby) == 0 || d.Owner != a.name || slices.ContainsFunc(d.segments, isUnsafe) {
		return
	}
	for _, id := range d.standby {
		ch.drop(id) // its origin stays, in case a depot that has yet to hear of this names it again
	}
}

// recallStandbys is for a list of which some segments have been lost.
func (r *record) recallStandbys(ch change) {
	for field, editions := range r.origins {
		if strings.HasPrefix(field, carrierField) {
			ch.dropEditions(field, editions)
		}
	}
}
