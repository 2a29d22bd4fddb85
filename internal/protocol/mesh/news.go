package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Units that keep a usual age and lag to one byte each.
const (
	ageUnit = 250 * time.Millisecond
	lagUnit = 50 * time.Millisecond
)

// maxFrameRecords bounds what a frame may name: a sample and the neighbours.
const maxFrameRecords = 64

// news is gossip about presence.
type news struct {
	roster  uint64 // fingerprint of the list that table follows
	table   []row
	records []record
}

// row is a sighting as it travels: an age in place of a time.
type row struct {
	known bool
	epochState
	age, lag time.Duration
}

// epochState is the part of a row that most nodes share, so a table lists each once.
type epochState struct {
	epoch uint64
	state string
}

// record is a row for a receiver that may not know of the node.
type record struct {
	name, addr string
	row
}

func (n *news) appendTo(b []byte) []byte {
	b = wire.AppendUint64(append(b, kindNews), n.roster)
	return appendRecords(appendRows(b, n.table), n.records)
}

func readNews(r *wire.Reader) *news {
	return &news{r.Uint64(), readRows(r, maxDepots), readRecords(r)}
}

// appendRows gives each row its epoch and state by a number, from 1, and spells
// each pair out at its first use. Zero is a node never heard of.
func appendRows(b []byte, rows []row) []byte {
	var listed []epochState
	b = wire.AppendUvarint(b, uint64(len(rows)))
	for _, r := range rows {
		if !r.known {
			b = append(b, 0)
			continue
		}
		if i := slices.Index(listed, r.epochState); i >= 0 {
			b = wire.AppendUvarint(b, uint64(i+1))
		} else {
			listed = append(listed, r.epochState)
			b = wire.AppendUvarint(b, uint64(len(listed)))
			b = wire.AppendString(wire.AppendUvarint(b, r.epoch), r.state)
		}
		b = appendDuration(appendDuration(b, r.age, ageUnit), r.lag, lagUnit)
	}
	return b
}

func readRows(r *wire.Reader, limit int) []row {
	n := r.Count(1)
	if n > limit {
		r.Fail()
		return nil
	}
	var listed []epochState
	rows := make([]row, n)
	for i := range rows {
		number := r.Uvarint()
		if number == uint64(len(listed))+1 {
			listed = append(listed, epochState{r.Uvarint(), readText(r)})
		}
		if number > uint64(len(listed)) {
			r.Fail()
		} else if number > 0 {
			rows[i] = row{true, listed[number-1], readDuration(r, ageUnit), readDuration(r, lagUnit)}
		}
	}
	return rows
}

func appendRecords(b []byte, records []record) []byte {
	rows := make([]row, len(records))
	for i, r := range records {
		rows[i] = r.row
	}
	b = appendRows(b, rows)
	for _, r := range records {
		b = wire.AppendString(wire.AppendString(b, r.name), r.addr)
	}
	return b
}

func readRecords(r *wire.Reader) []record {
	rows := readRows(r, maxFrameRecords)
	records := make([]record, len(rows))
	for i := range records {
		if records[i] = (record{readText(r), readText(r), rows[i]}); records[i].name == "" {
			r.Fail()
		}
	}
	return records
}
