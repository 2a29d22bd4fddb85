package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"tideline/internal/token"
)

func tokenCommand() *cobra.Command {
	var file, roleName string
	issue := &cobra.Command{
		Use:   "new NAME",
		Short: "Add a token to a file, and print its secret",
		Long: `Add a token to a file, and print its secret. The file keeps only a hash, so the
secret cannot be shown again. To revoke a token, delete its line.
A running node reads the file again on SIGHUP.`,
		Example: "  tideline token new gate-app --role write --tokens /etc/tideline/tokens",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			role, err := token.ParseRole(roleName)
			if err != nil {
				return usageError{err}
			}
			secret, err := token.Issue(file, args[0], role)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), secret)
			return err
		},
	}
	issue.Flags().StringVar(&file, "tokens", "", "the `file` of tokens, made if absent")
	issue.Flags().StringVar(&roleName, "role", "", "read, write or admin")
	require(issue, "tokens", "role")
	return parentCommand("token", "Make tokens for the client API", issue)
}
