package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

const (
	pollEvery = 200 * time.Millisecond
	// namesShown keeps a swarm's 600 voters from filling the screen.
	namesShown = 10
)

func statusCommand() *cobra.Command {
	var wait bool
	var timeout time.Duration
	cmd := clientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show a node's state, epoch, neighbours and alarms",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, c *call) (err error) {
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		var status api.Status
		if wait {
			status, err = awaitCurrent(ctx, c)
		} else {
			status, err = c.node.Status(ctx)
		}
		if err != nil {
			return err
		}
		return printStatus(c, status)
	})
	// Tells when a disk may be given up. Off because it takes as long as the upload and 200 ms more, and does not return
	// while the node is cut off. Turn it on before replacing, restoring or closing a depot. The gain has not been measured.
	// See journal/bugs/current-depot-has-not-handed-over-its-writes.md.
	cmd.Flags().BoolVar(&wait, "wait", false, "return only once the node is current, its vote counts, and nothing that it had by then exists only there")
	cmd.Flags().DurationVar(&timeout, "timeout", 0, "give up after this long (default never)")
	return cmd
}

// handover follows a node until it is current and its vote counts, and all that it had by then is on another disk too.
// It cannot wait for nothing to be unshared, since that never holds at a busy depot.
type handover struct {
	writer string
	// since is when the node was first seen to be current, with its lists on two disks.
	// The word of where they are is a change too, so the changes are waited for last.
	since time.Time
	// seemsDone says that it is, by what other depots once said. They must then be asked afresh.
	seemsDone bool
}

func (h *handover) ask(ctx context.Context, node *client.Client) (api.Status, error) {
	if h.seemsDone {
		return node.ConfirmedStatus(ctx)
	}
	return node.Status(ctx)
}

// done takes a status that was asked for at some time.
func (h *handover) done(s api.Status, asked time.Time) bool {
	u := s.Unshared
	h.seemsDone = false
	switch {
	case (s.State != api.StateCurrent || s.Stale) && s.State != api.StatePaced || s.Compaction.Uncounted || len(u.Lists) > 0:
		h.since = time.Time{}
	case u.Alone:
		return true
	case h.since.IsZero() || s.Writer != h.writer:
		h.since, h.writer = time.Now(), s.Writer
	case u.Confirmed: // the answer was long in coming, and its age counts that time too
		h.seemsDone = u.Seconds <= time.Since(h.since).Seconds()
	default:
		h.seemsDone = u.Seconds <= asked.Sub(h.since).Seconds()
	}
	return h.seemsDone && u.Confirmed
}

func describeUnshared(u api.Unshared) string {
	var parts []string
	if u.Unsent > 0 {
		parts = append(parts, fmt.Sprintf("%d changes", u.Unsent))
	}
	if u.Changes > u.Unsent {
		parts = append(parts, fmt.Sprintf("perhaps %d changes that only depots out of touch have had", u.Changes-u.Unsent))
	}
	if u.Relayed > 0 {
		parts = append(parts, fmt.Sprintf("%d changes of other depots", u.Relayed))
	}
	if u.Superseded > 0 {
		parts = append(parts, fmt.Sprintf("%d superseded values", u.Superseded))
	}
	if u.Files > 0 {
		parts = append(parts, fmt.Sprintf("%d files", u.Files))
	}
	if u.Records > 0 {
		parts = append(parts, fmt.Sprintf("%d records of history", u.Records))
	}
	if len(u.Lists) > 0 {
		parts = append(parts, "perhaps the superseded lists of "+someNames(u.Lists))
	}
	switch {
	case u.Alone:
		return "everything, since there is no other depot"
	case len(parts) == 0:
		return "nothing"
	}
	return strings.Join(parts, "; ")
}

// awaitCurrent also waits for a node that has not started yet.
func awaitCurrent(ctx context.Context, c *call) (api.Status, error) {
	state, noted := "not answering", time.Now()
	var h handover
	for {
		asked := time.Now()
		status, err := h.ask(ctx, c.node)
		switch {
		case err == nil && h.done(status, asked):
			return status, nil
		case err == nil && h.seemsDone && status.Unshared.Files+status.Unshared.Records == 0:
			state = "asking whether another depot has everything"
		case err == nil && status.State == api.StateCurrent && status.Compaction.Uncounted:
			state = "waiting for its vote to count; restart no more voters"
			if status.Compaction.Stalled {
				state += ", and see the alarm in `tideline status`"
			}
		case err == nil && status.State == api.StateCurrent:
			state = "handing over " + describeUnshared(status.Unshared)
		case err == nil:
			state = describeState(status)
		case ctx.Err() != nil:
		case api.CodeOf(err) == api.CodeJoining || api.CodeOf(err) == api.CodeRepairing: // it cannot yet check a swarm-wide token
			state = string(api.CodeOf(err))
		case errors.Is(err, client.ErrUnreachable) || api.CodeOf(err) == api.CodeUnavailable:
			state = "not answering"
		default:
			return status, err
		}
		if time.Since(noted) >= progressEvery {
			noted = time.Now()
			c.notef("waiting: %s", state)
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return status, fmt.Errorf("the node is still %s: %w", state, ctx.Err())
		}
	}
}

