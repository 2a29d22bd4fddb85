package node_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

func TestABackupUnderWritesAndSwapsIsOneMoment(t *testing.T) {
	a := newSwarm(t, 1)[0]
	var acknowledged atomic.Int64
	var done atomic.Bool
	var load sync.WaitGroup
	defer load.Wait()
	defer done.Store(true)
	repeat := func(f func() error) {
		load.Go(func() {
			for !done.Load() {
				if err := f(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	pair := []api.Edit{{Op: api.Increment, Key: "from", Doc: []byte(`{"n":1}`)}, {Op: api.Increment, Key: "to", Doc: []byte(`{"n":1}`)}}
	move := func() error {
		_, err := a.Write(t.Context(), pair, "")
		acknowledged.Add(1)
		return err
	}
	must(t, move())
	repeat(move)
	repeat(move)
	repeat(func() error { _, err := a.Compact(t.Context()); return err })

	for round := 0; (round < 10 || a.status().Epoch.Number < 6) && !t.Failed(); round++ {
		owed := acknowledged.Load()
		// Under another authority the copy cannot top itself up from the original.
		restored := enroll(t, newAuthority(t), "b").restore(a.backup())
		restored.cfg.JoinWithoutMajority = true
		restored.start().awaitServing()
		from, _, err := restored.Get(t.Context(), "from")
		must(t, err)
		var count struct{ N int64 }
		if must(t, json.Unmarshal(from.Doc, &count)); count.N < owed {
			t.Errorf("the backup has %d of the %d writes acknowledged before it", count.N, owed)
		}
		restored.has("to", string(from.Doc))
		restored.stop()
	}
}

func TestWritesThatOnlyABackupHoldsReachTheSwarm(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, c := s[0], s[1], s[2]
	a.write(api.Put, "dock", `{}`)
	converge(s...)
	a.stop()
	b.stop()
	c.write(api.Increment, "crane", `{"moves":1}`)
	c.write(api.Patch, "dock", `{"ship":"Ada"}`)
	saved := c.backup()
	c.stop()
	c.cfg.DataDir = t.TempDir() // the disk is lost

	a.start().write(api.Delete, "dock", "")
	b.start().write(api.Increment, "crane", `{"moves":10}`)
	vouch(a, b)
	compact(a, b)
	compact(a, b)

	// The same backup starts two depots, and its writes still count once.
	again := *saved
	d := a.recruit("d").restore(&again).start()
	c.restore(saved).start().awaitServing().write(api.Increment, "crane", `{"moves":100}`)
	converge(a, b, c, d)
	a.has("crane", `{"moves":111}`)
	if held := a.has("dock", "").Quarantined; len(held) != 1 {
		t.Errorf("the quarantine has %v", held)
	}
}

func TestASeededDepotFetchesOnlyTheDifference(t *testing.T) {
	t.Parallel()
	var lines strings.Builder
	for i := range 4000 {
		fmt.Fprintf(&lines, `{"key":"box/%d","doc":{"seal":"%s"}}`+"\n", i, rand.Text()+rand.Text()+rand.Text())
	}
	a := enroll(t, newAuthority(t), "a").found(lines.String())
	drive := a.backup()
	for i := range 20 {
		a.write(api.Patch, fmt.Sprint("box/", 200*i), `{"open":true}`)
	}
	compact(a)
	seeded, empty := a.recruit("b").restore(drive).start(), a.recruit("c").start()
	converge(a, seeded, empty)
	fetched := func(d *depot) int64 {
		stats, _, err := d.Stats(t.Context())
		must(t, err)
		return stats.Rejoin.FetchedBytes
	}
	t.Logf("fetched: seeded %d bytes, empty %d", fetched(seeded), fetched(empty))
	if fetched(seeded) == 0 || fetched(seeded) > fetched(empty)/20 {
		t.Error("the seeded depot fetched more than the difference")
	}
}

// The advice that comes with ErrNoSuperblock must work.
func TestAPeersSuperblockSavesAFolderThatLostItsOwn(t *testing.T) {
	a := newSwarm(t, 1)[0]
	b := a.recruit("b")
	b.cfg.NoVote = true
	converge(a, b.start())
	a.stop()
	b.write(api.Put, "in a table", `{}`)
	b.stop()
	b.start().write(api.Put, "in the log", `{}`)
	b.stop()
	a.start().write(api.Put, "later", `{}`)
	vouch(a)

	superblock := filepath.Join(b.cfg.DataDir, "superblock")
	must(t, errors.Join(os.Remove(superblock), os.Remove(superblock+".copy"), os.Remove(filepath.Join(b.cfg.DataDir, "snapshots", "adopted"))))
	if _, err := node.Start(b.cfg); !errors.Is(err, commitlog.ErrNoSuperblock) {
		t.Fatalf("starting without a superblock gave %v", err)
	}
	text, err := os.ReadFile(filepath.Join(a.cfg.DataDir, "superblock"))
	must(t, errors.Join(err, os.WriteFile(superblock, text, 0o600)))
	converge(a, b.start())
	for _, key := range []string{"in a table", "in the log", "later"} {
		a.has(key, `{}`)
	}
}

func TestWritesThatOnlyABackupHoldsAreCountedAndKeptTwice(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, c := s[0], s[1], s[2]
	a.stop()
	b.stop()
	const writes = 20
	for i := range writes {
		c.write(api.Put, fmt.Sprint("dock/", i), `{}`)
	}
	saved := c.backup()
	c.loseDisk(s).restore(saved).start()
	if counted := c.status().Unshared.Changes; counted < writes {
		t.Errorf("the restored depot counts %d of its %d unshared writes", counted, writes)
	}
	c.stop()
	tables, _ := filepath.Glob(filepath.Join(c.cfg.DataDir, "overlay", "*.table"))
	for _, table := range tables {
		must(t, os.Remove(table))
	}
	converge(a.start(), b.start(), c.start())
	for i := range writes {
		a.has(fmt.Sprint("dock/", i), `{}`)
	}
}

func TestAFolderOfAnotherReleaseKeepsItsListAsItWas(t *testing.T) {
	d := newSwarm(t, 1)[0]
	d.listValues("k/", 3)
	d.stop()
	must(t, os.WriteFile(filepath.Join(d.cfg.DataDir, "anchor"), nil, 0o600)) // as the first release had
	files := filepath.Join(d.cfg.DataDir, segment.Dir, "*")
	before, _ := filepath.Glob(files)
	if _, err := node.Start(d.cfg); !errors.Is(err, commitlog.ErrFirstFormat) {
		t.Fatalf("starting gave %v", err)
	}
	if after, _ := filepath.Glob(files); !slices.Equal(before, after) {
		t.Errorf("the files were %v, and are %v", before, after)
	}
}

func TestTheViewerOfABackupDialsNobody(t *testing.T) {
	a := newSwarm(t, 1)[0]
	_, err := a.Compact(t.Context())
	must(t, err)
	address, backup := a.PeerAddr(), a.backup()
	a.stop()
	production, err := net.Listen("tcp", address)
	must(t, err)
	defer production.Close()
	viewer := enroll(t, newAuthority(t), "viewer").restore(backup)
	viewer.cfg.JoinWithoutMajority, viewer.cfg.NoVote = true, true
	viewer.start().awaitServing()
	must(t, production.(*net.TCPListener).SetDeadline(time.Now().Add(time.Second)))
	if conn, err := production.Accept(); err == nil {
		conn.Close()
		t.Error("it dialled a depot that the backup names")
	}
}
