// Backlog measures what one depot's huge offline import costs a swarm of three
// real processes. The depot is cut off, takes the import, is backed up, misses
// two compactions and returns. It needs Linux, and disk for six times the import.
//
//	GOMAXPROCS=1 go run ./lab/bench/backlog -binary bin/tideline -mb 1536
package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

const (
	docBytes  = 4 << 10
	batchDocs = 50
	probeGap  = 20 * time.Millisecond
)

func main() {
	binary := flag.String("binary", "bin/tideline", "the executable to measure")
	megabytes := flag.Int("mb", 1536, "the size of the import, in MiB")
	patience := flag.Duration("patience", 10*time.Minute, "how long to wait for the depots to agree")
	flag.Parse()
	if err := run(context.Background(), *binary, *megabytes<<20, *patience); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, binary string, size int, patience time.Duration) error {
	dir, err := os.MkdirTemp("", "backlog")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s, err := swarm.Start(ctx, swarm.Config{Binary: binary, Dir: dir, Nodes: 3})
	if err != nil {
		return err
	}
	defer s.Close()
	nodes := s.Nodes()
	home, away := nodes[:2], nodes[2]

	step := func(name string, f func() error) error {
		began := time.Now()
		err := f()
		fmt.Printf("%s: %.1f s, error %v\n", name, time.Since(began).Seconds(), err)
		for _, n := range nodes {
			_, sent := n.Traffic()
			fmt.Printf("  %s: peak memory %s, sent %d MiB\n", n.Name, peakMemory(n), sent>>20)
		}
		return err
	}
	s.Cut(away)
	if err := step("import", func() error { return load(ctx, away, size) }); err != nil {
		return err
	}
	for range 2 {
		if _, err := swarm.Compact(ctx, home); err != nil {
			return err
		}
	}
	backupErr := step("backup", func() error { return away.Client.Backup(ctx, io.Discard) })

	var probes []func()
	for _, n := range nodes {
		probes = append(probes, probe(ctx, n))
	}
	s.Heal(away)
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = step("spread", func() error {
		return swarm.Until(waiting, nodes, func(ctx context.Context) error { return holdLast(ctx, home) })
	})
	for _, stop := range probes {
		stop()
	}
	if err == nil {
		err = step("equal digests", func() error {
			return swarm.Until(waiting, nodes, func(ctx context.Context) error { return swarm.Converge(ctx, nodes) })
		})
	}
	if err == nil {
		err = step("compact", func() error { _, err := swarm.Compact(waiting, nodes); return err })
	}
	if err != nil {
		return err
	}
	return backupErr
}

// load writes random text under random keys, so that nothing compresses much
// and every table spans all keys. Its last write is to the key "last".
func load(ctx context.Context, n *swarm.Node, size int) error {
	c := client.New(n.URL)
	noise := make([]byte, docBytes*3/4)
	for ; size > 0; size -= batchDocs * docBytes {
		edits := make([]api.Edit, batchDocs)
		for i := range edits {
			_, _ = rand.Read(noise) // never fails
			doc := fmt.Appendf(nil, `{"text":"%s"}`, base64.StdEncoding.EncodeToString(noise))
			edits[i] = api.Edit{Op: api.Put, Key: "import/" + rand.Text(), Doc: doc}
		}
		if _, err := c.Batch(ctx, edits); err != nil {
			return err
		}
	}
	_, err := c.Put(ctx, "last", map[string]bool{"done": true})
	return err
}

func holdLast(ctx context.Context, nodes []*swarm.Node) error {
	for _, n := range nodes {
		if _, _, err := n.Client.Get(ctx, "last"); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	return nil
}

// probe writes to the node as a local client would. Stop prints how it fared.
func probe(ctx context.Context, n *swarm.Node) (stop func()) {
	var stopped atomic.Bool
	done := make(chan struct{})
	go func() {
		defer close(done)
		var longest time.Duration
		writes, failed := 0, 0
		for ; !stopped.Load(); writes++ {
			began := time.Now()
			if _, err := n.Client.Put(ctx, "probe/"+n.Name, map[string]int{"n": writes}); err != nil {
				failed++
			}
			longest = max(longest, time.Since(began))
			time.Sleep(probeGap)
		}
		fmt.Printf("  %s: %d writes, %d failed, longest %v\n", n.Name, writes, failed, longest.Round(time.Millisecond))
	}()
	return func() { stopped.Store(true); <-done }
}

var highWater = regexp.MustCompile(`VmHWM:\s*(.*)`)

func peakMemory(n *swarm.Node) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	if m := highWater.FindSubmatch(status); m != nil {
		return string(m[1])
	}
	return "unknown"
}
