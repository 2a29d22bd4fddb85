package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
)

func epochsCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "epochs",
		Short: "List the chain of epochs, oldest first",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		return printList(c, listed(c.node.Epochs(ctx)), "EPOCH\tHASH", func(e api.Epoch) []string {
			return []string{fmt.Sprint(e.Number), e.Hash}
		})
	})
}

func compactCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "compact",
		Short: "Fold the swarm's changes into a new epoch now",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		c.notef("Waiting for the voters to fold and agree.")
		epoch, err := c.node.Compact(ctx)
		if err != nil {
			return err
		}
		return c.result(api.Compacted{Epoch: epoch}, "committed epoch %s", epochName(epoch))
	})
}

func digestCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "digest",
		Short: "Print a fingerprint that is equal on nodes that have converged",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		digest, err := c.node.DigestWithExpired(ctx)
		if api.CodeOf(err) == api.CodeBadRequest { // an earlier build, whose digest always counts those
			digest, err = c.node.Digest(ctx)
		}
		if err != nil {
			return err
		}
		c.noteIfStale(digest.View)
		return c.result(digest, "%s", digest.Digest)
	})
}
