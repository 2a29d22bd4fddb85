package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// The node's clients have a process of their own. In the fleet's, collecting its
// gigabytes of heap would delay them, and the node would get the blame.

// clientsOrder goes to that process, and clientsReport comes back: once empty, when
// the load has begun, and once more when it has ended.
type clientsOrder struct {
	URL      string
	Bookmark *Bookmark
}

type clientsReport struct {
	Bookmark *Bookmark
	Part     *Part
	// Late is how long the process itself took to wake.
	Late Histogram `json:",omitempty"`
}

// SoloClients is the main function of that process. It runs until in is closed.
func SoloClients(ctx context.Context, in io.Reader, out io.Writer) error {
	var order clientsOrder
	if err := json.NewDecoder(in).Decode(&order); err != nil || order.Bookmark == nil {
		return errors.Join(errors.New("only bench node can run this command"), err)
	}
	work, err := workload.New(order.Bookmark.Spec)
	if err != nil {
		return err
	}
	depot, reports := NewDepot(work, client.New(order.URL, client.WithRetryFor(0)), order.Bookmark), json.NewEncoder(out)
	load := depot.Start(ctx, LoadConfig{Start: time.Now(), Poll: time.Second, Traffic: func() (_, _ int64) { return 0, 0 }})
	report, due := clientsReport{Bookmark: order.Bookmark}, time.Now()
	err = alongside(ctx, func(context.Context) error {
		if err := reports.Encode(clientsReport{}); err != nil {
			return err
		}
		_, err := io.Copy(io.Discard, in)
		return err
	}, func(ctx context.Context) error {
		due = due.Add(10 * time.Millisecond)
		err := sleepUntil(ctx, due)
		report.Late.add(time.Since(due))
		return err
	})
	report.Part = load.Stop()
	return errors.Join(err, reports.Encode(report))
}

// withClients runs f while the node's clients read and write at the real rate.
func (s *solo) withClients(ctx context.Context, f func() error) (report clientsReport, err error) {
	argv := s.Clients
	if s.Crowded && s.CPU >= 0 {
		argv = append([]string{"taskset", "--cpu-list", fmt.Sprint(s.CPU)}, argv...)
	}
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Stderr = s.Progress
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return report, fmt.Errorf("start the clients: %w", err)
	}
	reports := json.NewDecoder(out)
	if err = errors.Join(json.NewEncoder(in).Encode(clientsOrder{s.node.URL, s.depot.bookmark}), reports.Decode(&report)); err == nil {
		err = f()
	}
	if err = errors.Join(err, in.Close(), reports.Decode(&report), cmd.Wait()); err == nil {
		s.depot.bookmark = report.Bookmark
	}
	return report, err
}
