package speed

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

// program returns the path of one that is installed, or nothing.
func program(name string) string {
	if path, err := exec.LookPath(name); err == nil {
		return path
	}
	debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + name)
	if len(debian) == 0 {
		return ""
	}
	return debian[len(debian)-1]
}

// pinned holds a command to some cores, if any are named.
func pinned(cores string, argv ...string) []string {
	if cores == "" {
		return argv
	}
	return slices.Concat([]string{"taskset", "-c", cores}, argv)
}

// time runs a command to its end. It counts the processor time of the server too, if there is one.
func (r *run) time(with *server, stdout io.Writer, argv ...string) (Figure, error) {
	cmd := exec.CommandContext(r.ctx, argv[0], argv[1:]...)
	var stderr bytes.Buffer
	cmd.Dir, cmd.Stdout, cmd.Stderr = r.dir, stdout, &stderr
	took, err := with.time(cmd.Run)
	if err != nil {
		return took, fmt.Errorf("%.200q: %w\n%s", argv, err, &stderr)
	}
	took.Processor += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return took, nil
}

// server is a program that runs until it is closed.
type server struct {
	addr   string
	cmd    *exec.Cmd
	exited chan struct{}
}

const (
	startWithin = 2 * time.Minute
	stopWithin  = 10 * time.Second
)

// serve returns once ready succeeds.
func (r *run) serve(addr string, ready func(context.Context) error, argv ...string) (*server, error) {
	log, err := os.CreateTemp(r.dir, "log-")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	s := &server{addr: addr, cmd: exec.Command(argv[0], argv[1:]...), exited: make(chan struct{})}
	s.cmd.Dir, s.cmd.Stdout, s.cmd.Stderr = r.dir, log, log
	if err := s.cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = s.cmd.Wait() // an early end shows as a failed request
		close(s.exited)
	}()
	ctx, cancel := context.WithTimeout(r.ctx, startWithin)
	defer cancel()
	for err = ready(ctx); err != nil && ctx.Err() == nil; err = ready(ctx) {
		select {
		case <-s.exited:
			cancel()
		case <-time.After(20 * time.Millisecond):
		}
	}
	if err != nil {
		s.Close()
		said, _ := os.ReadFile(log.Name())
		return nil, fmt.Errorf("start %q: %w\n%s", argv, err, said)
	}
	return s, nil
}

// listening is ready once an address takes connections.
func listening(addr string) func(context.Context) error {
	return func(ctx context.Context) error {
		c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return err
		}
		return c.Close()
	}
}

// Close ends the server, if it was started.
func (s *server) Close() error {
	if s == nil {
		return nil
	}
	_ = s.cmd.Process.Signal(os.Interrupt) // it may have ended
	select {
	case <-s.exited:
		return nil
	case <-time.After(stopWithin):
		defer func() { <-s.exited }()
		return s.cmd.Process.Kill()
	}
}

// time measures some work, and the server's processor time meanwhile. The server may be nil.
func (s *server) time(work func() error) (Figure, error) {
	before, began := s.processorTime(), time.Now()
	err := work()
	return Figure{Value: time.Since(began).Seconds(), Unit: "s", Processor: s.processorTime() - before}, err
}

// awaitIdle waits for work in the background to end, such as the check of the disk that follows a start.
func (s *server) awaitIdle() {
	const look, idle = 200 * time.Millisecond, 20 * time.Millisecond
	for began := time.Now(); time.Since(began) < startWithin; {
		before := s.processorTime()
		if time.Sleep(look); s.processorTime()-before <= idle {
			return
		}
	}
}

// processorTime is zero where it cannot be read.
func (s *server) processorTime() time.Duration {
	if s == nil {
		return 0
	}
	process, _ := procfs.NewProc(s.cmd.Process.Pid)
	stat, _ := process.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second))
}

// bytesWritten is what the server has caused to be sent to disks.
func (s *server) bytesWritten() (uint64, error) {
	process, err := procfs.NewProc(s.cmd.Process.Pid)
	if err != nil {
		return 0, err
	}
	counts, err := process.IO()
	return counts.WriteBytes, err
}

// The servers' ports lie below those that the kernel gives to clients, of which a run has thousands.
const firstPort, ports = 30_000, 2000

// freeAddr gives no address twice. If none is free, the server says so.
func (r *run) freeAddr() (addr, port string) {
	for range ports {
		r.lastPort++
		port = strconv.Itoa(firstPort + r.lastPort%ports)
		if addr = "127.0.0.1:" + port; listening(addr)(r.ctx) != nil {
			break
		}
	}
	return addr, port
}
