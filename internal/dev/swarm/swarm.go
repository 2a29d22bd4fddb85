// Package swarm runs a swarm of real tideline processes on one machine, for
// the dev command, the benchmarks and the end-to-end tests.
//
// It knows a node only by its command line and its HTTP API, so it can run any
// version of the binary. Each node dials its peers through a SOCKS proxy of its
// own, inside this process. That lets links be cut, healed, slowed and metered
// with no privileges, while clients still reach every node directly.
//
// The caller must Close a Swarm. On Linux the nodes also die with this process.
package swarm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/client"
)

// Config describes a swarm.
type Config struct {
	Binary string // the tideline executable
	Dir    string // holds credentials, data and logs; must not hold an earlier swarm
	Nodes  int    // how many to start
	Leaves int    // how many leaves to start after those
	// Shares has the prefixes of each partial leaf, which it reads and writes. They start last.
	Shares   [][]string
	Import   io.Reader // the first epoch's documents, as init --import reads them; may be nil
	Args     []string  // added to each node's serve command
	LeafArgs []string  // added to each leaf's
	CPUs     []int     // if set, node i is held to CPUs[i%len(CPUs)], using taskset
	Redis    bool      // has each node serve the Redis protocol too
	// Hubs, if set, is how many of the first nodes can be dialled. The rest are as if behind NAT.
	Hubs int
	// APIPort, if set, is the first node's API port, and the others follow it.
	APIPort int
	// RedisPort is the same for Redis, except that a node whose port is taken gets another.
	RedisPort int
}

// A Swarm is a set of running nodes and the network between them.
// Add and Close must not run beside its other methods.
type Swarm struct {
	cfg   Config
	nodes []*Node
	net   *network
}

// Start creates a swarm and returns once every node is a voter in one epoch.
func Start(ctx context.Context, cfg Config) (*Swarm, error) {
	if cfg.Nodes < 1 {
		return nil, errors.New("a swarm needs at least one node")
	}
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	s := &Swarm{cfg: cfg, net: newNetwork()}
	if err := s.found(ctx); err != nil {
		s.Close()
		return nil, fmt.Errorf("start a swarm in %s: %w", cfg.Dir, err)
	}
	return s, nil
}

func (s *Swarm) found(ctx context.Context) error {
	if err := s.command(ctx, nil, "swarm", "new", s.authority()); err != nil {
		return err
	}
	for range s.cfg.Nodes {
		if _, err := s.enroll(ctx, false); err != nil {
			return err
		}
	}
	first := s.nodes[0]
	args := []string{"init", "--data", first.DataDir, "--credential", first.credential}
	if s.cfg.Import != nil {
		args = append(args, "--import", "-")
	}
	if err := s.command(ctx, s.cfg.Import, args...); err != nil {
		return err
	}
	if err := first.Start(ctx); err != nil {
		return err
	}
	if err := Each(ctx, s.nodes[1:], func(ctx context.Context, n *Node) error { return n.Start(ctx) }); err != nil {
		return err
	}
	err := s.EnlistVoters(ctx)
	for i := 0; i < s.cfg.Leaves && err == nil; i++ {
		_, err = s.AddLeaf(ctx)
	}
	for i := 0; i < len(s.cfg.Shares) && err == nil; i++ {
		enrolment := []string{"--leaf"}
		for _, prefix := range s.cfg.Shares[i] {
			enrolment = append(enrolment, "--read="+prefix, "--write="+prefix)
		}
		_, err = s.AddLeafWith(ctx, enrolment)
	}
	return err
}

// Add starts one more node, with an empty disk, and returns once it serves.
func (s *Swarm) Add(ctx context.Context) (*Node, error) {
	n, err := s.enroll(ctx, false)
	if err != nil {
		return nil, err
	}
	return n, n.Start(ctx)
}

// AddLeaf is [Swarm.Add] for a leaf, with some more arguments. Every full node is among its upstreams.
func (s *Swarm) AddLeaf(ctx context.Context, args ...string) (*Node, error) {
	return s.AddLeafWith(ctx, nil, args...)
}

// AddLeafWith is [Swarm.AddLeaf], with some arguments for [Swarm.Enroll] too.
func (s *Swarm) AddLeafWith(ctx context.Context, enrolment []string, args ...string) (*Node, error) {
	n, err := s.enroll(ctx, true, enrolment...)
	if err != nil {
		return nil, err
	}
	n.argv = slices.Concat(n.argv, s.cfg.LeafArgs, args)
	return n, n.Start(ctx)
}

