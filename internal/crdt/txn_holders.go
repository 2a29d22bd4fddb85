package crdt

import (
	"cmp"
	"slices"
	"sort"
)

// A snapshot keeps the last claim on every member that a document has ever had. A new claim looks only at those that it overlaps.

// fewHolders take less time to go through than to look up.
const fewHolders = 4

func indexByPath(holders []holder) (positions []int32) {
	if len(holders) <= fewHolders {
		return nil
	}
	for i := range holders {
		positions = append(positions, int32(i))
	}
	slices.SortFunc(positions, func(i, j int32) int { return cmp.Compare(holders[i].path, holders[j].path) })
	return positions
}

// appendHolders adds the positions of the holders of a path, and if asked of those beneath it.
func (b *baseline) appendHolders(dst []int32, p Path, beneath bool) []int32 {
	at := sort.Search(len(b.byPath), func(k int) bool { return b.holders[b.byPath[k]].path >= p })
	for _, i := range b.byPath[at:] {
		if held := b.holders[i].path; held != p && (!beneath || !held.within(p)) {
			break
		}
		dst = append(dst, i)
	}
	return dst
}

// overlapping returns, newest first, at least the holders of the whole key, and those that overlap any of the paths.
func (b *baseline) overlapping(paths []Path) (holders []holder) {
	if b.byPath == nil || len(paths) > 0 && subtreeOf(paths[0]) == "" {
		return b.holders
	}
	found := b.appendHolders(nil, "", false)
	if len(paths) > 0 {
		found = b.appendHolders(found, everyField, false)
	}
	for _, p := range paths {
		found = b.appendHolders(found, p, true)
		for above := range p.parents() {
			found = b.appendHolders(found, above, false)
		}
	}
	slices.Sort(found)
	for _, i := range slices.Compact(found) {
		holders = append(holders, b.holders[i])
	}
	return holders
}
