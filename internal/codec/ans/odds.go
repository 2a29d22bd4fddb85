package ans

const (
	// unseen is the place that stands for any symbol which has yet to be given one.
	unseen = 0
	// Odds are worked out after every symbol at first, and in the end after so many.
	longestPeriod = 512
	// Counts are halved when they come to so many, so that the odds follow a change of habit.
	mostCounted = 4096

	slotsPerHint = slots / 256
)

// Odds learns how likely each symbol is in one part of a format. Its zero value is ready for use, by coders of one direction.
type Odds struct {
	seen []seenSymbol // in the order in which they first came
	due  int          // symbols, until their shares are worked out again
	// index has places in seen: an encoder's by symbol, and a decoder's by slot, where its search may start.
	index [256]uint8
}

type seenSymbol struct {
	share
	count  uint16
	symbol byte
}

// share is some of the slots.
type share struct{ start, width uint16 }

// learn gives a symbol a place, unless all 256 are taken.
func (o *Odds) learn(symbol byte) byte {
	if len(o.seen) < len(o.index) {
		o.seen, o.due = append(o.seen, seenSymbol{count: 2, symbol: symbol}), 0
	}
	return symbol
}

// reckon shares out the slots by the counts. Each place gets at least one, and the likeliest gets those that are left over.
func (o *Odds) reckon(decoding bool) {
	if o.seen == nil {
		o.seen = append(make([]seenSymbol, 0, 8), seenSymbol{})
	}
	total, likeliest := 0, 0
	for i, s := range o.seen {
		if total += int(s.count); s.count > o.seen[likeliest].count {
			likeliest = i
		}
	}
	o.due = min(total/4+1, longestPeriod)

	perCount, left := (slots-len(o.seen))<<16/max(total, 1), uint16(slots)
	for i := range o.seen {
		s := &o.seen[i]
		s.width = uint16(1 + int(s.count)*perCount>>16)
		if left -= s.width; total >= mostCounted {
			s.count /= 2
		}
	}
	o.seen[likeliest].width += left

	start := uint16(0)
	for i := range o.seen {
		s := &o.seen[i]
		if s.start, start = start, start+s.width; decoding {
			hints := o.index[(s.start+slotsPerHint-1)/slotsPerHint : (start+slotsPerHint-1)/slotsPerHint]
			for j := range hints {
				hints[j] = uint8(i)
			}
		} else if i != unseen {
			o.index[s.symbol] = uint8(i)
		}
	}
}
