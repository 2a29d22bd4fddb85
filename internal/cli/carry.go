package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/cli/fork"
	"github.com/tidewater-freight/tideline/internal/daemon/lists"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
)

func carryOverCommand() *cobra.Command {
	var from, fromToken, base string
	var dryRun bool
	cmd := clientCommand(&cobra.Command{
		Use:   "carry-over --from FORKED [--base COPY]",
		Short: "Bring the writes of a forked side over to this one",
		Long: `Bring every write of a swarm's forked side over to the side of --url.
What only that side changed is put, patched, deleted or incremented here. What both
changed, and what it had set aside, is kept under ` + fork.ListedPrefix + ` for you to settle.
Marks under ` + fork.MarkPrefix + ` make it safe to run again.

Both sides are unpacked in the temporary folder. Only the URLs that you give are dialled.`,
		Example: "  tideline carry-over --from https://oslo.example:7400 --url https://bergen.example:7400",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		counts := map[fork.Action]int{}
		run := fork.Carry{To: c.node, Now: nodesClock(ctx, c), DryRun: dryRun, Report: func(s fork.Step) error {
			counts[s.Action]++
			return c.result(s, "%s", strings.TrimSpace(fmt.Sprintf("%-11s %s  %s", s.Action, printable(s.Key), printable(s.Why))))
		}}
		var forked, then *node.Backup
		var err error
		if run.Sightings.Kept, err = c.checkKeptSide(ctx); err != nil {
			return err
		}
		isURL := strings.HasPrefix(from, "http://") || strings.HasPrefix(from, "https://")
		if isURL {
			forked, err = c.copyOf(ctx, c.another(from, fromToken))
		} else {
			forked, err = c.openCopy(ctx, from)
		}
		if err != nil {
			return fmt.Errorf("read the forked side: %w", err)
		}
		defer forked.Close()
		if run.Sightings.Source = forked.Node; isURL {
			if run.Sightings.Forked, err = c.another(from, fromToken).Members(ctx); err != nil {
				return fmt.Errorf("read the forked side's members: %w", err)
			}
		}
		lacks := func(owner string) error {
			return run.Report(fork.Step{Action: fork.ByHand, Key: "lists of " + owner, Why: "the forked side could not give them all; run this again once it can"})
		}
		aside, err := forked.KeptAside(ctx)
		for _, owner := range forked.Lacks {
			err = cmp.Or(err, lacks(owner))
		}
		if forked.Format() == epoch.Format8 && !isURL {
			c.notef("If %s is from 450e2491, its superseded values are left there. They are carried over from a running node.", from)
		} else if forked.Format() == epoch.Format8 && err == nil {
			aside, err = appendSuperseded(ctx, aside, c.another(from, fromToken), c.another(from, fromToken, client.WithRetryFor(0)), lacks)
		}
		if err != nil {
			return fmt.Errorf("read the forked side's lists: %w", err)
		}
		run.Aside = aside
		if base != "" {
			if then, err = c.openCopy(ctx, base); err != nil {
				return fmt.Errorf("read --base: %w", err)
			}
			defer then.Close()
			run.Base = then.View
		}
		kept, err := c.copyOf(ctx, c.node)
		if err != nil {
			return fmt.Errorf("read the kept side: %w", err)
		}
		defer kept.Close()
		if run.KeptAside, err = kept.KeptAside(ctx); err != nil {
			return fmt.Errorf("read the kept side's lists: %w", err)
		}
		run.Forked, run.Share, run.Urgent, run.Kept = forked.View, forked.Share, forked.Urgent, kept.View
		if err = run.Run(ctx); len(forked.Urgent) > 0 && (err == nil || errors.Is(err, fork.ErrNoFork)) {
			err = carryLane(ctx, &run, from, err != nil)
		}
		if errors.Is(err, fork.ErrNoFork) {
			return usageError{err}
		} else if err != nil {
			return fmt.Errorf("%w; it is safe to run the command again", err)
		}
		c.notef("%d created, %d patched, %d incremented and %d deleted. %d listed under %s, and %d to do by hand.", counts[fork.Created],
			counts[fork.Patched], counts[fork.Incremented], counts[fork.Deleted], counts[fork.Held], fork.ListedPrefix, counts[fork.ByHand])
		if len(run.Absent) > 0 {
			c.notef("Not known to be on either side: %q. Documents with increments are only listed, since those depots may bring them too. "+
				"Run this again once each is in touch here, or has been removed.", run.Absent)
		}
		if dryRun {
			c.notef("Nothing was changed.")
		}
		return nil
	})
	flags := cmd.Flags()
	flags.StringVar(&from, "from", "", "the API of a depot on the forked side, or a backup or stopped data folder of a depot or a leaf")
	flags.StringVar(&fromToken, "from-token", "", "an admin token for --from, if not the same as --token")
	flags.StringVar(&base, "base", "", "a backup or data folder from when the sides parted, for counters that both have compacted")
	flags.BoolVar(&dryRun, "dry-run", false, "only print what would be done")
	require(cmd, "from")
	return cmd
}

