package wire

// AppendStrings adds a counted list to b.
func AppendStrings(b []byte, list []string) []byte {
	b = AppendUvarint(b, uint64(len(list)))
	for _, s := range list {
		b = AppendString(b, s)
	}
	return b
}

// Texts is the inverse of [AppendStrings].
func (r *Reader) Texts() (list []string) {
	for range r.Count(1) {
		list = append(list, r.Text())
	}
	return list
}
