package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/token"
)

func tokenCommand() *cobra.Command {
	list := clientCommand(&cobra.Command{
		Use:   "list",
		Short: "List the swarm-wide tokens",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		return printList(c, listed(c.node.Tokens(ctx)), "NAME\tROLE\tPREFIXES\tWRITES ONLY UNDER\tDEPOT", func(t api.Token) []string {
			return []string{t.Name, t.Role, cmp.Or(strings.Join(t.Prefixes, " "), "(all keys)"), strings.Join(t.WritePrefixes, " "), cmp.Or(t.Depot, "(any)")}
		})
	})
	revoke := clientCommand(&cobra.Command{
		Use:   "revoke NAME",
		Short: "End a swarm-wide token, at every depot",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, c *call) error {
		if err := c.node.RevokeToken(ctx, c.args[0]); err != nil {
			return err
		}
		return c.result(map[string]string{"name": c.args[0]}, "revoked %s", c.args[0])
	})
	return parentCommand("token", "Make and revoke tokens for the client API", newTokenCommand(), list, revoke)
}

func newTokenCommand() *cobra.Command {
	var file string
	var wanted api.Token
	cmd := clientCommand(&cobra.Command{
		Use:   "new NAME",
		Short: "Make a token, and print its secret",
		Long: `Make a token, and print its secret. Only a hash is kept, so the secret cannot be shown again.

Without --tokens the token is swarm-wide: a node makes it, and every depot honours it.
With --tokens it is added to that file, for the nodes that are given the file. They read
it again on SIGHUP. The first admin token is made so. To revoke one, delete its line.`,
		Example: "  tideline token new gate-app --role write --prefix gate/\n  tideline token new operator --role admin --tokens /etc/tideline/tokens",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *call) error {
		role, err := token.ParseRole(wanted.Role)
		if err != nil {
			return usageError{err}
		}
		wanted.Name = c.args[0]
		issued := wanted
		switch {
		case file == "":
			issued, err = c.node.IssueToken(ctx, wanted)
		case wanted.Prefixes != nil || wanted.WritePrefixes != nil || wanted.Depot != "":
			return usagef("only a swarm-wide token can be limited to prefixes or a depot: leave out --tokens")
		default:
			issued.Secret, err = token.Issue(file, wanted.Name, role)
		}
		if err != nil {
			return err
		}
		return c.result(issued, "%s", issued.Secret)
	})
	cmd.Flags().StringVar(&wanted.Role, "role", "", "read, write or admin")
	cmd.Flags().StringArrayVar(&wanted.Prefixes, "prefix", nil, "limit the token to keys that start with this `text`; may be repeated")
	cmd.Flags().StringArrayVar(&wanted.WritePrefixes, "write-prefix", nil, "limit its writes, and not its reads, to keys that start with this `text`; may be repeated")
	cmd.Flags().Func("depot", "have only the depot of this `name` honour it", func(name string) error {
		if wanted.Depot = name; name == "" {
			return errors.New("it is empty")
		}
		return nil
	})
	cmd.Flags().StringVar(&file, "tokens", "", "add it to this `file` of tokens, made if absent")
	require(cmd, "role")
	return cmd
}
