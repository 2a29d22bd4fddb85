package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
)

func membersCommand() *cobra.Command {
	list := func(use string) *cobra.Command {
		return clientCommand(&cobra.Command{
			Use:   use,
			Short: "List the swarm's depots, how far behind each is, and its alarms",
			Args:  cobra.NoArgs,
		}, func(ctx context.Context, c *call) error {
			return printList(c, listed(c.node.Members(ctx)), "NAME\tADDRESS\tVOTER\tSTATE\tEPOCH\tLAG\tHEARD\tNETWORK\tVERSION\tDISK\tALARMS", memberRow)
		})
	}
	cmd := list("members")
	cmd.AddCommand(
		list("list"),
		removeCommand(),
		revokeCommand(),
		vouchCommand(),
		canRestartCommand(),
	)
	return cmd
}

func removeCommand() *cobra.Command {
	var force, unlisted bool
	cmd := clientCommand(&cobra.Command{
		Use:   "remove NAME",
		Short: "Shut a depot out of the swarm, for good",
		Long: `Shut a depot out of the swarm. The writes already received from it stay.
It stops being a voter at the next epoch, and its name cannot be used again.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, c *call) error {
		name := c.args[0]
		remove := c.node.RemoveMember
		if unlisted {
			remove = c.node.BarName
		} else if force {
			remove = c.node.ForceRemoveMember
		}
		var refusal *api.Error
		if err := remove(ctx, name); errors.As(err, &refusal) && refusal.Code == api.CodeConflict && !unlisted {
			return usagef("%v (--force)", err)
		} else if err != nil {
			return err
		}
		return c.result(map[string]string{"name": name}, "removed %s", name)
	})
	// Shuts a depot out without asking the voters, who can take 25 s to refuse. Off because it can leave the swarm unable to
	// compact. Turn it on for a stolen depot while no majority is in touch. See
	// journal/bugs/concurrent-removals-end-compaction.md.
	cmd.Flags().BoolVar(&force, "force", false, "even if the voters that are left are no majority, or no majority is in touch")
	// Shuts out a credential that was never used. Off because a misspelt name would pass for a removal. Turn it on for such
	// a credential alone. It has no gain to measure. See journal/bugs/unused-credential-cannot-be-revoked.md.
	cmd.Flags().BoolVar(&unlisted, "unlisted", false, "the depot is enrolled, and has never joined")
	return cmd
}

func revokeCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "revoke NAME SERIAL",
		Short: "Shut out one of a depot's certificates, swarm-wide",
		Long: `Shut out one of a depot's certificates, swarm-wide. The depot stays a member.
Renew its credential first: swarm enroll then prints the old serial number.`,
		Args: cobra.ExactArgs(2),
	}, func(ctx context.Context, c *call) error {
		name, serial := c.args[0], c.args[1]
		if err := c.node.Revoke(ctx, name, serial); err != nil {
			return err
		}
		return c.result(map[string]string{"name": name}, "revoked certificate %s of %s", serial, name)
	})
}

func memberRow(m api.Member) []string {
	voter := yesNo(m.Voter)
	if m.Seat != "" && m.Seat != api.SeatSure {
		voter = string(m.Seat)
	}
	release := cmp.Or(m.Release, "-")
	disk := "-"
	if m.DiskBytes > 0 {
		disk = fmt.Sprintf("%d%% of %.0f GB", m.DiskUsedPercent, float64(m.DiskBytes)/1e9)
	}
	switch {
	case m.Removed:
		return []string{m.Name, m.Addr, voter, "removed", "-", "-", "-", "-", "-", "-", "-"}
	case m.LastHeard.IsZero():
		return []string{m.Name, m.Addr, voter, api.StateOffline, "-", "-", "never", "-", release, disk, alarmList(nil)}
	case !m.InTouch:
		m.State = api.StateOffline // what it last said may no longer be true
	}
	heard := seconds(max(0, time.Since(m.LastHeard).Seconds())) + " ago"
	return []string{m.Name, m.Addr, voter, m.State, fmt.Sprint(m.Epoch), seconds(m.LagSeconds), heard, networkRole(m.Reachable), release, disk, alarmList(m.AlarmCodes)}
}

func alarmList(codes []api.AlarmCode) string {
	if codes == nil {
		return "unknown"
	}
	names := make([]string, len(codes))
	for i, code := range codes {
		names[i] = string(code)
	}
	return cmp.Or(strings.Join(names, ","), "none")
}
