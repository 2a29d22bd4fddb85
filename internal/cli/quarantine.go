package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func quarantineCommand() *cobra.Command {
	list := func(use string) *cobra.Command {
		return clientCommand(&cobra.Command{
			Use:   use,
			Short: "List the writes held back because they raced a delete or a claim",
			Args:  cobra.NoArgs,
		}, func(ctx context.Context, c *call) error {
			return printList(c, c.node.Quarantine(ctx), "ID\tKEY\tREASON\tNODE\tTIME\tFINAL\tVALUES", func(e api.QuarantineEntry) []string {
				return []string{e.ID, e.Key, e.Reason, e.Node, timestamp(e.Time), yesNo(e.Final), brief(e.Doc)}
			})
		})
	}
	cmd := list("quarantine")
	cmd.AddCommand(
		list("list"),
		settleCommand("retry", "retried", "Write entries' values afresh, swarm-wide", (*client.Client).Retry),
		settleCommand("discard", "discarded", "Drop entries and their values, swarm-wide", (*client.Client).Discard),
	)
	return cmd
}

type settleMethod func(*client.Client, context.Context, string, ...client.WriteOption) (api.Receipt, error)

func settleCommand(name, done, short string, settle settleMethod) *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   name + " ID...",
		Short: short,
		Args:  cobra.MinimumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		for _, id := range c.args {
			receipt, err := settle(c.node, ctx, id)
			if err != nil {
				return fmt.Errorf("%s %s: %w", name, id, err)
			}
			if err := c.result(receipt, "%s %s", done, id); err != nil {
				return err
			}
		}
		return nil
	})
}
