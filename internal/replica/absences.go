package replica

import (
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/codec"
)

const (
	// heardWithin is how much later than this node thinks a site may last have been sent anything.
	heardWithin = 5 * time.Minute
	// maxWritesBytes bounds one site's prefixes in a plan. More are replaced by what they have in common.
	maxWritesBytes = 256
)

// absences is [epoch.Plan.Absent] for a ballot at a time. The parent's list is the swarm's memory of when each site
// left, so the proposer need only know who is in touch now. A site that it is not sure of counts as absent.
func (r *Replica) absences(now int64) (all []epoch.Absence) {
	if r.manifest.Format.Before(epoch.Format11) {
		return nil
	}
	before := r.manifest.Absent
	for _, site := range r.fleet.List().Sites {
		a := epoch.Absence{Name: site.Name, Since: r.manifest.Time}
		i, wasAbsent := slices.BinarySearchFunc(before, site.Name, func(a epoch.Absence, name string) int { return strings.Compare(a.Name, name) })
		if wasAbsent {
			a = before[i]
		}
		isLevel := site.State == api.StateCurrent || site.State == api.StatePaced
		isPresent := site.Name == r.cfg.Store.Name || isLevel && (site.Unsent == nil || *site.Unsent == site.UnsentFiles)
		if a.Writes = r.writesOf(site); len(a.Writes) == 0 || isPresent && (!wasAbsent || a.IsBack) {
			continue
		}
		switch heard := site.LastHeard; {
		case isPresent: // its writes may have just missed this cut
		case site.InTouch() || heard.IsZero() && (!wasAbsent || a.IsBack):
			a.Until = now
		default:
			a.Until = max(a.Until, min(heard.Add(heardWithin).UnixMilli(), now))
		}
		a.IsBack = isPresent
		all = append(all, a)
	}
	return all
}

// writesOf is [epoch.Absence.Writes].
func (r *Replica) writesOf(site api.Site) []string {
	prefixes, isKnown := r.members.WritesOf(site.Name)
	if site.Kind != api.KindLeaf || !isKnown {
		return []string{""}
	} else if len(strings.Join(prefixes, "")) <= maxWritesBytes {
		return prefixes
	}
	first, last := prefixes[0], prefixes[len(prefixes)-1] // they are in order
	return []string{first[:min(codec.SharedPrefix(first, last), maxWritesBytes)]}
}
