// Command leafbench measures a real leaf behind a real TCP link of 64 kbit/s that loses 1% of its packets. It needs root.
//
//	leafbench -binary bin/tideline -scene fetch [-- more flags for the leaf]
//
// In the scene idle it counts the link's bytes. In the others the link is full, and it times small writes from one node's
// answer until the other shows them: while the leaf is in a fetch of an epoch, in a long update, or sending and receiving photos.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/bench/link"
)

var (
	binary    = flag.String("binary", "bin/tideline", "the program to measure")
	scene     = flag.String("scene", "fetch", "idle, fetch, update or photos")
	length    = flag.Duration("for", 3*time.Minute, "how long to measure")
	roundTrip = flag.Duration("round-trip", 600*time.Millisecond, "the link's")
)

const bytesPerSec = 8000

type site struct {
	*link.Port
	*client.Client
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	dir, err := os.MkdirTemp("", "leafbench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var nodes sync.WaitGroup
	defer nodes.Wait()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	hub, ship, err := start(ctx, dir, &nodes)
	if err != nil {
		return err
	}
	if *scene == "idle" {
		return idle(ctx, ship)
	} else if err := fill(ctx, hub, ship); err != nil {
		return err
	}
	var timing sync.WaitGroup
	timing.Go(func() { fmt.Println("from the leaf:", cross(ctx, ship, hub, "hold/up/")) })
	if *scene == "photos" {
		timing.Go(func() { fmt.Println("to the leaf:", cross(ctx, hub, ship, "hold/down/")) })
	}
	received, sent := ship.Traffic()
	time.Sleep(*length)
	receivedAfter, sentAfter := ship.Traffic()
	timing.Wait()
	full := bytesPerSec * length.Seconds() / 100
	fmt.Printf("the link was %.0f%% full inward, and %.0f%% outward\n", float64(receivedAfter-received)/full, float64(sentAfter-sent)/full)
	return ctx.Err()
}

// start returns once the leaf is current. The nodes run until ctx ends.
func start(ctx context.Context, dir string, nodes *sync.WaitGroup) (hub, ship site, err error) {
	ca := filepath.Join(dir, "ca")
	own := func(verb, name string) []string {
		return []string{verb, "--data", filepath.Join(dir, name), "--credential", filepath.Join(ca, name+".pem")}
	}
	for _, args := range [][]string{{"swarm", "new", ca}, {"swarm", "enroll", ca, "hub", "ship"}, own("init", "hub")} {
		if out, err := exec.CommandContext(ctx, *binary, args...).CombinedOutput(); err != nil {
			return hub, ship, fmt.Errorf("%w: %s", err, out)
		}
	}
	var peers []netip.AddrPort
	serve := [][]string{own("serve", "hub"), slices.Concat(own("serve", "ship"), []string{"--upstream", link.Addr(0).String() + ":7300"}, flag.Args())}
	for i, s := range []*site{&hub, &ship} {
		if s.Port, err = link.Open(i, "127.0.0.1:0"); err != nil {
			return hub, ship, err
		}
		peers = append(peers, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), s.UDPPort()))
		s.Client = client.New("127.0.0.1:7400", client.WithHTTPClient(&http.Client{Transport: &http.Transport{DialContext: s.Dial, MaxIdleConnsPerHost: 256}}))
		cmd := exec.CommandContext(ctx, *binary, serve[i]...)
		if err := s.Inside(cmd.Start); err != nil {
			return hub, ship, err
		}
		nodes.Go(func() { _ = cmd.Wait() }) // it ends by being killed
	}
	ship.Change(func(c *link.Conditions) {
		c.Shape = link.Shape{DownBytesPerSec: bytesPerSec, UpBytesPerSec: bytesPerSec, RoundTrip: *roundTrip, Loss: 0.01}
	})
	hub.Change(func(c *link.Conditions) { c.Shape = link.Shape{RoundTrip: *roundTrip, Loss: 0.01} })
	for _, s := range []site{hub, ship} {
		s.Change(func(c *link.Conditions) { c.Peers = peers })
	}
	return hub, ship, await(ctx, func() bool { s, _ := ship.Status(ctx); return s.State == api.StateCurrent })
}

func await(ctx context.Context, holds func() bool) error {
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil || time.Since(began) > time.Minute {
			return errors.New("a minute has passed")
		}
	}
	return nil
}

func idle(ctx context.Context, ship site) error {
	time.Sleep(10 * time.Second)
	received, sent := ship.Traffic()
	stale := 0
	for range *length / time.Second {
		time.Sleep(time.Second)
		if s, err := ship.Status(ctx); err != nil {
			return err
		} else if s.Stale {
			stale++
		}
	}
	receivedAfter, sentAfter := ship.Traffic()
	month := float64(30*24*time.Hour) / float64(*length) / 1e6
	fmt.Printf("in 30 days: %.1f MB received, %.1f MB sent; stale for %d s\n", float64(receivedAfter-received)*month, float64(sentAfter-sent)*month, stale)
	return nil
}

// fill gives the link twice what it can carry while it is measured.
func fill(ctx context.Context, hub, ship site) (err error) {
	ship.Change(func(c *link.Conditions) { c.Down = *scene == "fetch" })
	photo := make([]byte, 50_000)
	for i := 0; err == nil && i*len(photo) < int(2*bytesPerSec*length.Seconds()); i++ {
		rand.Read(photo)
		if _, err = hub.Put(ctx, fmt.Sprint("photo/hub/", i), map[string][]byte{"jpeg": photo}); err == nil && *scene == "photos" {
			_, err = ship.Put(ctx, fmt.Sprint("photo/ship/", i), map[string][]byte{"jpeg": photo})
		}
	}
	if err == nil && *scene == "fetch" {
		_, err = hub.Compact(ctx)
	}
	ship.Change(func(c *link.Conditions) { c.Down = false })
	return err
}

// cross writes about once a second. A write that has not crossed in a minute counts as taking that.
func cross(ctx context.Context, from, to site, prefix string) string {
	const every = 730 * time.Millisecond
	took := make([]time.Duration, *length/every)
	var crossing sync.WaitGroup
	for i := range took {
		crossing.Go(func() {
			key := fmt.Sprint(prefix, i)
			if _, err := from.Put(ctx, key, map[string]string{"ship": "Ada"}); err != nil {
				log.Print(err)
			}
			began := time.Now()
			_ = await(ctx, func() bool { _, _, err := to.Get(ctx, key); return err == nil })
			took[i] = time.Since(began).Round(10 * time.Millisecond)
		})
		time.Sleep(every)
	}
	crossing.Wait()
	slices.Sort(took)
	return fmt.Sprintf("%d writes, median %v, p99 %v, worst %v", len(took), took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
}
