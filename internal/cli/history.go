package cli

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func historyCommand() *cobra.Command {
	list := clientCommand(&cobra.Command{
		Use:   "list",
		Short: "List the histories, and the sites that are not known to record each",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		return printList(c, listed(c.node.Histories(ctx)), "NAME\tPREFIX\tKEEP\tWAITING FOR", func(h api.DeclaredHistory) []string {
			return []string{h.Name, h.Prefix, cmp.Or(h.Keep, "for ever"), describeUnrecording(h)}
		})
	})
	erase := clientCommand(&cobra.Command{
		Use:   "erase KEY",
		Short: "Erase all of one key's records until now, at every site",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, c *call) error {
		receipt, err := c.node.EraseHistory(ctx, c.args[0])
		if err != nil {
			return err
		}
		return c.result(receipt, "erased the history of %s", printable(c.args[0]))
	})
	drop := dropCommand("Stop recording a history; its records stay", (*client.Client).DeleteHistory)
	return parentCommand("history", "Record who changed documents, and what they said before", setHistoryCommand(), list, showHistoryCommand(), erase, drop)
}

func setHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set NAME PREFIX",
		Short:   "Have every node record its writes under a prefix",
		Example: "  tideline history set manifests manifest/ --keep 43800h",
		Args:    cobra.ExactArgs(2),
	}
	keep := cmd.Flags().String("keep", "", "how long each record lasts, as a `duration` (default for ever)")
	return clientCommand(cmd, func(ctx context.Context, c *call) error {
		h, err := c.node.PutHistory(ctx, c.args[0], api.HistorySpec{Prefix: c.args[1], Keep: *keep})
		if err != nil {
			return err
		}
		return c.result(h, "set %s; waiting for %s", h.Name, describeUnrecording(h))
	})
}

func describeUnrecording(h api.DeclaredHistory) string {
	return describeWaiting(api.Rule{WaitingFor: h.WaitingFor, Settled: h.WaitingFor != nil && len(h.WaitingFor) == 0})
}

func showHistoryCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "show KEY",
		Short: "List one key's records, oldest first, and say how far they are complete",
		Long:  "List one key's records, oldest first, and say how far they are complete. With --json, print the whole documents, and the times for each site.",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, c *call) error {
		all, err := c.node.History(ctx, c.args[0])
		if err != nil {
			return err
		} else if c.json {
			return printJSON(c.stdout, all)
		}
		defer noteCompleteness(c, &all)
		return printList(c, listed(all.Records, nil), "TIME\tNODE\tTOKEN\tACTOR\tOP\tAFTER\tLOST", func(r api.Record) []string {
			var lost string
			if len(r.Lost) > 0 {
				lost = r.Lost[0].Reason + " " + r.Lost[0].ID
			}
			return []string{r.Time.Format(time.RFC3339), r.Node, r.Token, r.Actor, string(r.Op), brief(r.After), lost}
		})
	})
}

func noteCompleteness(c *call, all *api.RecordPage) {
	if e := all.Erased; e != nil {
		c.notef("the records until %s were erased at %s", e.Time.Format(time.RFC3339), e.Node)
	}
	sites := slices.Sorted(maps.Keys(all.CompleteUntil))
	switch from, until, ok := all.Complete(); {
	case ok:
		last := slices.MinFunc(sites, func(a, b string) int { return all.CompleteUntil[a].Compare(all.CompleteUntil[b]) })
		c.notef("complete from %s until %s, after which %s may have more", from.Format(time.RFC3339), until.Format(time.RFC3339), last)
	case len(all.Silent) > 0:
		c.notef("not known to be complete: there is no word of this key's history from %s", someNames(all.Silent))
	default:
		c.notef("not known to be complete for all sites at any one time; --json gives the times for each")
	}
}