// carryLane follows a run for a leaf's folder. The two stores may be on different epochs, and if either has forked, both must be carried over.
func carryLane(ctx context.Context, run *fork.Carry, dataDir string, restIsLeft bool) error {
	lane, err := node.OpenFolder(ctx, filepath.Join(dataDir, node.LaneDir, node.LaneStoreDir))
	if err != nil {
		return fmt.Errorf("read the forked side's urgent keys: %w", err)
	}
	defer lane.Close()
	rest, keys, urgent := run.Forked, run.Share, run.Urgent
	run.Forked, run.Share, run.Urgent, run.IsKnownFork = lane.View, lane.Share, nil, !restIsLeft
	if err := run.Run(ctx); err != nil || !restIsLeft {
		return err
	}
	run.Forked, run.Share, run.Urgent, run.IsKnownFork = rest, keys, urgent, true
	return run.Run(ctx)
}

// openCopy opens a backup or a data folder, and changes neither.
func (c *call) openCopy(ctx context.Context, name string) (*node.Backup, error) {
	if info, err := os.Stat(name); err == nil && info.IsDir() {
		return node.OpenFolder(ctx, name)
	}
	return c.openBackup(ctx, name)
}

func (c *call) copyOf(ctx context.Context, depot *client.Client) (*node.Backup, error) {
	if _, err := depot.ScanPage(ctx, api.Query{Limit: 1}); err != nil { // unlike a backup, this waits for a depot that has only just started
		return nil, err
	}
	in, out := io.Pipe()
	defer in.Close()
	go func() { out.CloseWithError(depot.Backup(ctx, out)) }()
	return node.OpenBackup(ctx, c.meter(ctx, in))
}

// checkKeptSide refuses a node that is known to lack writes, and names the depots that may have more. It returns the members.
func (c *call) checkKeptSide(ctx context.Context) ([]api.Member, error) {
	status, err := c.node.Status(ctx)
	if err != nil || status.Stale {
		return nil, cmp.Or(err, error(api.Errorf(api.CodeUnavailable, "%s is stale, so it may lack writes of its own side. Name a depot that is current", status.Node)))
	}
	members, err := c.node.Members(ctx)
	if away := outOfTouch(members, status.Node); len(away) > 0 {
		c.notef("Out of touch: %q. Any of them that is not on the forked side may have writes that will lose to this.", away)
	}
	return members, err
}

// appendSuperseded asks for every depot's, since a backup has those of 450e2491 in a form that only a node reads.
// It asks just once for those of a depot that is out of touch.
func appendSuperseded(ctx context.Context, entries []lists.Copied, side, once *client.Client, lacks func(owner string) error) ([]lists.Copied, error) {
	members, err := side.Members(ctx)
	for _, m := range members {
		from := side
		if !m.InTouch {
			from = once
		}
		for entry, err := range from.QuarantineWhere(ctx, client.QuarantineFilter{Reason: api.ReasonSuperseded, Node: m.Name}) {
			if code := api.CodeOf(err); !m.InTouch && (code == api.CodeUnavailable || code == api.CodeNotFound) {
				err = lacks(m.Name)
			} else {
				entries = append(entries, lists.Copied{QuarantineEntry: entry})
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return entries, err
}
