package main

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/bench/link"
	"github.com/tidewater-freight/tideline/lab/rig"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// fleet is an upstream and its leaves. The first leaf is behind a satellite link, and the rest share the upstream's
// network namespace. The first error ends its context, and so all later steps.
type fleet struct {
	ctx      context.Context
	halt     context.CancelCauseFunc
	dir      string
	work     *workload.Workload
	written  atomic.Int64
	started  int // nodes
	ports    []*link.Port
	upstream *node
	depots   []*node // that take the writes, and relay them to it
	leaves   []*node
}

type node struct {
	*client.Client
	port    *link.Port
	data    string
	process *exec.Cmd
}

var upstreamAddr = link.Addr(0).String() + ":7300"

func (f *fleet) check(err error) {
	if err != nil {
		f.halt(err)
	}
}

func (f *fleet) report(format string, args ...any) {
	if f.ctx.Err() == nil {
		fmt.Printf(format, args...)
	}
}

// open starts the upstream and the first leaf, which is cut off, on copies of the rig's stores.
func (f *fleet) open(stores string) {
	var peers []netip.AddrPort
	for i := range 2 {
		port, err := link.Open(i, "127.0.0.1:0")
		if f.check(err); err != nil {
			return
		}
		f.ports, peers = append(f.ports, port), append(peers, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port.UDPPort()))
	}
	for i, port := range f.ports {
		port.Change(func(c *link.Conditions) { c.Peers, c.Shape, c.Down = peers, link.Named["leo"], i > 0 })
	}
	var err error
	rate := int(math.Round(*scale * workload.FullRate))
	f.work, err = workload.New(workload.Spec{Name: "freight", Seed: seed, Depots: rig.Depots, Docs: rate * workload.FullDocs / workload.FullRate, Rate: rate, Varied: true})
	f.check(err)
	f.command("swarm", "new", f.authority())
	f.upstream = f.start(rig.UpstreamName, f.ports[0], *upstreamCores, filepath.Join(stores, rig.UpstreamFolder), nil, "--listen", upstreamAddr, "--compact-every", "0")
	f.await(f.upstream, isCurrent)
	f.await(f.upstream, func(api.Status) bool { return f.upstream.Vouch(f.ctx, rig.UpstreamName) == nil }) // since its folder is a copy
	for i, cores := range strings.Split(*depotCores, ",") {
		addr := fmt.Sprint(link.Addr(0), ":", 7301+i)
		f.depots = append(f.depots, f.start(fmt.Sprint("depot-", i), f.ports[0], cores, filepath.Join(stores, rig.UpstreamFolder), nil, "--listen", addr, "--peer", upstreamAddr, "--compact-every", "0"))
	}
	for _, d := range f.depots {
		f.await(d, isCurrent)
	}
	f.addLeaf(f.ports[1], filepath.Join(stores, rig.PartialFolder))
	f.await(f.leaves[0], func(api.Status) bool { return true })
}

func (f *fleet) authority() string { return filepath.Join(f.dir, "authority") }

func (f *fleet) command(args ...string) {
	if out, err := exec.CommandContext(f.ctx, *binary, args...).CombinedOutput(); err != nil {
		f.check(fmt.Errorf("%s: %w: %s", args[0], err, out))
	}
}

func (f *fleet) addLeaf(port *link.Port, folder string) {
	number, cores, enrolment := len(f.leaves), strings.Split(*leafCores, ","), []string{"--leaf"}
	for _, prefix := range rig.Hundredth(number) {
		enrolment = append(enrolment, "--read", prefix, "--write", prefix)
	}
	f.leaves = append(f.leaves, f.start(fmt.Sprint("leaf-", number), port, cores[number%len(cores)], folder, enrolment, "--upstream", upstreamAddr))
}

// start enrolls a node and runs it, on a copy of a folder or else on an empty one.
func (f *fleet) start(name string, port *link.Port, cores, folder string, enrolment []string, args ...string) *node {
	addr := fmt.Sprint("127.0.0.1:", 7400+f.started)
	f.started++
	n := &node{Client: client.New(addr, client.WithHTTPClient(&http.Client{Transport: &http.Transport{DialContext: port.Dial}})), port: port, data: filepath.Join(f.dir, name)}
	if folder != "" {
		f.check(os.CopyFS(n.data, os.DirFS(folder)))
	}
	f.command(append([]string{"swarm", "enroll", f.authority(), name}, enrolment...)...)
	serve := []string{"-c", cores, *binary, "serve", "--api", addr, "--data", n.data, "--credential", filepath.Join(f.authority(), name+".pem")}
	n.process = exec.CommandContext(f.ctx, "taskset", append(serve, args...)...)
	if *logs {
		n.process.Stderr = os.Stderr
	}
	f.check(port.Inside(n.process.Start))
	return n
}

func (f *fleet) await(n *node, holds func(api.Status) bool) {
	for began := time.Now(); f.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if s, err := n.Status(f.ctx); err == nil && holds(s) {
			return
		} else if time.Since(began) > 10*time.Minute {
			f.check(fmt.Errorf("%s is %s, with %q (%w)", n.data, s.State, s.Alarms, err))
		}
	}
}

func (f *fleet) close() {
	f.halt(nil)
	for _, n := range slices.Concat(f.leaves, f.depots, []*node{f.upstream}) {
		if n != nil {
			_ = n.process.Wait() // which reports the kill
		}
	}
	for _, port := range f.ports {
		_ = port.Close() // nothing runs there any more
	}
}

// These three are zero for a node that has died, which the next wait for it finds.

func (n *node) processorTime() time.Duration {
	process, _ := procfs.NewProc(n.process.Process.Pid)
	stat, _ := process.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second))
}

func (n *node) peakBytes() int64 {
	process, _ := procfs.NewProc(n.process.Process.Pid)
	status, _ := process.NewStatus()
	return int64(status.VmHWM)
}

func (n *node) diskBytes() (bytes int64) {
	_ = filepath.Walk(n.data, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

func (f *fleet) leavesProcessorTime() (all time.Duration) {
	for _, l := range f.leaves {
		all += l.processorTime()
	}
	return all
}
