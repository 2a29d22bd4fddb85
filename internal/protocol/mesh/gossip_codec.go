package mesh

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Units that keep a usual age and lag to one byte each.
const (
	ageUnit = 250 * time.Millisecond
	lagUnit = 50 * time.Millisecond
)

// maxFrameRecords bounds how many nodes one frame may give by name.
const maxFrameRecords = 64

// gossip is word of other nodes.
type gossip struct {
	roster  uint64 // fingerprint of the list that table follows
	table   []row
	records []record
}

// row is a sighting as it travels: an age in place of a time.
type row struct {
	known bool
	profile
	age, lag time.Duration
}

// record is a row for a receiver that may not know of the node.
type record struct {
	name, addr string
	row
}

func (g *gossip) appendTo(b []byte) []byte {
	b = append(b, kindGossip)
	b = wire.AppendUint64(b, g.roster)
	b = appendRows(b, g.table)
	return appendRecords(b, g.records)
}

func readGossip(r *wire.Reader) *gossip {
	return &gossip{roster: r.Uint64(), table: readRows(r, maxDepots), records: readRecords(r)}
}

// appendRows gives each row its profile by a number, from 1, and spells each
// profile out at its first use. Zero is a node never heard of.
func appendRows(b []byte, rows []row) []byte {
	numbers := map[profile]uint64{}
	b = wire.AppendUvarint(b, uint64(len(rows)))
	for _, r := range rows {
		if !r.known {
			b = append(b, 0)
			continue
		}
		number, listed := numbers[r.profile]
		if !listed {
			number = uint64(len(numbers) + 1)
			numbers[r.profile] = number
		}
		b = wire.AppendUvarint(b, number)
		if !listed {
			b = wire.AppendUvarint(b, r.epoch)
			b = wire.AppendString(b, r.state)
			b = appendCapacity(b, r.capacity)
			b = wire.AppendUvarint(b, uint64(r.version))
		}
		b = appendDuration(b, r.age, ageUnit)
		b = appendDuration(b, r.lag, lagUnit)
	}
	return b
}

func readRows(r *wire.Reader, limit int) []row {
	n := r.Count(1)
	if n > limit {
		r.Fail()
		return nil
	}
	var listed []profile
	rows := make([]row, n)
	for i := range rows {
		number := r.Uvarint()
		if number == uint64(len(listed))+1 {
			listed = append(listed, profile{epoch: r.Uvarint(), state: readText(r), capacity: readCapacity(r), version: readVersion(r)})
		}
		switch {
		case number > uint64(len(listed)):
			r.Fail()
		case number > 0:
			rows[i] = row{known: true, profile: listed[number-1], age: readDuration(r, ageUnit), lag: readDuration(r, lagUnit)}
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
		b = wire.AppendString(b, r.name)
		b = wire.AppendString(b, r.addr)
	}
	return b
}

func readRecords(r *wire.Reader) []record {
	rows := readRows(r, maxFrameRecords)
	records := make([]record, len(rows))
	for i := range records {
		records[i] = record{name: readText(r), addr: readText(r), row: rows[i]}
		if records[i].name == "" {
			r.Fail()
		}
	}
	return records
}
