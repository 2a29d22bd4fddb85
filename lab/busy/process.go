package busy

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

// A process is a real node.
type process struct {
	pid    int
	client *client.Client
}

// start runs a node until ctx ends. The group fails if it exits sooner.
func (m Machine) start(ctx context.Context, g *errgroup.Group, data, credential, logFile string, flags ...string) (process, error) {
	log, err := os.Create(logFile)
	if err != nil {
		return process{}, err
	}
	defer log.Close()
	node := exec.CommandContext(ctx, "taskset", append([]string{
		"--cpu-list", strconv.Itoa(m.CPU), m.Binary, "serve", "--data", data, "--credential", credential,
		"--api", m.APIAddr, "--listen", m.PeerAddr, "--compact-every", "0",
	}, flags...)...)
	node.Stdout, node.Stderr, node.Env = log, log, []string{"PATH=" + os.Getenv("PATH")}
	if err := node.Start(); err != nil {
		return process{}, err
	}
	g.Go(func() error {
		if err := node.Wait(); ctx.Err() == nil {
			said, _ := os.ReadFile(logFile)
			return fmt.Errorf("the node exited by itself (%v); its log ends:\n%s", err, said[max(0, len(said)-2000):])
		}
		return nil
	})
	return process{node.Process.Pid, m.newClient()}, nil
}

func (p process) awaitServing(ctx context.Context, isApart func() bool) error {
	for deadline := time.Now().Add(patience); ctx.Err() == nil; sleepUntil(ctx, time.Now().Add(200*time.Millisecond)) {
		status, err := p.client.Status(ctx)
		if err == nil && status.State != api.StateJoining && !isApart() {
			return nil
		}
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("the node is %q, and does not serve with all its neighbours", status.State), err)
		}
	}
	return ctx.Err()
}

// used is the node's seconds of processor time, and its peak of memory.
func (p process) used() (seconds float64, peakBytes uint64, _ error) {
	proc, err := procfs.NewProc(p.pid)
	if err != nil {
		return 0, 0, err
	}
	stat, err := proc.Stat()
	status, failure := proc.NewStatus()
	return stat.CPUTime(), status.VmHWM, errors.Join(err, failure)
}

// ask makes each of a depot's requests when it is due, whether or not the earlier ones have been answered. It returns once all have ended.
func (p process) ask(ctx context.Context, b *Bench, first int64, began time.Time, note func(i int, isWrite bool, wait time.Duration, err error)) {
	var asking sync.WaitGroup
	for i := 0; i < (b.Warm+b.Measured)*b.work.Rate && ctx.Err() == nil; i++ {
		due, t := began.Add(time.Duration(i)*time.Second/time.Duration(b.work.Rate)), b.turn(first+int64(i))
		sleepUntil(ctx, due)
		ask := func(isWrite bool, request func(context.Context, turn) error) {
			ctx, cancel := context.WithDeadline(ctx, due.Add(answerLimit))
			defer cancel()
			err := request(ctx, t)
			note(i, isWrite, time.Since(due), err)
		}
		asking.Go(func() { ask(true, p.sendWrite) })
		asking.Go(func() { ask(false, p.sendRead) })
	}
	asking.Wait()
}

func (p process) sendWrite(ctx context.Context, t turn) error {
	_, err := p.client.Batch(ctx, []api.Edit{t.edit})
	return err
}

func (p process) sendRead(ctx context.Context, t turn) (err error) {
	if t.read == "" {
		_, err = p.client.ScanPage(ctx, t.scan)
	} else {
		_, _, err = p.client.Get(ctx, t.read)
	}
	return err
}
