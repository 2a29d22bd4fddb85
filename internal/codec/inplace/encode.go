package inplace

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// token is a symbol, and the plain bits that follow it. The codes can be made only when all have been counted.
type token struct {
	rest         uint64
	code, symbol uint16
	restBits     uint8
	endsGroup    bool
}

// trail is what a group's next row is predicted from.
type trail struct {
	seq     clock.Seq
	time    int64
	dotSeqs [2]clock.Seq // by role
	place   int          // of the last writer that was named by one
	busy    int          // 1 if the key is
}

func (p *packer) encode() []byte {
	p.counts = make([][]uint32, codeFields+fieldCodes*len(p.fields))
	floor := 0
	for docs := range slices.Chunk(p.docs, groupKeys) {
		wasShort := 0
		for _, d := range docs {
			p.number(codeGap+wasShort, uint64(d.place-floor), false)
			floor, wasShort = d.place+1, index(d.place-floor < shortGap)
		}
		t := trail{seq: p.To}
		for _, d := range docs {
			p.addKey(&t, p.rows[d.from:d.to])
		}
		p.tokens[len(p.tokens)-1].endsGroup = true
	}

	lengths, codes := make([][]codeword, len(p.counts)), make([][]codeword, len(p.counts))
	makeCode := func(i int) {
		lengths[i] = lengthsFor(p.counts[i])
		codes[i] = codesFor(lengths[i], len(p.counts[i]))
	}
	write := func(w *bitWriter, t token) {
		c := codes[t.code][t.symbol]
		w.write(uint64(c.value()), c.length())
		w.write(t.rest, uint(t.restBits))
	}
	for i := range codes {
		makeCode(i)
	}
	groups, ofRows, start := bitWriter{out: make([]byte, 0, 8*len(p.rows))}, len(p.tokens), 0
	for _, t := range p.tokens[:ofRows] {
		if write(&groups, t); t.endsGroup {
			if groups.align(); len(groups.out) == start {
				groups.out = append(groups.out, 0)
			}
			p.number(codeGroup, uint64(len(groups.out)-start), false)
			start = len(groups.out)
		}
	}
	makeCode(codeGroup)
	var sizes bitWriter
	for _, t := range p.tokens[ofRows:] {
		write(&sizes, t)
	}
	sizes.align()

	head := p.append(nil)
	for _, l := range lengths {
		head = appendLengths(head, l)
	}
	return append(wire.AppendString(wire.AppendString(nil, head), sizes.out), groups.out...)
}

func (p *packer) symbol(code, symbol int, rest uint64, restBits uint) {
	if p.counts[code] == nil {
		p.counts[code] = make([]uint32, p.symbols(code))
	}
	p.counts[code][symbol]++
	p.tokens = append(p.tokens, token{rest: rest, code: uint16(code), symbol: uint16(symbol), restBits: uint8(restBits)})
}

func (p *packer) number(code int, v uint64, second bool) {
	symbol, restBits := symbolOf(v)
	p.symbol(code, symbol+numberSymbols*index(second), v, restBits)
}

func (p *packer) addKey(t *trail, rows []row) {
	formCode := codeFirst + t.busy
	t.busy = index(len(rows) > 2)
	for i := range rows {
		r := &rows[i]
		f, codes := &p.forms[r.form], codeFields+fieldCodes*int(r.field)
		p.symbol(formCode, 4*r.form+2*t.busy+index(i == len(rows)-1), 0, 0)
		formCode = codes + fieldNext
		if f.incarnation == givenIncarnation {
			p.addDot(t, asIncarnation, r.Incarnation)
		}

		seqCode := codeSeq + 2*index(i == 0) + t.busy
		if step := zigzag(int64(r.Seq - t.seq)); step <= uint64(p.To-p.From)/8 && step <= uint64(p.To-r.Seq) {
			p.number(seqCode, step, false)
		} else {
			p.number(seqCode, uint64(p.To-r.Seq), true)
		}
		switch {
		case i > 0 && r.Seq == t.seq:
		case r.Time == t.time && r.Time != p.pace.guess(r.Seq):
			p.number(codeTime, 0, true)
		default:
			p.number(codeTime, zigzag(r.Time-p.pace.guess(r.Seq)), false)
		}
		t.seq, t.time = r.Seq, r.Time
		if f.ownTag {
			p.number(codeTag, uint64(r.Seq)-r.Tag, false)
		}

		p.addValue(codes, t.busy, r)
		if f.dots == manyDots {
			p.number(codeDots, uint64(len(r.CausalContext)-index(f.namesIncarnation)-manyDots), false)
		}
		for _, d := range r.CausalContext {
			if d != r.Incarnation {
				p.addDot(t, inContext, d)
			}
		}
	}
}

func (p *packer) addDot(t *trail, role int, d clock.Dot) {
	number := p.writerNumbers[d.Writer]
	switch place := number - len(p.writers); {
	case place < 0:
		p.symbol(codeWriter+role, firstListed+number, 0, 0)
	case place == t.place && p.repeatsPlaces:
		p.symbol(codeWriter+role, samePlace, 0, 0)
	default:
		t.place = place
		p.symbol(codeWriter+role, byPlace, uint64(place), p.writerBits())
	}
	if step := zigzag(int64(d.Seq - p.namedAt.guess(t, role, number))); step <= uint64(d.Seq)/4 {
		p.number(codeDotSeq+role, step, false)
	} else {
		p.number(codeDotSeq+role, uint64(d.Seq), true)
	}
	t.dotSeqs[role] = d.Seq
}

func (p *packer) addValue(codes, busy int, r *row) {
	if r.shape == nil {
		count, sum, _ := crdt.ParseShard(r.Value)
		p.symbol(codes+fieldShape, shardValue, 0, 0)
		p.number(codes+fieldNumber+busy, count, false)
		p.number(codes+fieldNumber+2, zigzag(sum-int64(count)), false)
		return
	}
	p.symbol(codes+fieldShape, r.shape.symbol, 0, 0)
	if r.shape.symbol == speltValue {
		p.number(codes+fieldLength, uint64(len(r.Value)), false)
		for _, b := range []byte(r.Value) {
			p.symbol(codes+fieldByte, int(b), 0, 0)
		}
	} else if len(r.shape.holes) > 0 {
		var room [maxNumbers]hole
		own, _ := cutAtDigits(r.Value, room[:])
		for i, h := range own.holes {
			p.number(codes+fieldNumber+i, h.least-r.shape.holes[i].least, false)
		}
	}
}
