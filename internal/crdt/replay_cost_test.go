package crdt

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/steps"
)

func nothingFolded(string) ([]Entry, error) { return nil, nil }

func TestClaimedKeysTakeLittleOfAReplaysMemory(t *testing.T) {
	defer func(keys, ahead int) { maxSetKeys, readAheadKeys = keys, ahead }(maxSetKeys, readAheadKeys)
	maxSetKeys, readAheadKeys = 1000, 1000
	disk, lock, err := vfs.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	replay := NewReplayIn(spill.NewPool(disk, "scratch", 256<<10), clock.Vector{})
	defer replay.Close()
	const batches, keys = 200, 100
	var heap [2]float64
	for half := range heap {
		for i := range batches {
			seq := clock.Seq(1 + keys*(half*batches+i))
			rec := record{id: clock.Dot{Writer: 1, Seq: seq}, last: seq + keys - 1, time: int64(seq)}
			for k := range clock.Seq(keys) {
				rec.parts = append(rec.parts, part{key: fmt.Sprintf("booking/%07d", seq+k), paths: []Path{""}, flags: foundEmpty})
			}
			if _, err := replay.Add([]Entry{rec.entry()}, clock.Vector{1: rec.last}, nothingFolded); err != nil {
				t.Fatal(err)
			}
		}
		heap[half] = heapInUse()[0]
	}
	runtime.KeepAlive(replay)
	if each := (heap[1] - heap[0]) / (batches * keys); each > 25 {
		t.Errorf("each claimed key takes %.0f bytes of memory", each)
	}
}

// Depots that are apart add members to one object, each under a new name, and their backlogs then arrive in turn.
func TestClaimsOnOtherMembersOfASetAreNotLookedAt(t *testing.T) {
	const depots = 3
	steps.LinearIn(t, "internal/crdt/", 150, func(size int) {
		created := clock.Dot{Writer: 9, Seq: 1}
		document := []Entry{{Incarnation: created, Kind: Create, Writer: created.Writer, Seq: created.Seq}}
		known := clock.Vector{created.Writer: created.Seq}
		replay := NewReplay(known.Clone())
		for w := clock.WriterID(1); w <= depots; w++ {
			var backlog []Entry
			for seq := clock.Seq(1); seq <= clock.Seq(size); seq++ {
				member := Path("").Member("queue").Member(fmt.Sprint(w, "-", seq))
				claim := part{key: "gate", paths: []Path{member}, incarnations: []clock.Dot{created}, incarnation: created}
				backlog = append(backlog, (&record{id: clock.Dot{Writer: w, Seq: seq}, last: seq, time: int64(seq), parts: []part{claim}}).entry())
			}
			known[w] = clock.Seq(size)
			if _, err := replay.Add(backlog, known, func(string) ([]Entry, error) { return document, nil }); err != nil {
				t.Fatal(err)
			}
			if got := replay.Verdicts().Verdict(clock.Dot{Writer: w, Seq: clock.Seq(size)}); got != Stands {
				t.Fatalf("the last claim has verdict %d", got)
			}
		}
	})
}

// The snapshot has a claim for each member that the set has ever had.
func TestTheSnapshotsClaimsOnOtherMembersAreNotLookedAt(t *testing.T) {
	steps.LinearIn(t, "internal/crdt/", 150, func(size int) {
		created := clock.Dot{Writer: 9, Seq: 1}
		member := func(i int) Path { return Path("").Member("queue").Member(fmt.Sprint(i)) }
		document := []Entry{{Incarnation: created, Kind: Create, Writer: created.Writer, Seq: created.Seq}}
		var backlog []Entry
		for i := range size {
			old := claimEntry(holder{incarnation: created, path: member(2 * i)})
			old.Writer, old.Seq = created.Writer, clock.Seq(2+i)
			claim, id := part{key: "gate", paths: []Path{member(i)}, incarnations: []clock.Dot{created}, incarnation: created}, clock.Dot{Writer: 1, Seq: clock.Seq(1 + i)}
			document, backlog = append(document, old), append(backlog, (&record{id: id, last: id.Seq, time: int64(i), parts: []part{claim}}).entry())
		}
		document = Squash(document)
		replay, known := NewReplay(clock.Vector{9: clock.Seq(1 + size)}), clock.Vector{1: clock.Seq(size), 9: clock.Seq(1 + size)}
		if _, err := replay.Add(backlog, known, func(string) ([]Entry, error) { return document, nil }); err != nil {
			t.Fatal(err)
		}
		for i := range size {
			if stands := replay.Verdicts().Verdict(clock.Dot{Writer: 1, Seq: clock.Seq(1 + i)}) == Stands; stands != (i%2 == 1) {
				t.Fatalf("the claim on member %d stands: %t", i, stands)
			}
		}
	})
}
