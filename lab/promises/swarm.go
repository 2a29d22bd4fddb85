package main

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A swarm is the real processes, one for each node, and the means to harm them. Every fault is written to the record.
type swarm struct {
	*recorder
	shape
	programs
	dir        string
	flags      []string
	ticket     string // of the last refounding, which every node then follows
	smallDisks bool
	images     bool
	subnet     string // each run has loopback addresses of its own, so that runs can overlap
	net        *network
	nodes      []*node
	ops        atomic.Int64
}

type programs struct {
	binary   string
	previous string // what nodes run until they are upgraded, if that is another
	skewed   string // what a node with a wrong clock runs
}

type node struct {
	mu        sync.Mutex
	depot     string
	formerly  []string // the names that it had before it was enrolled again
	run, disk int
	process   *os.Process // nil while it is down
	gone      chan struct{}
	paused    bool
	upgraded  bool
	urgent    []string // the prefixes that it is next started with, if it is a leaf
	http      *http.Client
	clients   sync.RWMutex // locked while the depot's clients are stopped
}

const proxyPort, peerPort, apiPort, redisPort = 24080, 24300, 24400, 24700

func name(i int) string            { return fmt.Sprintf("d%d", i) }
func (s *swarm) ip(i int) string   { return fmt.Sprintf("%s.%d", s.subnet, i+1) }
func (s *swarm) data(i int) string { return filepath.Join(s.dir, name(i)) }

// nodeNamed undoes name, also for a depot that was enrolled again. It is -1 for any other.
func nodeNamed(depot string) int {
	if i, given := givenNames[depot]; given {
		return i
	}
	i := -1
	_, _ = fmt.Sscanf(depot, "d%d", &i)
	return i
}

// api differs for each start of a node, so the record is never in doubt about which process answered.
func (s *swarm) api(i, run int) string { return fmt.Sprintf("%s:%d", s.ip(i), apiPort+run) }

func (s *swarm) peer(i int) string { return fmt.Sprintf("%s:%d", s.ip(i), peerPort) }

func (s *swarm) redis(i, run int) string { return fmt.Sprintf("%s:%d", s.ip(i), redisPort+run) }

// depot is the name in a node's present credential. It is name(i), until the node is enrolled again after its removal.
func (s *swarm) depot(i int) string {
	n := s.nodes[i]
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.depot
}

// depots returns every name that a node has had.
func (s *swarm) depots(i int) []string {
	n := s.nodes[i]
	n.mu.Lock()
	defer n.mu.Unlock()
	return append([]string{n.depot}, n.formerly...)
}

func (s *swarm) credential(depot string) string { return filepath.Join(s.dir, "ca", depot+".pem") }

func (s *swarm) life(i int) (run, disk int) {
	n := s.nodes[i]
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.run, n.disk
}

func (s *swarm) command(words ...string) {
	if out, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		must(fmt.Errorf("%v: %v: %s", words, err, out))
	}
}

func (s *swarm) enroll(depot string) {
	words := []string{s.binary, "swarm", "enroll", filepath.Join(s.dir, "ca"), depot}
	if s.isPartial(nodeNamed(depot)) {
		words = append(words, shareFlags()...)
	}
	s.command(words...)
}

func (s *swarm) program(i int) string {
	if s.previous != "" && !s.nodes[i].upgraded {
		return s.previous
	}
	return s.binary
}

func (s *swarm) create(size int, docs string) {
	s.subnet = fmt.Sprintf("127.%d.%d", 21+os.Getpid()/250%200, os.Getpid()%250)
	s.net.up = links(size, func(a, b int) bool { return true })
	s.command(s.binary, "swarm", "new", filepath.Join(s.dir, "ca"))
	for i := range size {
		if s.enroll(name(i)); s.smallDisks {
			s.mountSmallDisk(i)
		} else if s.images {
			s.mountImage(i)
		}
		s.nodes = append(s.nodes, &node{depot: name(i), http: &http.Client{Timeout: 90 * time.Second,
			Transport: &http.Transport{MaxIdleConnsPerHost: 2000, DisableCompression: true}}})
		s.net.serve(i, fmt.Sprintf("%s:%d", s.ip(i), proxyPort), func(ip net.IP) int {
			if !strings.HasPrefix(ip.String(), s.subnet+".") || int(ip[3]) > size {
				return -1
			}
			return int(ip[3]) - 1
		})
	}
	first := filepath.Join(s.dir, "docs.ndjson")
	must(os.WriteFile(first, []byte(docs), 0o600))
	s.command(s.program(0), "init", "--data", s.data(0), "--credential", s.credential("d0"), "--import", first)
}

func (s *swarm) fault(what string, i int, note string) {
	s.add(&Event{Kind: "fault", Who: what, Node: i, T0: s.now(), Note: note})
}

func (s *swarm) start(i int) { s.startWith(i, s.program(i)) }

// startSkewed starts a node with a clock that is off by some seconds.
func (s *swarm) startSkewed(i int, seconds string) { s.startWith(i, s.skewed, "CLOCK_SKEW="+seconds) }

