package crdt

// Relisted returns an entry's values as [Change.Recover] takes them, to list them under another key. Long values must be loaded.
func (h *Held) Relisted() (left []Entry) {
	for _, c := range h.cells {
		if c.Kind != Shard {
			left = append(left, *c.Entry)
		}
	}
	for _, c := range h.totals {
		e := *c.Entry
		e.Value = shardOf([]parcel{parcelOfTotal(e.Incarnation, readingOf(c.Entry), total(c.Entry).beyond(c.added))})
		left = append(left, e)
	}
	return left
}
