package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
)

func outcomeCommand() *cobra.Command {
	var q api.OutcomeQuery
	var within time.Duration
	cmd := clientCommand(&cobra.Command{
		Use:   "outcome NAME [kept|lost|overwrote]",
		Short: "Show what became of a depot's writes, as after its return",
		Long: `Show what became of a depot's writes, as after its return. It works at any node.

  kept       its values that show now
  lost       its values that lost to a later write, a delete or a claim
  overwrote  other depots' values that lost to its writes, which had not seen them

With only a name, it counts all three. To bring a value back, give its id to quarantine retry.
The retry of a delete deletes the document as it is now.`,
		Example: "  tideline outcome tromso --within 4h\n  tideline outcome tromso lost --prefix crane/",
		Args:    cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, c *call) error {
		q.Node = c.args[0]
		q.Since = time.Now().Add(-within)
		if len(c.args) == 1 {
			return countOutcomes(ctx, c, q)
		}
		q.Outcome = c.args[1]
		return printList(c, outcomeValues(ctx, c, q), "KEY\tVALUE\tWRITTEN BY\tTIME\tFATE\tBEATEN BY\tID", func(v api.OutcomeValue) []string {
			value := effectOfRetry(api.QuarantineEntry{Doc: v.Doc, Deletes: v.Deletes, TTL: v.TTL})
			return []string{v.Key, value, v.Node, timestamp(v.Time), v.Fate, cmp.Or(v.By, "-"), cmp.Or(v.ID, "-")}
		})
	})
	cmd.Flags().DurationVar(&within, "within", 24*time.Hour, "only values written in this past `time`")
	cmd.Flags().StringVar(&q.Prefix, "prefix", "", "only keys that start with this `text`")
	return cmd
}

// outcomeValues yields the values of every page, and warns of the depots that could not be asked.
func outcomeValues(ctx context.Context, c *call, q api.OutcomeQuery) iter.Seq2[api.OutcomeValue, error] {
	return func(yield func(api.OutcomeValue, error) bool) {
		q.Limit = api.MaxPageLimit
		for {
			page, err := c.node.OutcomePage(ctx, q)
			for _, depot := range page.Unreached {
				fmt.Fprintf(c.stderr, "Left out: the superseded values of %s, which could not be reached.\n", depot)
			}
			for value, err := range listed(page.Values, err) {
				if !yield(value, err) {
					return
				}
			}
			if page.Next == nil {
				return
			}
			q.After = *page.Next
		}
	}
}

func countOutcomes(ctx context.Context, c *call, q api.OutcomeQuery) error {
	counts := map[string]int{}
	for _, outcome := range api.Outcomes {
		q.Outcome = outcome
		counts[outcome] = 0
		for _, err := range outcomeValues(ctx, c, q) {
			if err != nil {
				return err
			}
			counts[outcome]++
		}
	}
	return c.result(counts, "%s kept %d values, lost %d, and overwrote %d", q.Node, counts[api.OutcomeKept], counts[api.OutcomeLost], counts[api.OutcomeOverwrote])
}