// Enroll writes a node's credential, for its next start. The arguments are those of `swarm enroll`.
func (s *Swarm) Enroll(ctx context.Context, name string, args ...string) error {
	return s.command(ctx, nil, append([]string{"swarm", "enroll", s.authority(), name}, args...)...)
}

// enroll gives the next node its credential, its ports and its command line.
func (s *Swarm) enroll(ctx context.Context, asLeaf bool, enrolment ...string) (*Node, error) {
	index, depots := len(s.nodes), s.Depots()
	name := fmt.Sprintf("depot-%d", len(depots)+1)
	if asLeaf {
		name = fmt.Sprintf("leaf-%d", index-len(depots)+1)
	}
	if err := s.Enroll(ctx, name, enrolment...); err != nil {
		return nil, err
	}
	proxy, api, listen, redis, err := claimPorts()
	if err != nil {
		return nil, err
	}
	if s.cfg.APIPort != 0 {
		api = loopback(s.cfg.APIPort + index)
	}
	if usual := loopback(s.cfg.RedisPort + index); s.cfg.RedisPort != 0 && checkFree(usual) == nil {
		redis = usual
	}
	n := &Node{
		Name:       name,
		IsLeaf:     asLeaf,
		Binary:     s.cfg.Binary,
		URL:        "http://" + api,
		DataDir:    filepath.Join(s.cfg.Dir, name),
		LogFile:    filepath.Join(s.cfg.Dir, name+".log"),
		credential: filepath.Join(s.authority(), name+".pem"),
		listen:     listen,
		site:       s.net.attach(listen, proxy),
		env:        []string{"ALL_PROXY=socks5://" + proxy.Addr().String(), "NO_PROXY=", "no_proxy="},
	}
	s.net.change(func() { n.site.dialOnly = s.cfg.Hubs > 0 && index >= s.cfg.Hubs })
	n.Client = client.New(n.URL, client.WithRetryFor(0))
	if len(s.cfg.CPUs) > 0 {
		n.launcher = []string{"taskset", "--cpu-list", fmt.Sprint(s.cfg.CPUs[index%len(s.cfg.CPUs)])}
	}
	n.argv = []string{"serve", "--data", n.DataDir, "--credential", n.credential, "--api", api, "--listen", listen}
	n.env = append(n.env, "TIDELINE_NEVER_PUT_BACK=true") // a release that lacks the flag would refuse it
	n.argv = append(n.argv, s.cfg.Args...)
	if s.cfg.Redis {
		n.RedisAddr = redis
		n.argv = append(n.argv, "--redis", redis)
	}
	s.nodes = append(s.nodes, n)

	// One peer each, as an operator would give. The first node needs its one
	// only to come back from a wiped disk.
	if asLeaf {
		for i := range depots {
			n.argv = append(n.argv, "--upstream", depots[(index+i)%len(depots)].listen)
		}
	} else if index > 0 {
		n.seed = s.nodes[0].listen
		s.nodes[0].seed = s.Depots()[1].listen
	}
	return n, nil
}

// Nodes returns the nodes in the order they were added, running or not.
func (s *Swarm) Nodes() []*Node { return s.nodes[:len(s.nodes):len(s.nodes)] }

// Depots is those of them that are not leaves.
func (s *Swarm) Depots() []*Node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *Node) bool { return n.IsLeaf })
}

// Close kills the nodes and closes the network. It leaves the files.
func (s *Swarm) Close() {
	for _, n := range s.nodes {
		n.Kill()
	}
	s.net.close()
}

// Each calls f for all the nodes at once, and returns the first error.
func Each(ctx context.Context, nodes []*Node, f func(context.Context, *Node) error) error {
	g, ctx := errgroup.WithContext(ctx)
	for _, n := range nodes {
		g.Go(func() error {
			if err := f(ctx, n); err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			return nil
		})
	}
	return g.Wait()
}

func (s *Swarm) authority() string { return filepath.Join(s.cfg.Dir, "authority") }

// command runs the binary to completion.
func (s *Swarm) command(ctx context.Context, stdin io.Reader, args ...string) error {
	cmd := exec.CommandContext(ctx, s.cfg.Binary, args...)
	cmd.Stdin, cmd.Env = stdin, environment()
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("tideline %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return nil
}

// environment is this process's, less the settings meant for some other node.
func environment() []string {
	var env []string
	for _, v := range os.Environ() {
		if !strings.HasPrefix(v, "TIDELINE_") {
			env = append(env, v)
		}
	}
	return env
}
