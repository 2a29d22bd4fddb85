package swarm

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/tidewater-freight/tideline/client"
)

// logTailBytes is how much of a node's log is quoted when it fails.
const logTailBytes = 4 << 10

// A Node is one depot: a data folder, and the process serving it, if any.
type Node struct {
	Name      string
	IsLeaf    bool
	URL       string         // of the client API; the same after a restart
	Client    *client.Client // never retries, so that no failure is hidden
	RedisAddr string         // empty unless [Config.Redis] is set
	DataDir   string
	LogFile   string
	Binary    string   // the program that its next start runs
	Args      []string // added to this node's serve command at its next start

	credential string
	listen     string
	seed       string
	launcher   []string // a command that runs Binary, if any
	argv, env  []string
	site       *site

	mu      sync.Mutex
	process *process // the latest; nil once we have ended it on purpose
}

type process struct {
	*os.Process
	exited chan struct{}
	err    error // set before exited is closed
}

// Start runs the node and returns once it serves. A node with an empty disk
// does so only after it has joined.
func (n *Node) Start(ctx context.Context) error {
	if err := n.Launch(); err != nil {
		return err
	}
	return Until(ctx, []*Node{n}, n.ready)
}

// Launch runs the node without waiting for it to serve.
func (n *Node) Launch() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		return fmt.Errorf("%s is already running", n.Name)
	}
	// Otherwise whatever holds the port would answer in the node's place.
	if err := checkFree(strings.TrimPrefix(n.URL, "http://")); err != nil {
		return err
	}
	log, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	args := slices.Concat(n.launcher, []string{n.Binary}, n.argv, n.Args)
	if n.seed != "" {
		args = append(args, "--peer", n.seed)
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(environment(), n.env...)
	cmd.SysProcAttr = childAttributes()

	p := &process{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that forked it ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			p.err = cmd.Wait()
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	p.Process, n.process = cmd.Process, p
	return nil
}

func (n *Node) ready(ctx context.Context) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/readyz", nil)
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s is not ready: %s", n.Name, resp.Status)
	}
	return nil
}

// Stop asks the node to stop, and reports an error unless it does so cleanly.
func (n *Node) Stop(ctx context.Context) error {
	p := n.current()
	if err := n.signal(syscall.SIGTERM); err != nil {
		return err
	}
	defer n.Kill()
	select {
	case <-p.exited:
		if p.err != nil {
			return fmt.Errorf("stop %s: %w\n%s", n.Name, p.err, n.LogTail())
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("stop %s: %w", n.Name, ctx.Err())
	}
}

// Kill ends the node without warning, if it is running.
func (n *Node) Kill() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if p := n.process; p != nil {
		_ = p.Kill() // fails only if it has exited already
		<-p.exited
		n.process = nil
	}
}

// Wipe kills the node and empties its disk.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.DataDir)
}

// Pause freezes the node's process, leaving its connections open.
func (n *Node) Pause() error { return n.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (n *Node) Resume() error { return n.signal(syscall.SIGCONT) }

// Crashed returns an error, quoting the log, if the node exited unasked.
func (n *Node) Crashed() error {
	if p := n.current(); p != nil {
		select {
		case <-p.exited:
			return fmt.Errorf("%s exited by itself (%v); its log ends:\n%s", n.Name, p.err, n.LogTail())
		default:
		}
	}
	return nil
}

// LogTail returns the end of what the node has logged.
func (n *Node) LogTail() string {
	log, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	return string(log[max(0, len(log)-logTailBytes):])
}

func (n *Node) current() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

func (n *Node) signal(sig os.Signal) error {
	p := n.current()
	if p == nil {
		return fmt.Errorf("%s is not running", n.Name)
	}
	if err := p.Signal(sig); err != nil {
		return errors.Join(fmt.Errorf("signal %s: %w", n.Name, err), n.Crashed())
	}
	return nil
}

// CredentialFile is the depot's file from swarm enroll.
func (n *Node) CredentialFile() string { return n.credential }

// PID is the process id of a node that is running.
func (n *Node) PID() int { return n.current().Pid }