func (s *swarm) startWith(i int, binary string, env ...string) {
	n := s.nodes[i]
	n.mu.Lock()
	defer n.mu.Unlock()
	if _, given := n.http.Transport.(givenNode); given || n.process != nil {
		return
	}
	n.run++
	words := []string{"serve", "--data", s.data(i), "--credential", s.credential(n.depot),
		"--api", s.api(i, n.run), "--redis", s.redis(i, n.run)}
	if s.ticket != "" {
		words = append(words, "--follow", s.ticket)
	}
	log, err := os.OpenFile(s.data(i)+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	must(err)
	defer log.Close()
	cmd := exec.Command(binary, append(words, s.linkFlags(i)...)...)
	cmd.Env = append(append(os.Environ(), env...), fmt.Sprintf("ALL_PROXY=socks5://%s:%d", s.ip(i), proxyPort), "NO_PROXY=", "no_proxy=")
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	s.add(&Event{Kind: "fault", Who: "start", Node: i, Run: n.run, Disk: n.disk, T0: s.now()})
	must(cmd.Start())
	gone := make(chan struct{})
	n.process, n.gone, n.paused = cmd.Process, gone, false
	go func() {
		_ = cmd.Wait()
		n.mu.Lock()
		if n.process == cmd.Process { // nobody stopped it
			n.process = nil
			text, _ := os.ReadFile(s.data(i) + ".log")
			at := max(bytes.LastIndex(text, []byte("panic:")), bytes.LastIndex(text, []byte("fatal error:")))
			if at < 0 {
				at = max(0, len(text)-600)
			}
			s.fault("crash", i, string(text[at:min(len(text), at+3000)]))
		}
		n.mu.Unlock()
		close(gone)
	}()
}

func (s *swarm) stop(i int, signal syscall.Signal) {
	n := s.nodes[i]
	n.mu.Lock()
	process, gone := n.process, n.gone
	n.process = nil
	n.mu.Unlock()
	if process == nil {
		return
	}
	s.fault("kill", i, signal.String())
	_ = process.Signal(signal)
	_ = process.Signal(syscall.SIGCONT)
	select {
	case <-gone:
	case <-time.After(60 * time.Second):
		s.fault("crash", i, "it did not stop within 60 s of "+signal.String())
		_ = process.Kill()
		<-gone
	}
}

func (s *swarm) kill(i int) { s.stop(i, syscall.SIGKILL) }

func (s *swarm) pause(i int, paused bool) {
	n := s.nodes[i]
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil || n.paused == paused {
		return
	}
	if n.paused = paused; paused {
		s.fault("pause", i, "")
		_ = n.process.Signal(syscall.SIGSTOP)
	} else {
		_ = n.process.Signal(syscall.SIGCONT)
		s.fault("resume", i, "")
	}
}

// copyDisk copies a stopped node's folder.
func (s *swarm) copyDisk(i int) {
	must(os.RemoveAll(s.data(i) + ".copy"))
	s.fault("copy", i, "")
	if s.images {
		s.unmounted(i, func() { s.command("cp", "--sparse=always", s.data(i)+".img", s.data(i)+".copy") })
		return
	}
	s.command("cp", "-a", s.data(i), s.data(i)+".copy")
}

// backUp makes the copy from a backup of the running node instead.
func (s *swarm) backUp(i int) {
	run, _ := s.life(i)
	must(os.RemoveAll(s.data(i) + ".copy"))
	s.fault("copy", i, "backup")
	s.command(s.binary, "backup", s.data(i)+".backup", "--url", "http://"+s.api(i, run), "--retry-for", "1m")
	s.command(s.binary, "restore", "--data", s.data(i)+".copy", s.data(i)+".backup")
}

// replaceDisk gives a stopped node an empty folder ("wipe") or its last copy ("restore").
func (s *swarm) replaceDisk(i int, how string) {
	if s.images && how == "restore" {
		s.unmounted(i, func() { must(os.Rename(s.data(i)+".copy", s.data(i)+".img")) })
	} else if must(os.RemoveAll(s.data(i))); how == "restore" {
		must(os.Rename(s.data(i)+".copy", s.data(i)))
	}
	s.fault(how, i, "")
	n := s.nodes[i]
	n.mu.Lock()
	n.disk++
	n.run++ // a port that nothing listens on
	n.mu.Unlock()
}

func (s *swarm) setLinks(note string, up func(a, b int) bool) {
	all := links(len(s.nodes), up)
	s.net.mu.Lock()
	s.net.up = all
	now := s.now()
	s.net.mu.Unlock()
	s.add(&Event{Kind: "fault", Who: "links", T0: now, Note: note, Links: all})
}

func (s *swarm) heal() { s.setLinks("heal", func(a, b int) bool { return true }) }

// mend ends every fault.
func (s *swarm) mend() {
	s.heal()
	for i := range s.nodes {
		s.pause(i, false)
		s.start(i)
	}
}

// watchMachine notes when this machine itself stalls, by timing an fsync and a sleep. No node is blamed for that time.
func (s *swarm) watchMachine() {
	file, err := os.Create(filepath.Join(s.dir, "probe"))
	must(err)
	for {
		t0 := s.now()
		_, _ = file.WriteAt([]byte("x"), 0)
		_ = file.Sync()
		time.Sleep(100 * time.Millisecond)
		if t1 := s.now(); t1-t0 > 0.6 {
			s.add(&Event{Kind: "fault", Who: "stall", T0: t0, T1: t1})
		}
	}
}
