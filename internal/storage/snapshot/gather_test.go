package snapshot

import (
	"fmt"
	"reflect"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"weak"

	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

func sampleBlocks(n int) (blocks []block) {
	for i := range n {
		b := block{last: fmt.Sprint("key ", i), stamp: uint64(i)}
		for k := range i % 3 {
			b.cold = append(b.cold, extent{from: uint32(i), size: uint32(k)})
		}
		blocks = append(blocks, b)
	}
	return blocks
}

func TestGatheredBlocksOutliveCollectionsThatDoNotScanThem(t *testing.T) {
	scanned := func() int64 {
		runtime.GC()
		runtime.GC() // which empties the pools
		sample := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	const count = 50_000
	before := scanned()
	blocks := gather(sampleBlocks(count), nil, sampleBlocks(1))
	if more := scanned() - before; more > 20*count {
		t.Errorf("the collector scans %d more bytes", more)
	}
	if !reflect.DeepEqual(blocks, slices.Concat(sampleBlocks(count), sampleBlocks(1))) {
		t.Error("the blocks have changed")
	}
}

func TestGatherKnowsEveryPointerOfABlock(t *testing.T) {
	var pointers func(name string, of reflect.Type) []string
	pointers = func(name string, of reflect.Type) (names []string) {
		switch kind := of.Kind(); {
		case kind == reflect.Struct:
			for field := range of.Fields() {
				names = append(names, pointers(field.Name, field.Type)...)
			}
		case kind == reflect.Array:
			return pointers(name, of.Elem())
		case kind > reflect.Complex128:
			return []string{name}
		}
		return names
	}
	got := slices.Concat(pointers("", reflect.TypeFor[block]()), pointers("", reflect.TypeFor[extent]()))
	if !slices.Equal(got, []string{"last", "cold"}) {
		t.Errorf("these fields hold pointers: %v", got)
	}
}

func TestACatalogKeepsNothingOfItsFile(t *testing.T) {
	_, snaps := history(t, 1, 200, 1)
	phrases := []string{"crane"}
	for b := range 256 {
		phrases = append(phrases, string([]byte{byte(b)}))
	}
	snap, former := snaps[0], map[serial]*column.Phrases{1: column.NewPhrases(phrases)}
	file := appendRangeFrame(appendManifestFrame(nil, snap.manifest, dictionaries{former: former}), snap.blocks)
	c, kept := must(parseCatalog(column.StringOf(file), snap.id, &pacer{ctx: t.Context()})), weak.Make(&file[0])
	runtime.GC()
	if kept.Value() != nil || len(c.former) != 1 || len(c.ranges) != 1 {
		t.Errorf("with %d dictionaries and %d ranges, the file is in memory: %v", len(c.former), len(c.ranges), kept.Value() != nil)
	}
}