func describeState(s api.Status) string {
	r := s.Rejoin
	if r == nil {
		return s.State
	}
	if r.RangesTotal == 0 && r.Bytes == 0 { // nothing is being fetched
		return fmt.Sprintf("%s (%s)", s.State, r.Phase)
	}
	left := ""
	if r.SecondsLeft > 0 {
		left = ", " + seconds(math.Ceil(r.SecondsLeft)) + " left"
	}
	what := "an update:"
	if r.RangesTotal > 0 {
		what = fmt.Sprintf("epoch %d: %d of %d ranges,", r.Target.Number, r.RangesDone, r.RangesTotal)
	}
	return fmt.Sprintf("%s (%s %s %s at %s/s%s)", s.State, r.Phase, what, byteCount(r.Bytes), byteCount(int64(r.BytesPerSecond)), left)
}

// describeReturn times each stage from the first that followed the outage. It is empty until there is one.
func describeReturn(stages []api.StageBegan) string {
	if len(stages) > 0 && stages[0].Stage == api.StageOffline {
		stages = stages[1:]
	}
	if len(stages) == 0 {
		return ""
	}
	first := stages[0]
	text := fmt.Sprintf("%s %s ago", first.Stage, seconds(math.Round(first.SecondsAgo)))
	for _, s := range stages[1:] {
		text += fmt.Sprintf(", %s +%.1fs", s.Stage, first.SecondsAgo-s.SecondsAgo)
	}
	return text
}

func printStatus(c *call, s api.Status) error {
	if c.json {
		return printJSON(c.stdout, s)
	}
	neighbours := make([]string, len(s.Neighbours))
	for i, n := range s.Neighbours {
		neighbours[i] = n.Name
	}
	table := newTable(c.stdout)
	printRow(table, "node", s.Node)
	printRow(table, "state", describeState(s))
	if s.Stage != "" {
		printRow(table, "stage", string(s.Stage))
	}
	if stages := describeReturn(s.LastReturn); stages != "" {
		printRow(table, "last return", stages)
	}
	if s.Epoch.Number > 0 {
		printRow(table, "epoch", epochName(s.Epoch))
		printRow(table, "stale", yesNo(s.Stale))
		printRow(table, "lag", seconds(s.LagSeconds))
		printRow(table, "only here", describeUnshared(s.Unshared))
		printRow(table, "voters", someNames(s.Voters))
	}
	if len(s.HeldBackBy) > 0 {
		printRow(table, "format", fmt.Sprintf("%d, until these are upgraded: %s", s.Format, someNames(s.HeldBackBy)))
	}
	if s.Leaf != nil {
		printLeaf(table, s.Leaf)
	} else {
		printRow(table, "neighbours", someNames(neighbours))
		printRow(table, "network", networkRole(s.Reachable))
	}
	if s.Files != nil {
		printRow(table, "files", describeFiles(s.Files))
	}
	if s.Leaves > 0 {
		printRow(table, "leaves", fmt.Sprint(s.Leaves))
	}
	printRow(table, "sent today", describeBytes(s.Traffic.Today.Sent))
	printRow(table, "received today", describeBytes(s.Traffic.Today.Received))
	printRow(table, "yesterday", describeUsage(s.Traffic.Yesterday))
	printRow(table, "last 30 days", describeUsage(s.Traffic.Last30Days))
	if v := s.Compaction; v.Promised+v.Accepted > 0 {
		printRow(table, "compaction", fmt.Sprintf("%d promised and %d accepted of %d needed; %d unsure", v.Promised, v.Accepted, v.Needed, v.Unsure))
	}
	if s.Homecoming != "" {
		printRow(table, "homecoming", strings.ReplaceAll(s.Homecoming, "_", " "))
	}
	if s.Compaction.Uncounted {
		printRow(table, "vote", "does not count yet")
	}
	if s.Compaction.Suspended > 0 {
		printRow(table, "suspended", fmt.Sprintf("%d voters that are away", s.Compaction.Suspended))
	}
	for i, alarm := range s.Alarms {
		if i < len(s.AlarmCodes) { // a node on an earlier release gives none
			alarm = fmt.Sprintf("[%s] %s", s.AlarmCodes[i], alarm)
		}
		printRow(table, "ALARM", alarm)
	}
	return table.Flush()
}

func networkRole(reachable bool) string {
	if reachable {
		return "hub"
	}
	return "dial-only"
}

func describeUsage(u api.Usage) string {
	return fmt.Sprintf("%s sent, %s received", byteCount(u.Sent.Total), byteCount(u.Received.Total))
}

func describeBytes(b api.Bytes) string {
	var parts []string
	for _, purpose := range b.Purposes() {
		parts = append(parts, strings.ReplaceAll(purpose.Name, "_", "-")+" "+byteCount(purpose.Bytes))
	}
	return fmt.Sprintf("%s (%s)", byteCount(b.Total), strings.Join(parts, ", "))
}

// byteCount uses powers of a thousand, as those who bill for links do.
func byteCount(bytes int64) string {
	if bytes < 1000 {
		return fmt.Sprintf("%d B", bytes)
	}
	scaled := float64(bytes) / 1000
	for _, unit := range []string{"kB", "MB", "GB"} {
		if scaled < 999.95 {
			return fmt.Sprintf("%.1f %s", scaled, unit)
		}
		scaled /= 1000
	}
	return fmt.Sprintf("%.2f TB", scaled)
}

func someNames(names []string) string {
	if len(names) == 0 {
		return "none"
	}
	if len(names) > namesShown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:namesShown], ", "), len(names)-namesShown)
	}
	return strings.Join(names, ", ")
}
