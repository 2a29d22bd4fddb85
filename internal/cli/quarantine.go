package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func quarantineCommand() *cobra.Command {
	cmd := listQuarantineCommand("quarantine")
	cmd.AddCommand(
		listQuarantineCommand("list"),
		countQuarantineCommand(),
		settleCommand(verdict{"retry", "retried", (*client.Client).Retry, (*client.Client).RetryWhere, (*client.Client).PreviewRetry},
			"Write entries' values afresh, swarm-wide; one that deletes, or writes over a claim, only if named by its id"),
		settleCommand(verdict{"discard", "discarded", (*client.Client).Discard, (*client.Client).DiscardWhere, (*client.Client).PreviewDiscard},
			"Drop entries and their values, swarm-wide"),
	)
	return cmd
}

func addFilterFlags(cmd *cobra.Command, filter *client.QuarantineFilter) *cobra.Command {
	cmd.Flags().StringVar(&filter.Prefix, "prefix", "", "only entries whose key starts with this `text`")
	cmd.Flags().StringVar(&filter.Reason, "reason", "", "only entries with this `reason`: "+strings.Join(api.Reasons, ", "))
	cmd.Flags().StringVar(&filter.Node, "node", "", "only the writes of the depot with this `name`")
	return cmd
}

func listQuarantineCommand(use string) *cobra.Command {
	var filter client.QuarantineFilter
	return addFilterFlags(clientCommand(&cobra.Command{
		Use:   use,
		Short: "List the writes held back because they raced a delete or a claim",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		if filter.Reason == "" {
			defer c.notef("Values that lost to a later write, or expired, are listed apart: add --reason superseded or --reason lapsed.")
		}
		return printList(c, c.node.QuarantineWhere(ctx, filter), "ID\tKEY\tREASON\tNODE\tTIME\tFINAL\tVALUES", func(e api.QuarantineEntry) []string {
			return []string{e.ID, e.Key, e.Reason, e.Node, timestamp(e.Time), yesNo(e.Final), effectOfRetry(e)}
		})
	}), &filter)
}

// effectOfRetry is what an entry holds back, and so what its retry would do.
func effectOfRetry(e api.QuarantineEntry) string {
	switch {
	case e.Deletes:
		return "(deletes the document)"
	case e.TTL != "":
		return fmt.Sprintf("%s (ttl %s)", brief(e.Doc), e.TTL)
	}
	return brief(e.Doc)
}

func countQuarantineCommand() *cobra.Command {
	var filter client.QuarantineFilter
	return addFilterFlags(clientCommand(&cobra.Command{
		Use:   "count",
		Short: "Count entries by reason, depot and prefix",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		counts, err := c.node.CountQuarantine(ctx, filter)
		if err != nil {
			return err
		}
		if c.json {
			return printJSON(c.stdout, counts)
		}
		table := newTable(c.stdout)
		printRow(table, "total", "", strconv.Itoa(counts.Total))
		printGroups := func(heading string, groups map[string]int) {
			largestFirst := func(a, b string) int { return cmp.Or(groups[b]-groups[a], strings.Compare(a, b)) }
			for _, name := range slices.SortedFunc(maps.Keys(groups), largestFirst) {
				printRow(table, heading, name, strconv.Itoa(groups[name]))
			}
		}
		printGroups("reason", counts.ByReason)
		printGroups("node", counts.ByNode)
		printGroups("prefix", counts.ByPrefix)
		return table.Flush()
	}), &filter)
}

// verdict is one of the two things that an operator can do with quarantine entries.
type verdict struct {
	verb, done string
	byID       func(*client.Client, context.Context, string, ...client.WriteOption) (api.Receipt, error)
	byFilter   func(*client.Client, context.Context, client.QuarantineFilter) (api.Settled, error)
	dryRun     func(*client.Client, context.Context, client.QuarantineFilter) (api.Settled, error)
}

func settleCommand(v verdict, short string) *cobra.Command {
	var filter client.QuarantineFilter
	var all, dryRun bool
	cmd := clientCommand(&cobra.Command{
		Use:     v.verb + " [ID...]",
		Short:   short,
		Example: "  tideline quarantine " + v.verb + " --reason deleted --node tromso --prefix dock/",
	}, func(ctx context.Context, c *call) error {
		byFilter := all || filter != client.QuarantineFilter{}
		if byFilter == (len(c.args) > 0) {
			return usagef("either name the entries by id, or select them with --prefix, --reason, --node or --all")
		}
		switch {
		case dryRun && !byFilter:
			return usagef("--dry-run goes with --prefix, --reason, --node or --all, and not with ids")
		case dryRun:
			return v.preview(ctx, c, filter)
		case byFilter:
			return v.settleSelected(ctx, c, filter)
		}
		return v.settleNamed(ctx, c)
	})
	cmd.Flags().BoolVar(&all, "all", false, "select every entry")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "say what would become of the selected entries, and change nothing")
	return addFilterFlags(cmd, &filter)
}

func (v verdict) settleNamed(ctx context.Context, c *call) error {
	for _, id := range c.args {
		receipt, err := v.byID(c.node, ctx, id)
		if err != nil {
			return fmt.Errorf("%s %s: %w", v.verb, id, err)
		}
		if err := c.result(receipt, "%s %s", v.done, id); err != nil {
			return err
		}
	}
	return nil
}

func (v verdict) preview(ctx context.Context, c *call, filter client.QuarantineFilter) error {
	outcome, err := v.dryRun(c.node, ctx, filter)
	if err != nil {
		return err
	}
	for _, refusal := range outcome.Refused {
		c.notef("%s would stay: %s", refusal.ID, refusal.Detail)
	}
	return c.result(outcome, "would %s %d, and leave %d", v.verb, outcome.Settled, len(outcome.Refused))
}

func (v verdict) settleSelected(ctx context.Context, c *call, filter client.QuarantineFilter) error {
	outcome, err := v.byFilter(c.node, ctx, filter)
	if err != nil {
		return fmt.Errorf("%s %d, and then: %w", v.done, outcome.Settled, err)
	}
	if err := c.result(outcome, "%s %d", v.done, outcome.Settled); err != nil {
		return err
	}
	for _, refusal := range outcome.Refused {
		c.notef("%s stays: %s", refusal.ID, refusal.Detail)
	}
	if len(outcome.Refused) > 0 {
		return fmt.Errorf("%d entries could not be %s", len(outcome.Refused), v.done)
	}
	return nil
}
