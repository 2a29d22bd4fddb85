package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/cli/ahead"
)

func getCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get KEY",
		Short: "Print a document",
		Long:  "Print a document. With --json, print its version, conflicts, quarantine entries and epoch too.",
		Args:  cobra.ExactArgs(1),
	}
	// Gives every grant so far. Off because it costs a round trip, and fails while the home is out of touch. Set it to
	// learn the outcome of a write that had no answer. See journal/221-homes.md.
	atHome := cmd.Flags().Bool("at-home", false, "ask the home of the key's zone")
	return clientCommand(cmd, func(ctx context.Context, c *call) error {
		get := c.node.Get
		if *atHome {
			get = c.node.GetAtHome
		}
		doc, view, err := get(ctx, c.args[0])
		c.noteIfStale(view)
		for _, conflict := range conflictsOf(doc) {
			c.notef("Conflict: %s", printable(conflict))
		}
		if doc.MoreConflicts > 0 {
			c.notef("Conflicts: %d more (see `tideline conflicts`)", doc.MoreConflicts)
		}
		for _, id := range doc.Quarantined {
			c.notef("Quarantined: %s (see `tideline quarantine`)", id)
		}
		if doc.Expires != nil {
			c.notef("Expires: %s", timestamp(*doc.Expires))
		}
		if doc.MoreQuarantined > 0 {
			c.notef("Quarantined: %d more", doc.MoreQuarantined)
		}
		if err != nil {
			return err
		}
		var indented bytes.Buffer
		if err := json.Indent(&indented, doc.Doc, "", "  "); err != nil {
			return err
		}
		return c.result(struct {
			api.Doc
			api.View
		}{doc, view}, "%s", &indented)
	})
}

func conflictsOf(doc api.Doc) (lines []string) {
	for _, field := range slices.Sorted(maps.Keys(doc.Conflicts)) {
		for _, c := range doc.Conflicts[field] {
			lines = append(lines, fmt.Sprintf("%s = %s by %s at %s", field, brief(c.Value), c.Node, timestamp(c.Time)))
		}
	}
	return lines
}

func scanCommand() *cobra.Command {
	var q api.Query
	var limit int
	cmd := clientCommand(&cobra.Command{
		Use:   "scan [PREFIX]",
		Short: "List documents in key order",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		q.Prefix = c.optional(0, "")
		return printDocs(c, q.After, limit, func(after string, limit int) (api.Page, error) {
			q.After = after
			q.Limit = limit
			return c.node.ScanPage(ctx, q)
		})
	})
	cmd.Flags().StringVar(&q.After, "after", "", "start just past this `key`")
	cmd.Flags().IntVar(&limit, "limit", 0, "the most documents to list (default all)")
	return cmd
}

// printDocs prints page after page, up to limit documents if that is above zero.
func printDocs(c *call, after string, limit int, read func(after string, limit int) (api.Page, error)) error {
	return printList(c, docsOf(c, pagesOf(after, limit, read)), "KEY\tDOCUMENT", func(d api.Doc) []string { return []string{d.Key, brief(d.Doc)} })
}

// allDocs yields the documents of every page of a list. It reads each page while the one before is in use.
func allDocs(ctx context.Context, c *call, prefix string, read func(context.Context, api.Query) (api.Page, error)) iter.Seq2[api.Doc, error] {
	return docsOf(c, ahead.Of(ctx, func(ctx context.Context) iter.Seq2[api.Page, error] {
		return pagesOf("", 0, func(after string, limit int) (api.Page, error) {
			return read(ctx, api.Query{Prefix: prefix, After: after, Limit: limit})
		})
	}))
}

// pagesOf ends at an error, or after limit documents if that is above zero.
func pagesOf(after string, limit int, read func(after string, limit int) (api.Page, error)) iter.Seq2[api.Page, error] {
	if limit <= 0 {
		limit = math.MaxInt
	}
	return func(yield func(api.Page, error) bool) {
		for left := limit; left > 0; {
			page, err := read(after, min(left, api.MaxPageLimit))
			if !yield(page, err) || err != nil || page.Next == nil {
				return
			}
			left -= len(page.Docs)
			after = *page.Next
		}
	}
}

// docsOf says so, once, if any page is stale.
func docsOf(c *call, pages iter.Seq2[api.Page, error]) iter.Seq2[api.Doc, error] {
	return func(yield func(api.Doc, error) bool) {
		noted := false
		for page, err := range pages {
			if !noted {
				c.noteIfStale(page.View)
				noted = page.Stale
			}
			for doc, err := range listed(page.Docs, err) {
				if !yield(doc, err) {
					return
				}
			}
		}
	}
}

func conflictsCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "conflicts",
		Short: "List the documents that have conflicts",
		Long:  "List the documents that have conflicts, with the values that do not show.\nTo settle a conflict, write that field.",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		return printList(c, allDocs(ctx, c, "", c.node.ConflictsPage), "KEY\tVALUES THAT DO NOT SHOW", func(d api.Doc) []string {
			return []string{d.Key, strings.Join(conflictsOf(d), "; ")}
		})
	})
}

func watchCommand() *cobra.Command {
	var opts client.WatchOptions
	var where string
	cmd := clientCommand(&cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "Print keys as they change, until interrupted",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		opts.Prefix = c.optional(0, "")
		opts.Where = json.RawMessage(where)
		var view api.View
		opts.Broken = func(err error) {
			view = api.View{} // so that it is printed again on the next connection
			fmt.Fprintf(c.stderr, "Changes are not being shown, until it has connected again: %v\n", err)
		}
		for event, err := range c.node.Watch(ctx, opts) {
			if ctx.Err() != nil {
				break // an interrupt is how a watch is meant to end
			}
			if err != nil {
				return err
			}
			if event.View != view {
				view = event.View
				c.notef("Epoch %s, stale: %s", epochName(view.Epoch), yesNo(view.Stale))
			}
			if event.Type == api.EventReset {
				c.notef("Reset: some changes were missed. Read afresh.")
			}
			if err := printEvent(c, event); err != nil {
				return err
			}
		}
		return nil
	})
	cmd.Flags().BoolVar(&opts.Docs, "docs", false, "print the documents too")
	cmd.Flags().StringVar(&where, "where", "", "print the documents that match this `selector`, and then keep them up to date")
	cmd.Flags().StringSliceVar(&opts.Fields, "fields", nil, "print only these `fields` of each document")
	cmd.Flags().StringVar(&opts.After, "after", "", "resume after the event with this `id`")
	return cmd
}

func printEvent(c *call, event api.Event) error {
	if c.json {
		return printJSON(c.stdout, event)
	}
	var lines bytes.Buffer
	for i, key := range event.Keys {
		lines.WriteString(printable(key))
		if event.Docs != nil {
			lines.WriteString("  " + describeChange(event.Docs[i]))
		}
		lines.WriteByte('\n')
	}
	_, err := lines.WriteTo(c.stdout)
	return err
}

func describeChange(change api.Changed) string {
	text := string(change.Doc.Doc)
	if change.Unmatched {
		text = "no longer matches"
	}
	if change.Deleted {
		text = "deleted"
	}
	if n := len(change.Conflicts); n > 0 {
		text += fmt.Sprintf("  conflicts=%d", n)
	}
	if n := len(change.Quarantined) + change.MoreQuarantined; n > 0 {
		text += fmt.Sprintf("  quarantined=%d", n)
	}
	return text
}
