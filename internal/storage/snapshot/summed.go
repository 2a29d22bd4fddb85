package snapshot

import "github.com/tidewater-freight/tideline/internal/crdt"

// SummedBy gives, for each counter of a document that has a sum, the number of a past cut since which that has not grown.
func (s *Snapshot) SummedBy(key string) (map[crdt.Path]int, error) {
	c := spareCursors.Get().(*Cursor).on(s)
	defer c.release()
	cuts := map[crdt.Path]int{}
	var d document
	if !c.Seek(key) || c.Key() != key || !c.scan.decode(&d) {
		return cuts, c.Err()
	}
	for i, e := range d.entries {
		if e.Kind == crdt.Shard && e.Writer == 0 {
			cuts[e.Path] = max(cuts[e.Path], s.manifest.Cuts.Len()-int(s.manifest.Number-d.ages[i].value))
		}
	}
	return cuts, c.Err()
}

// Shaped is the number of the last epoch that may have added a field to a document, or removed one. It is zero if there is no document.
func (s *Snapshot) Shaped(key string) (uint64, error) {
	c := spareCursors.Get().(*Cursor).on(s)
	defer c.release()
	var d document
	if c.Seek(key) && c.Key() == key {
		c.scan.decode(&d)
	}
	return d.shaped, c.Err()
}
