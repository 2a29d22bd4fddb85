package metrics

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
)

// siteReporters is how many hubs report each site. All have the same word of it, so a few are enough.
const siteReporters = 3

// readFleet gives nothing at a leaf, or at a node that is joining.
func (s scraper) readFleet(ctx context.Context, out sink) error {
	members, err := s.node.Members(ctx)
	if fleet, refusal := s.node.Sites(ctx); err == nil && refusal == nil {
		out.fleet(fleet, shareOf(s.node.Name(), members))
	}
	return err
}

// shareOf says which sites a node reports. The hubs in touch stand in a ring, and each site's name picks a place on it.
// A node that none has dialled reports nothing, unless there is no hub.
func shareOf(name string, members []api.Member) func(site string) bool {
	hubs := slices.DeleteFunc(members, func(m api.Member) bool { return !m.Reachable || !m.InTouch })
	self := slices.IndexFunc(hubs, func(m api.Member) bool { return m.Name == name })
	return func(site string) bool {
		return len(hubs) == 0 || self >= 0 && (int(xxh3.HashString(site)>>33)+self)%len(hubs) < siteReporters
	}
}

func (out sink) fleet(fleet api.Fleet, isReported func(site string) bool) {
	inState := map[[2]string]int{}
	for _, s := range fleet.Sites {
		if inState[[2]string{s.Kind, s.State}]++; isReported(s.Name) {
			out.site(s, fleet)
		}
	}
	for _, kind := range []string{api.KindDepot, api.KindLeaf} {
		for _, state := range api.SiteStates() {
			out.gauge("tideline_fleet_sites", "The swarm's depots and leaves, by their state as this node knows it.", float64(inState[[2]string{kind, state}]), "kind", kind, "state", state)
		}
	}
}

// site leaves out what is not known.
func (out sink) site(s api.Site, fleet api.Fleet) {
	out.gauge("tideline_site_state", "1 for a site's state.", 1, "site", s.Name, "kind", s.Kind, "state", s.State)
	known := func(name, help string, isKnown bool, value float64) {
		if isKnown {
			out.gauge(name, help, value, "site", s.Name)
		}
	}
	known("tideline_site_silence_seconds", "The age of the latest word of a site.", !s.LastHeard.IsZero(), fleet.Time.Sub(s.LastHeard).Seconds())
	known("tideline_site_seconds_left", "An estimate of the rest of a site's fetch.", s.SecondsLeft > 0, s.SecondsLeft)
	known("tideline_site_month_bytes", "What a site's links have carried in this calendar month.", s.MonthBytes > 0, float64(s.MonthBytes))
	known("tideline_site_forecast_bytes", "What that is likely to come to.", s.ForecastBytes > 0, float64(s.ForecastBytes))
	if s.Unsent != nil {
		out.gauge("tideline_site_unsent", "A site's changes and files that may be on no other disk, once one has waited for five seconds.", float64(*s.Unsent), "site", s.Name)
	}
}
