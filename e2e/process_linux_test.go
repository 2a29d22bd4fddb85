package e2e

import (
	"bufio"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-freight/tideline/client"
)

// serveByHand starts the fleet's only node again as the test's own child, and returns its log and its client.
func serveByHand(f *fleet, env ...string) (*exec.Cmd, *os.File, *client.Client) {
	n := f.Nodes()[0]
	f.must(n.Stop(f.ctx))
	log, logged, err := os.Pipe()
	f.must(err)
	defer logged.Close()
	serve := exec.CommandContext(f.ctx, n.Binary, "serve", "--data", n.DataDir, "--credential", n.CredentialFile(), "--api", "127.0.0.1:0", "--listen", "127.0.0.1:0")
	serve.Env, serve.Stderr = append(os.Environ(), env...), logged
	f.must(serve.Start())
	f.t.Cleanup(func() { _, _, _ = serve.Process.Kill(), serve.Wait(), log.Close() })
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if _, rest, ok := strings.Cut(lines.Text(), "msg=serving api="); ok {
			return serve, log, client.New("http://" + strings.Fields(rest)[0])
		}
	}
	f.t.Fatal("the node never served")
	return nil, nil, nil
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	f := newFleet(t, 1)
	_, log, node := serveByHand(f)
	f.must(log.Close())
	for range 2 { // each is logged
		_, err := node.Put(f.ctx, "k", struct{}{})
		f.must(err)
		_, err = node.Compact(f.ctx)
		f.must(err)
	}
}

func TestANodeFeedsTheWatchdogAndDoesNotCrashWithTheCodeOfBadSettings(t *testing.T) {
	f := newFleet(t, 1)
	dir, err := os.MkdirTemp("", "") // a socket's path must be short
	f.must(err)
	defer os.RemoveAll(dir)
	systemd, err := net.ListenPacket("unixgram", filepath.Join(dir, "notify"))
	f.must(err)
	defer systemd.Close()
	serve, log, _ := serveByHand(f, "NOTIFY_SOCKET="+systemd.LocalAddr().String(), "WATCHDOG_USEC=800000")
	deadline, _ := f.ctx.Deadline()
	f.must(systemd.SetDeadline(deadline))
	for range 2 {
		said := make([]byte, 100)
		if n, _, err := systemd.ReadFrom(said); string(said[:n]) != "WATCHDOG=1" {
			t.Fatalf("systemd heard %q, %v", said[:n], err)
		}
	}
	f.must(errors.Join(log.Close(), unix.Prlimit(serve.Process.Pid, unix.RLIMIT_CORE, new(unix.Rlimit), nil)))
	f.must(serve.Process.Signal(syscall.SIGSEGV)) // which Go ends as it does any fatal error
	if _ = serve.Wait(); serve.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGABRT {
		t.Errorf("a crash ended in %v", serve.ProcessState)
	}
}
