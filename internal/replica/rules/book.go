// Package rules sets the swarm's rules, and finds out how far each has come. The store enforces them, by package rule.
//
// A rule spreads as any setting does. A site that has it says so in a *report*, which is one of the swarm's own
// documents, and names the site's writes from before. So reports outlast epochs and restarts, and nobody is polled.
// A node waits for a site until it holds both the report and those writes.
//
//	book.go        what clients ask for
//	report.go      the documents
//	reporter.go    when a site reports, and how a leaf has its upstream do so, with message.go
//	violations.go  the documents that break a rule
package rules

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/rule"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Settings is the group that holds the rules. Its document is [view.RulesKey].
const Settings = "rules"

// Book is one node's access to the rules. It is safe for concurrent use.
type Book struct {
	Front *front.Front
	Store *store.Store
}

// Put sets a rule for the whole swarm, or changes the one of that name. To set it as it is changes nothing.
func (b Book) Put(ctx context.Context, name string, spec api.RuleSpec) error {
	if err := rule.Validate(name, spec); err != nil {
		return err
	}
	return b.Front.ChangeSettings(ctx, Settings, func(settings map[string]string) (map[string]*string, error) {
		old, replaces := rulesAmong(settings)[name]
		switch {
		case replaces && rule.Says(old, spec):
			return nil, nil
		case !replaces && len(settings) >= api.MaxRules:
			return nil, api.Errorf(api.CodeConflict, "a swarm has at most %d rules", api.MaxRules)
		}
		return map[string]*string{name: new(rule.Setting{RuleSpec: spec, ID: b.NewID()}.Text())}, nil
	})
}

// rulesAmong takes the histories out of the settings.
func rulesAmong(settings map[string]string) map[string]string {
	maps.DeleteFunc(settings, func(name, _ string) bool { return strings.HasPrefix(name, rule.HistoryPrefix) })
	return settings
}

// NewID comes from the node's last change. Settings are changed one at a time, so no two have the same.
func (b Book) NewID() string {
	last := clock.Dot{Writer: b.Store.Writer()}
	last.Seq = b.Store.Seq(last.Writer)
	return fmt.Sprintf("%016x", xxh3.Hash(last.Append(nil)))
}

// Delete drops a rule from the whole swarm.
func (b Book) Delete(ctx context.Context, name string) error {
	return b.Front.ChangeSettings(ctx, Settings, func(settings map[string]string) (map[string]*string, error) {
		if _, ok := rulesAmong(settings)[name]; !ok {
			return nil, ErrNoSuch(name)
		}
		return map[string]*string{name: nil}, nil
	})
}

// ErrNoSuch is the answer about a rule that this node does not have.
func ErrNoSuch(name string) error {
	return api.Errorf(api.CodeNotFound, "no rule is named %.100q", name)
}

// List returns the rules by name, each with the sites that it waits for.
func (b Book) List(ctx context.Context) (list api.Rules, err error) {
	leave, err := b.Front.AwaitPageTurn(ctx)
	if err != nil {
		return list, err
	}
	defer leave()
	v, err := b.Front.View()
	if err != nil {
		return list, front.Problem(err)
	}
	defer v.Close()
	set, err := b.Store.Rules()
	if err != nil {
		return list, front.Problem(err)
	}
	list = api.Rules{Rules: []api.Rule{}, View: b.Front.Describe(v.Epoch())}
	for _, r := range set.Rules {
		list.Rules = append(list.Rules, api.Rule{Name: r.Name, RuleSpec: r.RuleSpec, View: list.View})
	}
	if len(set.Rules) == 0 || b.Store.IsPartial() { // which is sent no reports
		return list, nil
	}
	waiting, err := waitingFor(ctx, v, set.Rules)
	for i := range waiting {
		list.Rules[i].WaitingFor, list.Rules[i].Settled = waiting[i], len(waiting[i]) == 0
	}
	return list, front.Problem(err)
}

// waitingFor lists, for each rule, the sites from which a write that it has not checked may still come.
func waitingFor(ctx context.Context, v *view.View, rules []*rule.Rule) ([][]string, error) {
	members, err := roster.Read(ctx, v)
	if err != nil {
		return nil, err
	}
	sites, err := SitesOf(ctx, v, members)
	if err != nil {
		return nil, err
	}
	kept, err := readKept(ctx, v)
	if err != nil {
		return nil, err
	}
	waiting := make([][]string, len(rules))
	for i, r := range rules {
		waiting[i] = []string{}
		for _, site := range sites {
			m := members.Find(site)
			knowsNoRules := m.HasJoined() && m.Format < epoch.Format11 // even if it has reported, and was then put back to an earlier release
			if knowsNoRules || !slices.Contains(kept[site], r.ID) {
				waiting[i] = append(waiting[i], site)
			}
		}
	}
	return waiting, nil
}

// SitesOf names every depot and leaf that has not been removed, in order.
func SitesOf(ctx context.Context, v *view.View, members roster.Roster) ([]string, error) {
	var sites []string
	leaves, err := roster.ReadLeaves(ctx, v)
	for _, l := range leaves {
		sites = append(sites, l.Name)
	}
	for _, m := range members {
		if m.HasJoined() {
			sites = append(sites, m.Name)
		}
	}
	slices.Sort(sites)
	return slices.DeleteFunc(slices.Compact(sites), func(site string) bool { return members.Find(site).Removed }), err
}
