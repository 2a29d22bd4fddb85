package homecoming

import "time"

// An ordinary epoch may be under way when the depots return, and under heavy load that lasts for minutes. Once its hash is named, no call can come
// before it is committed, and returners on earlier epochs hear nothing of its ballot. So the nodes on the parent keep up a pulse that
// belongs to no call. They all share its author, so that it spreads once however many of them send it.
var delaySlot = slot{kind: kindPulse}

func (h *Homecoming) tellOfDelay(now time.Time) {
	last := h.board.notices[delaySlot]
	if !h.facts.OnParent || !h.facts.Advancing || last != nil && now.Sub(last.heardAt) < pulseEvery || h.Led() || !h.Due() {
		return
	}
	p := new(pulse)
	n := &notice{slot: delaySlot, serial: 1, body: string(p.append(nil)), content: p}
	if last != nil {
		n.serial += last.serial
	}
	h.learn(n, 0)
}

// isDelayed reports that such an epoch is getting on.
func (b *board) isDelayed(now time.Time) bool {
	last := b.notices[delaySlot]
	return last != nil && now.Sub(last.heardAt) < 2*pulseEvery
}
