package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/bench/link"
)

// Each node has a namespace to itself, so all use the same ports.
const (
	apiAddr  = "127.0.0.1:7400"
	peerPort = 7300
)

// A Process is one life of a node.
type Process struct {
	*os.Process
	exited  chan struct{}
	stopped atomic.Bool // on purpose
}

func nameOf(depot int) string { return fmt.Sprintf("depot-%04d", depot) }

func peerAddr(depot int) string { return fmt.Sprint(link.Addr(depot), ":", peerPort) }

func (d *depot) dataDir() string { return filepath.Join(d.DataDir, nameOf(d.index)) }

func (d *depot) outFile(suffix string) string {
	return filepath.Join(d.OutDirIn(d.OutDir), nameOf(d.index)+suffix)
}

// serveCommand returns the node's command line. With paced set, it tells the node its link's speed.
func (d *depot) serveCommand(paced bool) []string {
	var argv []string
	if cpus := d.cpusOf(d.index); len(cpus) > 0 {
		argv = []string{"taskset", "--cpu-list", strings.ReplaceAll(strings.Trim(fmt.Sprint(cpus), "[]"), " ", ",")}
	}
	binary := d.Binary
	if d.hasWrongClock(d.index) {
		binary = d.SkewedBinary
	}
	argv = append(argv, binary, "serve", "--data", d.dataDir(), "--credential", d.credentialFile(d.index),
		"--api", apiAddr, "--listen", peerAddr(d.index))
	for seed := range 2 {
		if seed != d.index && (d.Hubs == 0 || seed < d.Hubs) {
			argv = append(argv, "--peer", peerAddr(seed))
		}
	}
	if shape := d.linkOf(d.index); paced && !d.Untold && shape.UpBytesPerSec > 0 {
		kbit := func(bytesPerSec int64) string { return fmt.Sprint(bytesPerSec*8/1000, "kbit") }
		argv = append(argv, "--uplink", kbit(shape.UpBytesPerSec), "--downlink", kbit(shape.DownBytesPerSec))
	}
	return slices.Concat(argv, d.leafArgs(d.index), d.ServeArgs)
}

// environment is this process's, less the settings that are not meant for a node.
func environment() []string {
	return slices.DeleteFunc(os.Environ(), func(setting string) bool {
		name, _, _ := strings.Cut(strings.ToUpper(setting), "=")
		return strings.HasPrefix(name, "TIDELINE_") || strings.HasSuffix(name, "_PROXY")
	})
}

// Launch starts a node in a port's namespace, and adds its output to a log. It calls died if the node exits without being stopped.
func Launch(port *link.Port, argv []string, logName string, ownSession bool, died func(error)) (*Process, error) {
	log, err := os.OpenFile(logName, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = environment()
	cmd.SysProcAttr = processAttributes(ownSession)

	p := &Process{exited: make(chan struct{})}
	started := make(chan error, 1)
	go func() {
		// The kernel kills the node when the thread that started it ends, so that thread waits.
		err := port.Inside(func() error {
			if err := cmd.Start(); err != nil {
				return err
			}
			started <- nil
			err := cmd.Wait()
			if !p.stopped.Load() {
				died(fmt.Errorf("%s exited by itself (%v); its log ends:\n%s", strings.TrimSuffix(filepath.Base(logName), ".log"), err, tail(logName)))
			}
			close(p.exited)
			return nil
		})
		if err != nil {
			started <- err
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	p.Process = cmd.Process
	return p, nil
}

// startNode runs the node, and returns once it serves.
func (d *depot) startNode(ctx context.Context, paced bool) error {
	p, err := Launch(d.port, d.serveCommand(paced), filepath.Join(d.OutDir, nameOf(d.index)+".log"), len(d.CPUs) > 0, d.abandon)
	if err != nil {
		return err
	}
	d.process.Store(p)
	return d.await(func() error {
		status, err := d.status(ctx)
		if err == nil && status.State == api.StateJoining {
			return fmt.Errorf("the node is still %s", status.State)
		}
		return err
	})
}

func (d *depot) stopNode(gracefully bool) { d.process.Swap(nil).Stop(gracefully) }

// Stop ends the node, unless it is nil: gracefully, or else as a crash would.
func (p *Process) Stop(gracefully bool) {
	if p == nil {
		return
	}
	p.stopped.Store(true)
	// A signal fails only if the process has exited already.
	if gracefully {
		_ = p.Signal(syscall.SIGTERM)
		select {
		case <-p.exited:
		case <-time.After(time.Minute):
		}
	}
	_ = p.Kill()
	<-p.exited
}

// tail returns the end of a log. After a panic that is the panic's start.
func tail(path string) string {
	const most = 2000
	log, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	text := string(log)
	if at := max(strings.Index(text, "\npanic: "), strings.Index(text, "\nfatal error: ")); at >= 0 {
		return text[at:min(len(text), at+most)]
	}
	return text[max(0, len(text)-most):]
}

// saveProfiles keeps what the node spends its processor and memory on during the return,
// and traces of what its goroutines wait for.
func (d *depot) saveProfiles() {
	for _, when := range []string{"", ".later"} {
		var tracing sync.WaitGroup
		tracing.Go(func() { d.saveProfile("/debug/pprof/trace?seconds=20", when+".trace") })
		d.saveProfile("/debug/pprof/profile?seconds=20", when+".cpu.pprof")
		tracing.Wait()
		d.saveProfile("/debug/pprof/heap", when+".heap.pprof")
		d.saveProfile("/metrics", when+".metrics")
	}
}

func (d *depot) saveProfile(path, suffix string) {
	err := d.get(d.observer.ctx, path, func(body io.Reader) error {
		data, err := io.ReadAll(body)
		if err != nil {
			return err
		}
		return os.WriteFile(d.outFile(suffix), data, 0o644)
	})
	if err != nil && d.observer.ctx.Err() == nil {
		fmt.Fprintf(d.Progress, "%s: no %s: %v\n", nameOf(d.index), path, err)
	}
}

// KeepTo holds the node to some processors.
func (p *Process) KeepTo(cpus []int) error { return keepTo(p.Pid, cpus) }

// ShareOut parts this process's processors among some nodes, which need so many each, and keeps the process to the rest.
// If that would leave it under a quarter, it parts nothing, and each gets nil.
func ShareOut(needs []int) (parts [][]int, all []int, err error) {
	all, err = allowedCPUs()
	rest, parts := all, make([][]int, len(needs))
	for i, need := range needs {
		if err != nil || 4*(len(rest)-need) < len(all) {
			return make([][]int, len(needs)), all, err
		}
		parts[i], rest = rest[:need], rest[need:]
	}
	return parts, all, keepTo(os.Getpid(), rest)
}
