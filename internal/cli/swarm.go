package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"tideline/internal/credential"
)

func swarmCommand() *cobra.Command {
	return parentCommand("swarm", "Make a swarm's certificate authority, and enroll depots",
		&cobra.Command{
			Use:   "new DIR",
			Short: "Make the swarm's certificate authority",
			Long:  "Make the swarm's certificate authority. Keep DIR safe: whoever has it can enroll a depot.\nNo node needs it.",
			Args:  cobra.ExactArgs(1),
			RunE: func(cmd *cobra.Command, args []string) error {
				if err := credential.NewSwarm(args[0]); err != nil {
					return err
				}
				cmd.PrintErrf("Made the authority. Next: tideline swarm enroll %s NAME...\n", args[0])
				return nil
			},
		},
		&cobra.Command{
			Use:   "enroll DIR NAME...",
			Short: "Write DIR/NAME.pem, all that a depot needs to be let in",
			Long:  "Write DIR/NAME.pem, all that a depot needs to be let in.\nEnrolling a name again renews its credential.",
			Args:  cobra.MinimumNArgs(2),
			RunE: func(cmd *cobra.Command, args []string) error {
				dir, names := args[0], args[1:]
				replaced := map[string]string{}
				for _, name := range names {
					if old, err := credential.Load(filepath.Join(dir, name+".pem")); err == nil {
						replaced[name] = old.Identity().Serial
					}
				}
				if err := credential.Enroll(dir, names...); err != nil {
					return err
				}
				for _, name := range names {
					fmt.Fprintln(cmd.OutOrStdout(), filepath.Join(dir, name+".pem"))
					if serial := replaced[name]; serial != "" {
						cmd.PrintErrf("Once the depot has it, shut the old one out: tideline members revoke %s %s\n", name, serial)
					}
				}
				return nil
			},
		},
	)
}
