package files

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/keep"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// chosenKeepers is how many a swarm has if no depot offers. Uploads then find two while one is away.
const chosenKeepers = keep.Copies + 1

// SitesOf says who keeps the files: the depots that offer to, and as many others as it takes.
// Those are hubs if there are any, and otherwise the choice stays with depots that have files already.
func SitesOf(list roster.Roster) (sites keep.Sites) {
	var able []roster.Member
	depots, offers := 0, 0
	for _, m := range list {
		if sites.IsUsed = sites.IsUsed || m.Keeps; !m.Belongs() || m.IsDismissed() {
			continue
		}
		if depots++; m.Format >= epoch.Format11 {
			able = append(able, m)
			if m.Keeper {
				offers++
			}
		}
	}
	merit := func(m roster.Member) (merit uint64) {
		for _, has := range []bool{m.Keeper, m.Hub, m.Keeps} {
			if merit <<= 1; has {
				merit++
			}
		}
		return merit<<60 | xxh3.HashString(m.Name)>>4
	}
	slices.SortFunc(able, func(a, b roster.Member) int { return cmp.Compare(merit(b), merit(a)) })
	wanted := max(offers, keep.Copies)
	if offers == 0 {
		wanted = chosenKeepers
	}
	for i, m := range able {
		if i < wanted {
			sites.Keepers = append(sites.Keepers, keep.Keeper{Name: m.Name, Run: uint64(m.Writer)})
		} else if m.Keeps {
			sites.Others = append(sites.Others, m.Name)
		}
	}
	slices.SortFunc(sites.Keepers, func(a, b keep.Keeper) int { return strings.Compare(a.Name, b.Name) })
	sites.HasOneDepot = depots == 1
	return sites
}
