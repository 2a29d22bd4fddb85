package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// These commands go by the list of members alone, so they also serve a node of the release before, as in an upgrade.

func vouchCommand() *cobra.Command {
	var all bool
	var except []string
	cmd := clientCommand(&cobra.Command{
		Use:   "vouch {NAME... | --all}",
		Short: "Declare restarted voters' disks genuine",
		Long: `Declare restarted voters' disks genuine, so that their votes count in full.
Never vouch for a disk that was restored, cloned or rolled back: it may have
forgotten a vote, and two epochs could then follow one.

--all passes over the depots that know their disks to be copies, or new, and those
whose release cannot say. None can know of a whole machine that was put back to a snapshot:
name those with --except.`,
	}, func(ctx context.Context, c *call) (err error) {
		names := c.args
		if all == (len(names) > 0) || !all && len(except) > 0 {
			return usagef("name the depots, or give --all and perhaps --except")
		}
		if all {
			if names, err = restartedVoters(ctx, c, except); err != nil {
				return err
			}
		}
		for _, name := range names {
			if err := c.node.Vouch(ctx, name); err != nil {
				return err
			}
			if err := c.result(map[string]string{"name": name}, "vouched for %s", name); err != nil {
				return err
			}
		}
		return nil
	})
	// Ends a stall of the whole fleet with one command. Off because a vouch is the operator's word, which must be given on purpose.
	// Turn it on when the alarm asks for it. See journal/150-suspending-absent-voters.md.
	cmd.Flags().BoolVar(&all, "all", false, "every voter that is in touch and has restarted")
	cmd.Flags().StringSliceVar(&except, "except", nil, "with --all, the `depots` whose disks were restored or replaced")
	return cmd
}

func restartedVoters(ctx context.Context, c *call, except []string) (names []string, err error) {
	members, err := membersWith(ctx, c, except)
	for _, m := range members {
		switch {
		case !m.Voter || m.Removed || !m.InTouch || m.Seat != api.SeatUnsure && m.Seat != "" || slices.Contains(except, m.Name):
		case m.Restored || m.State == api.StateJoining:
			c.notef("passed over %s, whose disk is a copy, or new", m.Name)
		case m.Seat == "":
			c.notef("passed over %s, since the depot that was asked runs a release that does not know whose disk is a copy. Ask an upgraded one, or vouch by name", m.Name)
		case m.NewestFormat <= int(epoch.Format8):
			c.notef("passed over %s, whose release cannot say whether its disk is a copy. If you know that it is not, vouch for it by name", m.Name)
		default:
			names = append(names, m.Name)
		}
	}
	if err == nil && len(names) == 0 {
		c.notef("no voter was vouched for")
	}
	return names, err
}

// membersWith lists the members, unless one of the names is misspelt.
func membersWith(ctx context.Context, c *call, names []string) ([]api.Member, error) {
	members, err := c.node.Members(ctx)
	for _, name := range names {
		if err == nil && !slices.ContainsFunc(members, func(m api.Member) bool { return m.Name == name }) {
			return nil, api.Errorf(api.CodeNotFound, "no member is named %q", name)
		}
	}
	return members, err
}

func canRestartCommand() *cobra.Command {
	var timeout time.Duration
	cmd := clientCommand(&cobra.Command{
		Use:   "can-restart NAME...",
		Short: "Check that some depots can restart together without stopping compaction",
		Long: `Check that some depots can restart together without stopping compaction: either
every voter is in touch with a sound disk, or those that go on running are enough to count them again.`,
		Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		for deadline := time.Now().Add(timeout); ; {
			members, err := membersWith(ctx, c, c.args)
			if err != nil {
				return err
			}
			restarting, spare := spareVoters(members, c.args)
			if restarting <= spare {
				return c.result(map[string]int{"voters": restarting, "spare": spare}, "yes: %d of these count as voters, and the swarm can spare %d", restarting, spare)
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("%d of these count as voters, and the swarm can spare only %d, so compaction would stop. "+
					"Restart fewer at a time, bring back depots that are away, or see to the disks that have alarms", restarting, spare)
			}
			select {
			case <-time.After(pollEvery):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	cmd.Flags().DurationVar(&timeout, "timeout", 0, "how long to wait for the answer to become yes")
	return cmd
}

// spareVoters counts the sure voters among the named depots, and how many sure voters may restart together.
func spareVoters(members []api.Member, names []string) (restarting, spare int) {
	sure, seats, allInTouch := 0, 0, true
	anyAway := slices.ContainsFunc(members, func(m api.Member) bool { return !m.InTouch && !m.Removed })
	for _, m := range members {
		if !m.Voter || m.Seat == api.SeatVacant {
			continue
		}
		present := m.InTouch && !m.Removed && m.State != api.StateJoining && !slices.ContainsFunc(m.AlarmCodes, keepsFromVoting)
		allInTouch = allInTouch && present
		if m.Seat != api.SeatSuspended {
			seats++
		}
		if present && (m.Seat == api.SeatSure || m.Seat == "") {
			sure++
			if slices.Contains(names, m.Name) {
				restarting++
			}
		}
	}
	if allInTouch && (seats > 1 || !anyAway) { // a sole voter that has restarted waits for every member
		return restarting, sure
	}
	return restarting, max(0, sure-(seats/2+1))
}

func keepsFromVoting(alarm api.AlarmCode) bool {
	return alarm == api.AlarmDiskFailed || alarm == api.AlarmDiskNearlyFull || alarm == api.AlarmCannotStore
}
