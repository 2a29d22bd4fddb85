package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/cli/ahead"
)

func queryCommand() *cobra.Command {
	var search api.Search
	var limit int
	cmd := clientCommand(&cobra.Command{
		Use:   "query PREFIX [SELECTOR]",
		Short: "List the documents that match a Mango selector",
		Example: `  tideline query manifest/ '{"ship": "Ada", "tons": {"$gt": 5}}' --fields ship,tons
  tideline query box/ '{"state": "waiting"}' --sort arrived --limit 20`,
		Args: cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, c *call) error {
		search.Prefix = c.args[0]
		search.Where = json.RawMessage(c.optional(1, "{}"))
		var last api.Page
		err := printDocs(c, search.After, limit, func(after string, limit int) (_ api.Page, err error) {
			search.After = after
			search.Limit = limit
			last, err = c.node.QueryPage(ctx, search)
			return last, err
		})
		c.noteIfPartial(last.Partial)
		if err == nil && last.Next != nil && len(search.Sort) > 0 {
			c.notef("For more: --after %s", *last.Next)
		}
		return err
	})
	cmd.Flags().StringSliceVar(&search.Fields, "fields", nil, "print only these `fields` of each document")
	cmd.Flags().StringSliceVar(&search.Sort, "sort", nil, "order by these `fields`, which an index must have")
	cmd.Flags().BoolVar(&search.Descending, "descending", false, "reverse the order of --sort")
	cmd.Flags().StringVar(&search.After, "after", "", "start just past this `key`, or with --sort this cursor")
	cmd.Flags().IntVar(&limit, "limit", 0, "the most documents to list (default all)")
	return cmd
}

func totalsCommand() *cobra.Command {
	var q api.TotalsQuery
	cmd := clientCommand(&cobra.Command{
		Use:     "totals PREFIX [SELECTOR]",
		Short:   "Count documents, and add up their fields",
		Example: `  tideline totals box/ '{"state": "waiting"}' --group-by customer --sum tons`,
		Args:    cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, c *call) error {
		q.Prefix, q.Where = c.args[0], json.RawMessage(c.optional(1, "{}"))
		totals, err := c.node.Totals(ctx, q)
		if err != nil {
			return err
		} else if c.json {
			return printJSON(c.stdout, totals)
		}
		c.noteIfStale(totals.View)
		c.noteIfPartial(totals.Partial)
		headings := []string{printable(cmp.Or(q.GroupBy, "GROUP")), "COUNT"}
		for _, field := range q.Sum {
			headings = append(headings, printable(field))
		}
		return printList(c, listed(totals.Groups, nil), strings.Join(headings, "\t"), func(g api.Group) []string { return groupCells(q, g) })
	})
	cmd.Flags().StringVar(&q.GroupBy, "group-by", "", "make a group for each value of this `field`")
	cmd.Flags().StringSliceVar(&q.Sum, "sum", nil, "add up the numbers in these `fields`")
	return cmd
}

func groupCells(q api.TotalsQuery, g api.Group) []string {
	cells := []string{brief(g.Value), strconv.Itoa(g.Count)}
	if q.GroupBy == "" {
		cells[0] = "all"
	}
	for _, field := range q.Sum {
		cell := g.Sum[field].String()
		if without := g.NotNumbers[field] + g.Missing[field]; without > 0 {
			cell += fmt.Sprintf(" (%d with no number)", without)
		}
		cells = append(cells, cell)
	}
	return cells
}

