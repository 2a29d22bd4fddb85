package fleet

import (
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Rows are flooded, but slowly: a link has a frame only once in a [pace.gap], with the latest of each row, and none that the far end
// has sent. So a row crosses each link about once, and a burst of changes costs no more than its net effect.
// A new link begins with a summary from each end, so that only what differs is sent.

// debt is whether a neighbour is owed a row. News goes first.
type debt byte

const (
	isKnown debt = iota
	isMissing
	isNews
)

// peer is a neighbour.
type peer struct {
	link host.Link
	// asked says that it has been sent a summary, and asks that it has sent one.
	asked, asks bool
	debts       []debt // by [entry.place]
	next        int    // the place to go on from
	tellAt      time.Time
	// toldAll and heardAll are the [news.isAll] of each direction.
	toldAll, heardAll bool
}

// SetNeighbour notes a link to a full node. It may be called again for the same link.
func (f *Fleet) SetNeighbour(link host.Link, version host.Version) {
	if version >= host.Version12 && f.peerOn(link) == nil {
		f.peers = append(f.peers, &peer{link: link})
	}
}

// DropNeighbour is the opposite.
func (f *Fleet) DropNeighbour(link host.Link) {
	f.peers = slices.DeleteFunc(f.peers, func(p *peer) bool { return p.link == link })
}

func (f *Fleet) peerOn(link host.Link) *peer {
	if i := slices.IndexFunc(f.peers, func(p *peer) bool { return p.link == link }); i >= 0 {
		return f.peers[i]
	}
	return nil
}

// isLevel reports that a neighbour has told this node all that it knew, and will go on telling.
func (f *Fleet) isLevel() bool {
	return slices.ContainsFunc(f.peers, func(p *peer) bool { return p.heardAll })
}

// owe does nothing for a nil peer, or until the summary has come.
func (p *peer) owe(place int, d debt) {
	if p != nil && p.asks {
		p.debts = append(p.debts, make([]debt, max(place+1-len(p.debts), 0))...)
		p.debts[place] = d
	}
}

func (f *Fleet) takeSummary(p *peer, theirs summary) {
	if p == nil || p.asks {
		return
	}
	p.asks = true
	ours := f.sums(len(theirs))
	for _, e := range f.entries {
		if bucket := bucketOf(e.name, len(ours)); ours[bucket] != theirs[bucket] {
			p.owe(e.place, isMissing)
		}
	}
}

func (f *Fleet) takeNews(p *peer, n news) {
	if p == nil {
		return
	}
	p.heardAll = p.heardAll || n.isAll
	for _, r := range n.rows {
		if !f.cfg.Removed(r.name) {
			f.learn(*r, p)
		}
	}
}

// tellPeers sends a new neighbour its summary, and the others what they are owed.
func (f *Fleet) tellPeers(pace pace) {
	now := f.host.Now()
	var ours summary
	for _, p := range f.peers {
		if !p.asked {
			if ours == nil {
				ours = f.sums(len(f.entries)/rowsPerSum + 1)
			}
			p.asked = true
			send(f.host, p.link, ours)
		}
		if !p.asks || now.Before(p.tellAt) || f.host.Queued(p.link) > busyBytes {
			continue
		}
		rows := f.pay(p, isMissing, f.pay(p, isNews, nil, pace), pace)
		isAll := !slices.Contains(p.debts, isMissing)
		if p.tellAt = now.Add(pace.gap()); len(rows) > 0 || isAll && !p.toldAll {
			slices.SortFunc(rows, func(a, b *row) int { return strings.Compare(a.name, b.name) })
			p.toldAll = isAll
			send(f.host, p.link, news{isAll, rows})
		}
	}
}

// pay adds the rows with one kind of debt, as far as a frame has room.
func (f *Fleet) pay(p *peer, d debt, rows []*row, pace pace) []*row {
	for i, most := 0, pace.rowsPerFrame(); i < len(p.debts) && len(rows) < most; i++ {
		if p.next = (p.next + 1) % len(p.debts); p.debts[p.next] != d {
			continue
		}
		p.debts[p.next] = isKnown
		if e := f.entries[p.next]; !e.isBlank() {
			rows = append(rows, &e.row)
		}
	}
	return rows
}
