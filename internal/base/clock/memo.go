package clock

// Memo remembers something about each writer, for a loop that asks at every row. It takes a
// fifth of a map's time. Its zero value is empty, and it is not safe for concurrent use.
type Memo[V any] struct {
	places []memoPlace[V] // a hash table, kept at most a quarter full
	used   int
}

type memoPlace[V any] struct {
	writer WriterID
	value  *V // nil if the place is free
}

func (m *Memo[V]) place(w WriterID) *memoPlace[V] {
	mask := uint64(len(m.places) - 1)
	for i := uint64(w) * 0x9e3779b97f4a7c15 >> 40; ; i++ {
		if p := &m.places[i&mask]; p.writer == w || p.value == nil {
			return p
		}
	}
}

// Get returns nil for a writer that has not been added.
func (m *Memo[V]) Get(w WriterID) *V {
	if m.used == 0 {
		return nil
	}
	return m.place(w).value
}

// Add is for a writer that has not been.
func (m *Memo[V]) Add(w WriterID, v V) *V {
	if m.used++; 4*m.used > len(m.places) {
		old := m.places
		m.places = make([]memoPlace[V], max(16, 2*len(old)))
		for _, p := range old {
			if p.value != nil {
				*m.place(p.writer) = p
			}
		}
	}
	*m.place(w) = memoPlace[V]{w, &v}
	return &v
}
