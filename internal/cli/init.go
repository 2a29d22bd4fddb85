package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

func initCommand() *cobra.Command {
	var cfg node.InitConfig
	var importFile string
	cmd := command(&cobra.Command{
		Use:   "init --data DIR --credential FILE [--import FILE]",
		Short: "Make a swarm's first epoch",
		Long: `Make a swarm's first epoch. Run this once, at one depot.
Every other depot starts with an empty folder, and joins through serve --peer.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		if err := cfg.Form.Check(); err != nil {
			return usageError{err}
		}
		if importFile != "" {
			in, err := openInput(importFile, c.stdin)
			if err != nil {
				return err
			}
			defer in.Close()
			cfg.Import = in
		}
		id, err := node.Init(ctx, cfg)
		if err != nil {
			return err
		}
		defer c.notef("Next: tideline serve --data %s --credential %s", cfg.DataDir, cfg.CredentialFile)
		defer c.notef("While this depot is the only voter, it needs `tideline members vouch` after each reboot, unless it is served with --never-put-back.")
		return c.result(map[string]api.Epoch{"epoch": view.APIEpoch(id)}, "epoch %d %s", id.Number, id.Hash)
	})
	addDepotFlags(cmd, &cfg.DataDir, &cfg.CredentialFile)
	cmd.Flags().StringVar(&importFile, "import", "", "start with the documents in this `file`, as import reads it; - is standard input")
	addFormFlags(cmd, &cfg.Form)
	return cmd
}

func addDepotFlags(cmd *cobra.Command, dataDir, credentialFile *string) {
	cmd.Flags().StringVar(dataDir, "data", "", "the node's data `folder`")
	cmd.Flags().StringVar(credentialFile, "credential", "", "the depot's `file` from swarm enroll")
	require(cmd, "data", "credential")
}
