package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/bench/link"
)

// depot is a node in a network namespace of its own.
type depot struct {
	*client.Client
	name    string
	port    *link.Port
	serve   []string // its command line
	process *exec.Cmd
}

const hubs, apiAddr, peerPort = 3, "127.0.0.1:7400", ":7300"

// startSwarm starts three hubs, and two depots that can only dial out. The caller must stop those that it returns, even with an error.
func startSwarm(ctx context.Context, binary, dir string) (depots []*depot, err error) {
	authority := filepath.Join(dir, "authority")
	command := func(args ...string) {
		if out, failure := exec.CommandContext(ctx, binary, args...).CombinedOutput(); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w: %s", args[0], failure, out))
		}
	}
	files := func(d *depot) []string {
		return []string{"--data", filepath.Join(dir, d.name), "--credential", filepath.Join(authority, d.name+".pem")}
	}
	command("swarm", "new", authority)
	var peers []netip.AddrPort
	for i := range hubs + 2 {
		port, err := link.Open(i, "127.0.0.1:0")
		if err != nil {
			return depots, err
		}
		inside := client.WithHTTPClient(&http.Client{Transport: &http.Transport{DialContext: port.Dial}})
		depots = append(depots, &depot{Client: client.New(apiAddr, inside), name: fmt.Sprint("depot-", i), port: port})
		peers = append(peers, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port.UDPPort()))
		command("swarm", "enroll", authority, depots[i].name)
	}
	if command(append([]string{"init"}, files(depots[0])...)...); err != nil {
		return depots, err
	}
	for i, d := range depots {
		d.port.Change(func(c *link.Conditions) { c.Peers, c.DialOnly = peers, i >= hubs })
		d.serve = append([]string{binary, "serve", "--api", apiAddr, "--listen", link.Addr(i).String() + peerPort, "--compact-every", "0"}, files(d)...)
		for hub := range min(i, hubs) {
			d.serve = append(d.serve, "--peer", link.Addr(hub).String()+peerPort)
		}
		if err := d.start(ctx); err != nil {
			return depots, err
		}
	}
	if err := awaitState(ctx, api.StateCurrent, depots...); err != nil {
		return depots, err
	}
	if _, err := depots[0].Compact(ctx); err != nil {
		return depots, err
	}
	return depots, awaitState(ctx, api.StateCurrent, depots...)
}

func (d *depot) start(ctx context.Context, flags ...string) error {
	d.process = exec.CommandContext(ctx, d.serve[0], slices.Concat(d.serve[1:], flags)...)
	return d.port.Inside(d.process.Start)
}

// shape restarts the node behind a link whose speed it knows.
func (d *depot) shape(ctx context.Context, s link.Shape) error {
	d.stop()
	d.port.Change(func(c *link.Conditions) { c.Shape = s })
	return d.start(ctx, "--uplink", fmt.Sprint(s.UpBytesPerSec*8/1000, "kbit"), "--downlink", fmt.Sprint(s.DownBytesPerSec*8/1000, "kbit"))
}

func (d *depot) stop() {
	if d.process != nil && d.process.Process != nil {
		_ = d.process.Process.Kill() // it may have ended
		_ = d.process.Wait()         // which reports the kill
	}
}

func (d *depot) setCutOff(cut bool) { d.port.Change(func(c *link.Conditions) { c.Down = cut }) }

func awaitState(ctx context.Context, state string, depots ...*depot) error {
	for _, d := range depots {
		for s, _ := d.Status(ctx); s.State != state; s, _ = d.Status(ctx) {
			if time.Sleep(20 * time.Millisecond); ctx.Err() != nil {
				return fmt.Errorf("%s is %s, and not %s: %w", d.name, s.State, state, ctx.Err())
			}
		}
	}
	return nil
}
