package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"tideline/internal/node"
)

func refoundCommand() *cobra.Command {
	var dataDir, credentialFile string
	cmd := &cobra.Command{
		Use:   "refound --data DIR --credential FILE",
		Short: "Start a new swarm from a survivor, when most voters are gone for good",
		Long: `Start a new swarm from a survivor, when most voters are gone for good. Run this once,
on the stopped survivor with the highest epoch, and start the others with serve
--follow and the ticket that it prints. They bring their writes with them.

Depots that do not follow are left in the old swarm, and there is no way back.
Writes never wait for a quorum, so there is time to read docs/runbooks/lost-majority.md.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			ticket, err := node.Refound(cmd.Context(), dataDir, credentialFile, log)
			if err != nil {
				return err
			}
			cmd.PrintErrf("Refounded from epoch %d. Next, at every survivor: tideline serve ... --follow %s\n", ticket.First-1, ticket)
			_, err = fmt.Fprintln(cmd.OutOrStdout(), ticket)
			return err
		},
	}
	addDepotFlags(cmd, &dataDir, &credentialFile)
	return cmd
}