func indexCommand() *cobra.Command {
	create := clientCommand(&cobra.Command{
		Use:     "create NAME PREFIX FIELD...",
		Short:   "Declare an index, which every node then builds",
		Example: "  tideline index create by-ship manifest/ ship tons",
		Args:    cobra.MinimumNArgs(3),
	}, func(ctx context.Context, c *call) error {
		index, err := c.node.PutIndex(ctx, c.args[0], api.IndexSpec{Prefix: c.args[1], Fields: c.args[2:]})
		if err != nil {
			return err
		}
		return c.result(index, "declared %s; `tideline index list` shows its progress", index.Name)
	})
	list := clientCommand(&cobra.Command{
		Use:   "list",
		Short: "List the indexes, and how far this node has built each",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		return printList(c, listed(c.node.Indexes(ctx)), "NAME\tPREFIX\tFIELDS\tSTATE\tBUILT", func(x api.Index) []string {
			return []string{x.Name, x.Prefix, strings.Join(x.Fields, ", "), x.State, fmt.Sprintf("%.0f%%", 100*x.Progress)}
		})
	})
	drop := dropCommand("Drop an index from every node", (*client.Client).DeleteIndex)
	return parentCommand("index", "Make queries faster, and let them sort", create, list, drop)
}

func dropCommand(short string, drop func(*client.Client, context.Context, string) error) *cobra.Command {
	return clientCommand(&cobra.Command{Use: "drop NAME", Short: short, Args: cobra.ExactArgs(1)}, func(ctx context.Context, c *call) error {
		if err := drop(c.node, ctx, c.args[0]); err != nil {
			return err
		}
		return c.result(map[string]string{"name": c.args[0]}, "dropped %s", c.args[0])
	})
}

func changesCommand() *cobra.Command {
	var since string
	var drop, list bool
	cmd := clientCommand(&cobra.Command{
		Use:   "changes [PREFIX]",
		Short: "Print the net change since a cursor, and the next cursor",
		Long:  "Print the net change since a cursor, and the next cursor. Without --since, print every document.\nWith --json, each line is one page.",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		if drop || list {
			return dropFeeds(ctx, c, list)
		}
		var last api.Changes
		for page, err := range ahead.Of(ctx, func(ctx context.Context) iter.Seq2[api.Changes, error] { return changesSince(ctx, c, since) }) {
			if err == nil {
				err = printChanges(c, page)
			}
			if err != nil {
				return err
			}
			last = page
		}
		c.noteIfStale(last.View)
		c.notef("Next time: --since %s", last.Next)
		return nil
	})
	cmd.Flags().StringVar(&since, "since", "", "the `cursor` that the last run printed")
	cmd.Flags().BoolVar(&list, "list", false, "name this node's feeds under the prefix (admin)")
	cmd.Flags().BoolVar(&drop, "drop", false, "end them, so that their readers start again (admin)")
	cmd.MarkFlagsMutuallyExclusive("since", "list", "drop")
	return cmd
}

func dropFeeds(ctx context.Context, c *call, dryRun bool) error {
	if !dryRun && len(c.args) == 0 {
		return usageError{errors.New(`--drop needs a prefix. With "" it drops every feed`)}
	}
	dropped, err := c.node.DropFeeds(ctx, c.optional(0, ""), dryRun)
	if err != nil {
		return err
	} else if dryRun {
		return c.result(dropped, "feeds: %q", dropped.Prefixes)
	}
	return c.result(dropped, "dropped %q", dropped.Prefixes)
}

// changesSince ends at an error, or with the page that has no more.
func changesSince(ctx context.Context, c *call, since string) iter.Seq2[api.Changes, error] {
	return func(yield func(api.Changes, error) bool) {
		for {
			page, err := c.node.Changes(ctx, c.optional(0, ""), since, api.MaxPageLimit)
			if !yield(page, err) || err != nil || !page.More {
				return
			}
			since = page.Next
		}
	}
}

func printChanges(c *call, page api.Changes) error {
	if c.json {
		return printBulk(c.stdout, page)
	}
	var lines strings.Builder
	for _, change := range page.Changes {
		text := brief(change.Doc)
		if change.Deleted {
			text = "deleted"
		}
		fmt.Fprintf(&lines, "%s  %s\n", printable(change.Key), text)
	}
	_, err := fmt.Fprint(c.stdout, lines.String())
	return err
}
