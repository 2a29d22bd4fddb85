package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/internal/server/token"
)

func tokenCommand() *cobra.Command {
	var file, roleName string
	issue := command(&cobra.Command{
		Use:   "new NAME",
		Short: "Add a token to a file, and print its secret",
		Long: `Add a token to a file, and print its secret. The file keeps only a hash, so the
secret cannot be shown again. To revoke a token, delete its line.
A running node reads the file again on SIGHUP.`,
		Example: "  tideline token new gate-app --role write --tokens /etc/tideline/tokens",
		Args:    cobra.ExactArgs(1),
	}, func(_ context.Context, c *call) error {
		role, err := token.ParseRole(roleName)
		if err != nil {
			return usageError{err}
		}
		secret, err := token.Issue(file, c.args[0], role)
		if err != nil {
			return err
		}
		return c.result(map[string]string{"name": c.args[0], "role": role.String(), "secret": secret}, "%s", secret)
	})
	issue.Flags().StringVar(&file, "tokens", "", "the `file` of tokens, made if absent")
	issue.Flags().StringVar(&roleName, "role", "", "read, write or admin")
	require(issue, "tokens", "role")
	return parentCommand("token", "Make tokens for the client API", issue)
}
