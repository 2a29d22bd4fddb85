package selector

// Meter counts the work of matching, and can stop it. Its unit is one step of a regular
// expression, which takes up to about 15 ns. The zero Meter only counts.
type Meter struct {
	// Check, if set, is asked every few milliseconds. An error ends the match.
	Check func() error

	work, checkedAt int64
	err             error
}

const (
	checkEvery = 1 << 18
	// bytesPerUnit is how much JSON is read for one unit of work.
	bytesPerUnit = 4
)

// Work is how much has been counted. It may overstate what was done.
func (m *Meter) Work() int64 { return m.work }

// Err is what has stopped the meter, if anything has.
func (m *Meter) Err() error { return m.err }

// spend counts work that is about to be done, and reports whether to do it.
func (m *Meter) spend(work int) bool {
	m.work += int64(work)
	if m.work-m.checkedAt >= checkEvery && m.err == nil && m.Check != nil {
		m.checkedAt, m.err = m.work, m.Check()
	}
	return m.err == nil
}

// read is spend, for one pass over some JSON.
func (m *Meter) read(bytes int) bool { return m.spend(1 + bytes/bytesPerUnit) }
