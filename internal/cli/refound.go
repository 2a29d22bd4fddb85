package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/internal/daemon/node"
)

func refoundCommand() *cobra.Command {
	var dataDir, credentialFile string
	var beyond uint64
	cmd := command(&cobra.Command{
		Use:   "refound --data DIR --credential FILE",
		Short: "Start a new swarm from a survivor, when most voters are gone for good",
		Long: `Start a new swarm from a survivor, when most voters are gone for good. Run this once,
on the stopped survivor with the highest epoch, and start the others with serve
--follow and the ticket that it prints. They bring their writes with them.
Until the new swarm has compacted, a second run here prints the same ticket,
unless the folder has been restored or the machine rebooted. Use the last one.

Depots that do not follow are left in the old swarm, and there is no way back.
Writes never wait for a quorum, so there is time to read docs/runbooks/lost-majority.md.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		log := slog.New(slog.NewTextHandler(c.stderr, nil))
		ticket, err := node.Refound(ctx, dataDir, credentialFile, beyond, log)
		if err != nil {
			return err
		}
		c.notef("Refounded from epoch %d. Next, at every survivor: tideline serve ... --follow %s", ticket.From(), ticket)
		return c.result(map[string]string{"ticket": ticket.String()}, "%s", ticket)
	})
	cmd.Flags().Uint64Var(&beyond, "beyond", 0, "number the first epoch past this `epoch`, for a survivor that has taken part in another refounding")
	addDepotFlags(cmd, &dataDir, &credentialFile)
	return cmd
}
