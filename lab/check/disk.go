package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/lab/check/history"
)

// diskFaults are taken in turn by consecutive seeds.
var diskFaults = []history.FaultKind{history.Wipe, history.Restore, history.Flip, history.Clone}

// tamper harms one node's disk, once. Were there a second victim, a write seen
// by both could rightly vanish, and the checker could no longer say which must not.
func (n *nemesis) tamper(ctx, load context.Context, rnd *rand.Rand) error {
	order := rnd.Perm(len(n.nodes) - 1)
	if n.site.Hubs > 0 {
		hub := slices.IndexFunc(order, func(node int) bool { return node < n.site.Hubs })
		order[0], order[hub] = order[hub], order[0]
	}
	victim, source := order[0], order[0]
	fault := &history.Fault{Kind: diskFaults[n.opts.Seed%uint64(len(diskFaults))], Nodes: []int{victim}}
	if fault.Kind == history.Clone {
		source = order[1]
	}
	sleep(load, between(rnd, n.opts.Length/10, n.opts.Length/4))
	fault.Copied = n.now()
	copied := filepath.Join(n.site.Dir, "copy")
	if err := n.copyLive(source, copied); err != nil {
		return err
	}
	sleep(load, between(rnd, n.opts.Length/10, n.opts.Length/4))

	n.links.Lock()
	defer n.links.Unlock()
	n.processes.Lock()
	defer n.processes.Unlock()
	heal := func() {}
	if rnd.IntN(3) > 0 { // so that the disk holds writes which nobody else does
		heal = n.cut(victim)
		defer heal()
		sleep(load, time.Second)
	}
	fault.Start = n.now()
	defer n.finish(fault)
	node := n.nodes[victim]
	node.Kill()
	n.dismiss(victim)
	fault.Down = n.now()
	var err error
	switch fault.Kind {
	case history.Wipe:
		err = node.Wipe()
	case history.Flip:
		var files []string
		files, fault.Detail, err = damageFiles(node.DataDir, 1+rnd.IntN(3), rnd, harms)
		fault.TwoCopies = len(slices.DeleteFunc(files, holdsNoCopyOfWrites)) >= 2
		if err == nil && strings.Count(fault.Detail, "[superblock") == 2 {
			err = lendSuperblock(n.nodes[len(n.nodes)-1].DataDir, node.DataDir)
		}
	default:
		err = errors.Join(os.RemoveAll(node.DataDir), os.CopyFS(node.DataDir, os.DirFS(copied)))
	}
	if err = errors.Join(err, node.Launch()); err != nil {
		return fmt.Errorf("%s node %d: %w", fault.Kind, victim, err)
	}
	n.hire(victim)
	sleep(load, 2*time.Second)
	heal()
	if err := n.awaitServing(ctx, victim); err != nil {
		return fmt.Errorf("after a %s %s: %w", fault.Kind, fault.Detail, err)
	}
	return nil
}

// rot flips one bit in the log of a node that holds the only copy of its latest writes. Its clients carry on.
func (n *nemesis) rot(ctx, load context.Context, rnd *rand.Rand) (err error) {
	sleep(load, between(rnd, n.opts.Length/10, n.opts.Length/2))
	n.links.Lock()
	defer n.links.Unlock()
	n.processes.Lock()
	defer n.processes.Unlock()
	victim := rnd.IntN(len(n.nodes) - 1)
	defer n.cut(victim)()
	sleep(load, 2*time.Second)
	fault := &history.Fault{Kind: history.Rot, Nodes: []int{victim}, Span: history.Span{Start: n.now()}}
	defer n.finish(fault)
	node := n.nodes[victim]
	node.Kill()
	fault.Down = n.now()
	fault.Detail, err = flipBits(filepath.Join(node.DataDir, "log"), 1, rnd)
	if err = errors.Join(err, node.Launch()); err != nil {
		return fmt.Errorf("%s node %d: %w", fault.Kind, victim, err)
	}
	return n.awaitServing(ctx, victim)
}

// copyLive copies a running node's folder as a file system's snapshot would.
func (n *nemesis) copyLive(node int, to string) error {
	n.processes.Lock()
	defer n.processes.Unlock()
	defer n.finish(&history.Fault{Kind: history.Pause, Nodes: []int{node}, Span: history.Span{Start: n.now()}})
	return n.paused(node, func() error {
		time.Sleep(4 * pollEvery) // a signal does not stop a system call under way
		return os.CopyFS(to, os.DirFS(n.nodes[node].DataDir))
	})
}

// lendSuperblock follows the runbook for the one damage that is meant to need an operator: that of both superblock files.
func lendSuperblock(from, to string) error {
	superblock, err := os.ReadFile(filepath.Join(from, "superblock"))
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(to, "superblock.copy")), os.WriteFile(filepath.Join(to, "superblock"), superblock, 0o600))
}

// holdsNoCopyOfWrites is true of all files but those that docs/formats/store.md gives
// two copies of: the log, the own-writes log, and the receipts.
func holdsNoCopyOfWrites(file string) bool {
	return !slices.Contains([]string{"log", "ledger", "receipts"}, filepath.Dir(file))
}

// harm damages a file, given its contents and an offset among the bytes in use.
type harm struct {
	name  string
	apply func(path string, data []byte, at int, rnd *rand.Rand) error
}

var harms = []harm{
	{"a flipped bit", func(path string, data []byte, at int, rnd *rand.Rand) error {
		data[at] ^= 1 << rnd.IntN(8)
		return os.WriteFile(path, data, 0o600)
	}},
	{"a zeroed block", func(path string, data []byte, at int, _ *rand.Rand) error {
		const blockBytes = 4096
		from := at / blockBytes * blockBytes
		clear(data[from:min(from+blockBytes, len(data))])
		return os.WriteFile(path, data, 0o600)
	}},
	{"cut short", func(path string, _ []byte, at int, _ *rand.Rand) error { return os.Truncate(path, int64(at)) }},
	{"deleted", func(path string, _ []byte, _ int, _ *rand.Rand) error { return os.Remove(path) }},
}

// flipBits flips a bit in each of so many files under dir, and says where.
func flipBits(dir string, count int, rnd *rand.Rand) (where string, err error) {
	_, where, err = damageFiles(dir, count, rnd, harms[:1])
	return where, err
}

// logPadding is the byte that docs/formats/log.md gives.
const logPadding = 0xa5

// damageFiles does one of the harms to each of so many files under dir, and says what it did.
// It avoids trailing zeros and a log's padding, which are space set aside and not yet used.
func damageFiles(dir string, count int, rnd *rand.Rand, harms []harm) (files []string, detail string, err error) {
	var paths []string
	err = filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return nil, "", err
	}
	for _, i := range rnd.Perm(len(paths)) {
		data, err := os.ReadFile(paths[i])
		if err != nil {
			return files, detail, err
		}
		used := len(bytes.TrimRight(data, "\x00"))
		for used > 0 && data[used-1] == logPadding {
			used--
		}
		if used == 0 || len(files) == count {
			continue
		}
		file, at, harm := paths[i][len(dir)+1:], rnd.IntN(used), harms[rnd.IntN(len(harms))]
		files = append(files, file)
		detail += fmt.Sprintf("[%s, byte %d of %d: %s]", file, at, used, harm.name)
		if err := harm.apply(paths[i], data, at, rnd); err != nil {
			return files, detail, err
		}
	}
	return files, detail, nil
}
