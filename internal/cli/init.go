package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"tideline/internal/node"
)

func initCommand() *cobra.Command {
	var cfg node.InitConfig
	var importFile string
	cmd := &cobra.Command{
		Use:   "init --data DIR --credential FILE [--import FILE]",
		Short: "Make a swarm's first epoch",
		Long: `Make a swarm's first epoch. Run this once, at one depot.
Every other depot starts with an empty folder, and joins through serve --peer.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if importFile != "" {
				in, err := openInput(importFile, cmd.InOrStdin())
				if err != nil {
					return err
				}
				defer in.Close()
				cfg.Import = in
			}
			id, err := node.Init(cmd.Context(), cfg)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "epoch %d %s\n", id.Number, id.Hash)
			cmd.PrintErrf("Next: tideline serve --data %s --credential %s\n", cfg.DataDir, cfg.CredentialFile)
			return nil
		},
	}
	addDepotFlags(cmd, &cfg.DataDir, &cfg.CredentialFile)
	cmd.Flags().StringVar(&importFile, "import", "", "start with the documents in this `file`, one {\"key\", \"doc\"} a line; - is standard input")
	return cmd
}

func addDepotFlags(cmd *cobra.Command, dataDir, credentialFile *string) {
	cmd.Flags().StringVar(dataDir, "data", "", "the node's data `folder`")
	cmd.Flags().StringVar(credentialFile, "credential", "", "the depot's `file` from swarm enroll")
	require(cmd, "data", "credential")
}
