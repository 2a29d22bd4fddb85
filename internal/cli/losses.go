package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
)

func lossesCommand() *cobra.Command {
	cmd := clientCommand(&cobra.Command{
		Use:   "losses",
		Short: "List the acknowledged writes that damaged disks have lost",
		Long: `List the acknowledged writes that damaged disks have lost, anywhere in the swarm.
Each loss raises an alarm on every node until it is cleared.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		status, err := c.node.Status(ctx)
		return printList(c, listed(status.Losses, err), "ID\tNODE\tFOUND\tLOST\tSTRANDED\tWAITING FOR", lossRow)
	})
	cmd.AddCommand(clientCommand(&cobra.Command{
		Use:   "clear ID",
		Short: "End the alarm about a loss, swarm-wide",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, c *call) error {
		id := c.args[0]
		if err := c.node.ClearLoss(ctx, id); err != nil {
			return err
		}
		return c.result(map[string]string{"id": id}, "cleared %s", id)
	}))
	return cmd
}

func lossRow(l api.Loss) []string {
	lost := fmt.Sprint(l.Lost)
	if l.MaybeMore {
		lost += " or more"
	}
	return []string{l.ID, l.Node, l.Found.Format(time.RFC3339), lost, fmt.Sprint(l.Stranded), strings.Join(l.WaitingFor, " ")}
}
