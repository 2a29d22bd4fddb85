package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
)

func fleetCommand() *cobra.Command {
	var states []string
	var upstream, order string
	cmd := clientCommand(&cobra.Command{
		Use:   "fleet [NAME...]",
		Short: "Show every depot and leaf: who is away or behind, and the month's bill",
		Long: `Show every depot and leaf, as any full node last heard of it, the worst first.
A dash stands for what is not known. A site that is away keeps its last bill.`,
		Args: cobra.ArbitraryArgs,
	}, func(ctx context.Context, c *call) error {
		compare, known := siteOrders[order]
		if !known {
			return usagef("--sort is worst, name or bill")
		}
		for _, state := range states {
			if !slices.Contains(api.SiteStates(), state) {
				return usagef("--state is one of %s", strings.Join(api.SiteStates(), ", "))
			}
		}
		fleet, err := c.node.Fleet(ctx)
		if err != nil {
			return err
		}
		for _, name := range slices.Concat(c.args, strings.Fields(upstream)) {
			if !slices.ContainsFunc(fleet.Sites, func(s api.Site) bool { return s.Name == name }) {
				return api.Errorf(api.CodeNotFound, "the swarm has no site named %q", name)
			}
		}
		sites := slices.DeleteFunc(fleet.Sites, func(s api.Site) bool {
			return len(c.args) > 0 && !slices.Contains(c.args, s.Name) || len(states) > 0 && !slices.Contains(states, s.State) || upstream != "" && s.Upstream != upstream
		})
		slices.SortStableFunc(sites, compare)
		err = printList(c, listed(sites, nil), "NAME\tKIND\tSTATE\tUPSTREAM\tHEARD\tUNSENT\tLEFT\tMONTH\tFORECAST\tHOLDS UP\tALARMS", func(s api.Site) []string {
			return siteRow(s, fleet.Time)
		})
		if len(sites) > 1 && !c.json {
			c.notef("%s", fleetSummary(sites))
		}
		if fleet.CutOff {
			c.notef("This node hears no majority, so it cannot tell who is away.")
		}
		return err
	})
	cmd.Flags().StringSliceVar(&states, "state", nil, "only the sites in this `state`, such as away; may be repeated")
	cmd.Flags().StringVar(&upstream, "upstream", "", "only the leaves that are linked to this `depot`, or last were")
	cmd.Flags().StringVar(&order, "sort", "worst", "the `order`: worst, name or bill")
	return cmd
}

var siteOrders = map[string]func(a, b api.Site) int{
	"name": func(a, b api.Site) int { return strings.Compare(a.Name, b.Name) },
	"bill": func(a, b api.Site) int { return cmp.Compare(b.ForecastBytes, a.ForecastBytes) },
	"worst": func(a, b api.Site) int {
		states := api.SiteStates()
		if order := slices.Index(states, a.State) - slices.Index(states, b.State); order != 0 {
			return order
		} else if !a.InTouch() {
			return a.LastHeard.Compare(b.LastHeard)
		}
		return cmp.Or(cmp.Compare(b.SecondsLeft, a.SecondsLeft), len(b.HoldsUp)+len(b.AlarmCodes)-len(a.HoldsUp)-len(a.AlarmCodes))
	},
}

func siteRow(s api.Site, now time.Time) []string {
	state, heard, unsent, left, month, forecast, alarms := s.State, "", "", "", "", "", ""
	if s.Stage != "" && s.Stage != api.StageLevel && string(s.Stage) != s.State {
		state += " (" + string(s.Stage) + ")"
	}
	if !s.LastHeard.IsZero() {
		heard = roughly(now.Sub(s.LastHeard)) + " ago"
	}
	if s.Unsent != nil {
		unsent = fmt.Sprint(*s.Unsent)
	}
	if s.UnsentFiles > 0 {
		unsent += fmt.Sprintf(" (files: %d)", s.UnsentFiles)
	}
	if s.SecondsLeft > 0 {
		left = seconds(s.SecondsLeft)
	}
	if s.MonthBytes > 0 {
		month, forecast = byteCount(s.MonthBytes), byteCount(s.ForecastBytes)
	}
	if s.BudgetBytes > 0 {
		forecast += " of " + byteCount(s.BudgetBytes)
	}
	if len(s.AlarmCodes) > 0 {
		alarms = alarmList(s.AlarmCodes)
	}
	row := []string{s.Name, s.Kind, state, s.Upstream, heard, unsent, left, month, forecast, strings.Join(s.HoldsUp, ","), alarms}
	for i := range row {
		row[i] = cmp.Or(row[i], "-")
	}
	return row
}

// roughly keeps the two largest units of a time that may be weeks.
func roughly(d time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case d >= day:
		return fmt.Sprintf("%dd%dh", d/day, d%day/time.Hour)
	case d >= time.Hour:
		return fmt.Sprintf("%dh%dm", d/time.Hour, d%time.Hour/time.Minute)
	}
	return d.Truncate(time.Second).String()
}

func fleetSummary(sites []api.Site) string {
	inState := map[string]int{}
	var month, forecast int64
	billed := 0
	for _, s := range sites {
		if inState[s.State]++; s.MonthBytes > 0 {
			month, forecast, billed = month+s.MonthBytes, forecast+s.ForecastBytes, billed+1
		}
	}
	var counts []string
	for _, state := range api.SiteStates() {
		if inState[state] > 0 {
			counts = append(counts, fmt.Sprint(inState[state], " ", state))
		}
	}
	text := fmt.Sprintf("%d sites: %s.", len(sites), strings.Join(counts, ", "))
	if billed > 0 {
		text += fmt.Sprintf(" The %d whose bills are known have used %s this month, and forecast %s.", billed, byteCount(month), byteCount(forecast))
	}
	return text
}
