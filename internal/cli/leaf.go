package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/daemon/urgent"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/internal/server/metrics"
)

// runningNode is a [node.Node], or an [urgent.Leaf].
type runningNode interface {
	metrics.Node
	httpapi.Leaf
	io.Closer
	Stuck() error
}

func (s *server) start() (runningNode, error) {
	if len(s.node.Leaf.Upstreams) > 0 && (len(s.urgent) > 0 || node.HasLane(s.node.DataDir)) {
		return urgent.Start(s.node, s.urgent)
	}
	return node.Start(s.node)
}

func (s *server) addLeafFlags(flags *pflag.FlagSet) {
	o := &s.node.Leaf
	// Cuts a site's traffic to what it can afford. Off because a leaf has no vote, is no copy of others' writes, and lags by its pace. Set it
	// at a ship, or any site whose link is thin or dear. See journal/270-leaves.md.
	flags.StringSliceVar(&o.Upstreams, "upstream", nil, "run as a leaf of the full node at this `address`; may be repeated, and one is used at a time")
	flags.DurationVar(&o.Pace, "pace", 0, fmt.Sprintf("at a leaf, the time between updates; a longer one costs fewer bytes (default %v, or %v at a partial leaf)", leaf.DefaultPace, leaf.DefaultPartialPace))
	// Holds the month's bill. Off because only the operator knows it. Set it on a metered link. See journal/271-a-monthly-budget.md.
	flags.Var((*trafficSize)(&o.MonthlyBytes), "monthly-budget", "at a leaf, the traffic to keep within, such as 60GB; updates slow down to fit")
	// Takes a hold across a full link of 64 kbit/s in a second or two, where it would wait for minutes. Off because those keys are
	// then as at a partial leaf, and cannot share a batch with others. Set it for a few small ones. See journal/273-urgent-prefixes.md.
	flags.StringArrayVar(&s.urgent, "urgent", nil, "at a leaf, a `prefix` whose changes wait for neither the pace nor other keys; may be repeated")
}

// checkLeaf refuses the settings that would seem to do what they do not. A leaf ignores the mesh's, so that it can share a config file with depots.
func checkLeaf(flags *pflag.FlagSet, o leaf.Options) error {
	useless, why := []string{"pace", "monthly-budget", "urgent"}, "is for a leaf, so it needs --upstream"
	if len(o.Upstreams) > 0 {
		useless, why = []string{"join-without-majority"}, "is for a full node, so it cannot go with --upstream"
	}
	for _, name := range useless {
		if flags.Changed(name) {
			return usagef("--%s %s", name, why)
		}
	}
	if flags.Changed("pace") && (o.Pace < leaf.LeastPace || o.Pace > leaf.LongestPace) {
		return usagef("--pace is from 100ms to 24h")
	}
	return nil
}

// trafficSize is a flag of bytes, in the units of a bill.
type trafficSize int64

func (s *trafficSize) Type() string   { return "size" }
func (s *trafficSize) String() string { return strconv.FormatInt(int64(*s), 10) }

func (s *trafficSize) Set(text string) error {
	for unit, bytes := range map[string]float64{"kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12, "kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40} {
		if n, ok := parseSize(text, unit, bytes); ok && n >= 1 {
			*s = trafficSize(n)
			return nil
		}
	}
	return errors.New("want a size such as 500MB or 60GB")
}

func printLeaf(table io.Writer, l *api.LeafStatus) {
	printRow(table, "upstream", cmp.Or(l.Upstream, "none"))
	printShare(table, l.Share)
	pace := seconds(l.PaceSeconds)
	if l.PaceSeconds > l.LeastPaceSeconds {
		pace += ", slowed from " + seconds(l.LeastPaceSeconds) + " by the budget"
	}
	printRow(table, "pace", pace)
	if !l.AsOf.IsZero() {
		printRow(table, "view", fmt.Sprintf("%s old, as of %s", seconds(l.AgeSeconds), l.AsOf.Format("2006-01-02 15:04:05 UTC")))
	}
	if u := l.Urgent; u != nil {
		printRow(table, "urgent", fmt.Sprintf("%s, %s old: %s", u.State, seconds(u.AgeSeconds), someNames(u.Prefixes)))
	}
	month := fmt.Sprintf("%s used, forecast %s", byteCount(l.MonthBytes), byteCount(l.ForecastBytes))
	if l.BudgetBytes > 0 {
		month += ", budget " + byteCount(l.BudgetBytes)
	}
	printRow(table, "this month", month)
}

func leavesCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "leaves",
		Short: "List the swarm's leaves, with details of those linked to this node",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		return printList(c, listed(c.node.Leaves(ctx)), "NAME\tLINK\tEPOCH\tPACE\tVIEW\tSENT\tALARMS", leafRow)
	})
}

func leafRow(l api.Leaf) []string {
	row := []string{l.Name, "not here", "-", "-", "-", "-", "-"}
	if l.Removed {
		row[1] = "removed"
	} else if l.Linked {
		row = []string{l.Name, l.Addr, fmt.Sprint(l.Epoch), seconds(l.PaceSeconds), "none", byteCount(l.SentBytes), cmp.Or(strings.Trim(fmt.Sprint(l.AlarmCodes), "[]"), "none")}
	}
	if l.AgeSeconds != nil {
		row[4] = seconds(*l.AgeSeconds) + " old"
	}
	return row
}
