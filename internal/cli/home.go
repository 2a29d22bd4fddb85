package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
)

func homeCommand() *cobra.Command {
	cmd := clientCommand(&cobra.Command{
		Use:   "home",
		Short: "Manage the zones, in which a conditional write is final at once",
		Long: `The keys under @home/NAME/ are a zone. Only its home, at first the depot NAME,
writes to them, and other nodes forward. So a conditional write there is final
at once, even while the home is cut off. See docs/homes.md.`,
		Args: cobra.NoArgs,
	}, listZones)
	cmd.AddCommand(openZoneCommand(), moveZoneCommand(), clientCommand(&cobra.Command{
		Use:   "list",
		Short: "List the zones and their homes",
		Args:  cobra.NoArgs,
	}, listZones))
	return cmd
}

func listZones(ctx context.Context, c *call) error {
	return printList(c, listed(c.node.Homes(ctx)), "ZONE\tHOME\tSTATE\tTERM", func(z api.Zone) []string {
		return []string{z.Name, z.Home, string(z.State), fmt.Sprint(z.Term)}
	})
}

func openZoneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open NAME",
		Short: "Open a zone, at its home",
		Long: `Open a zone, at its home. Documents that already have its keys join it.

Run this again after that depot's disk has been replaced, copied or restored,
once you are sure that the earlier disk will never run again.`,
		Args: cobra.ExactArgs(1),
	}
	// Brings back a zone whose home is gone. Off because it is the one step that can undo a grant. Set it once that
	// depot has been removed. See journal/222-which-disk-is-the-home.md.
	takeOver := cmd.Flags().Bool("take-over", false, "succeed a home that has been removed; any of its grants that turn up later are quarantined")
	return clientCommand(cmd, func(ctx context.Context, c *call) error {
		open := c.node.OpenHome
		if *takeOver {
			open = c.node.TakeOverHome
		}
		z, err := open(ctx, c.args[0])
		if err != nil {
			return err
		}
		c.notef("If its machine reboots while it is cut off, the home needs `tideline members vouch`, unless it is served with --never-put-back.")
		return c.result(z, "the zone %s is %s, and its home is %s", z.Name, z.State, z.Home)
	})
}

func moveZoneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move NAME --to DEPOT",
		Short: "Hand a zone to another depot, at its present home",
		Args:  cobra.ExactArgs(1),
	}
	to := cmd.Flags().String("to", "", "the `depot` that is to be its home")
	return clientCommand(cmd, func(ctx context.Context, c *call) error {
		if *to == "" {
			return usagef("say with --to which depot is to be its home")
		}
		z, err := c.node.MoveHome(ctx, c.args[0], *to)
		if err != nil {
			return err
		}
		if z.State != api.ZoneOpen {
			c.notef("The zone takes no writes until %s has heard of the move.", z.Home)
		}
		return c.result(z, "the zone %s is %s, and its home is %s", z.Name, z.State, z.Home)
	})
}
