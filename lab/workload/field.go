package workload

import (
	"slices"
	"strconv"
	"strings"
)

// A Field is one that patches set.
type Field int

// The fields that patches set. Only the large workload uses Attachment.
const (
	Status Field = iota
	Slot
	Weight
	Attachment
	Fields // how many there are

	smallFields = Attachment
)

// Counter is the fourth busy field, which increments raise from zero.
const Counter = "moves"

const attachmentBytes = 64 << 10

func (f Field) String() string { return [Fields]string{"status", "slot", "weight", "attachment"}[f] }

// A Value stands for the content of a Field. It is never zero. A document's
// owner writes the even ones, and visitors the odd.
type Value uint16

// Visitor reports whether a depot other than the document's owner wrote v.
func (v Value) Visitor() bool { return v%2 == 1 }

var statuses = strings.Fields(`queried booked flagged gate-in rerouted stacked recalled inspected
	claimed cleared requested loading expedited loaded reserved gate-out`)

func (f Field) draw(r *dice, visitor bool) Value {
	v := Value(2 + 2*r.intN([Fields]int{len(statuses), 4000, 30_000, 60_000}[f]/2))
	if visitor {
		v--
	}
	return v
}

// AppendValue appends the JSON that v stands for in field f.
func (w *Workload) AppendValue(b []byte, f Field, v Value) []byte {
	switch f {
	case Status:
		return append(append(append(b, '"'), statuses[v-1]...), '"')
	case Slot:
		return append(appendPadded(append(b, `"B`...), int(v), 4), '"')
	case Weight:
		return strconv.AppendInt(b, int64(v), 10)
	}
	r := w.dice(forValue, 0, int64(v))
	b = append(appendPadded(append(b, '"'), int(v), 5), ' ')
	return append(w.prose.append(b, &r, attachmentBytes), '"')
}

// ParseValue undoes AppendValue. It returns zero for JSON that no write sends.
func (w *Workload) ParseValue(f Field, json []byte) Value {
	text, _, _ := strings.Cut(strings.Trim(string(json[:min(len(json), 16)]), `"B`), " ")
	n, _ := strconv.Atoi(text)
	if f == Status {
		n = slices.Index(statuses, text) + 1
	}
	if v := Value(n); v != 0 && string(w.AppendValue(nil, f, v)) == string(json) {
		return v
	}
	return 0
}

func appendName(b []byte, name string) []byte {
	return append(append(append(b, '"'), name...), `":`...)
}

// appendPadded appends the last digits of n, with leading zeros.
func appendPadded(b []byte, n, digits int) []byte {
	b = append(b, make([]byte, digits)...)
	for i := range digits {
		b[len(b)-1-i], n = byte('0'+n%10), n/10
	}
	return b
}
