package replica

import (
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/history"
)

// History keeps the records of documents' changes. A leaf's lane leaves that to the rest of the leaf.
func (r *Replica) History() *history.Service { return r.history }

func (r *Replica) openHistory() {
	cfg := history.Config{
		Book: history.Book{Front: r.front, Store: r.store, Files: r.files.book}, Host: r.host, Keep: r.files.keep,
		Writable: r.cfg.Share.Write, Pace: r.cfg.Leaf.Pace, HasBudget: r.cfg.Leaf.MonthlyBytes > 0,
		Sealing: &lentChore{chore{urgent: true}, r}, Tidying: &lentChore{chore{upkeep: true}, r},
		Lane: r.laneStore, IsCurrent: func() bool { return r.state == api.StateCurrent || r.state == api.StatePaced },
		InTouch: func(name string) bool { site := r.site(name); return site.InTouch && !site.Removed },
		Ask: func(site string, request []byte, wait time.Duration, done func([]byte, error)) {
			r.ask.Ask(site, append([]byte{askHistory}, request...), wait, done)
		},
	}
	if r.leaf != nil {
		cfg.Upstream = func() string {
			if up := r.leaf.Upstream(); up != nil {
				return up.Name
			}
			return ""
		}
	}
	if r.cfg.Origin == catchup.Copied && !r.cfg.RanSinceCopied { // the original may have gone on, and its records with it
		r.store.Records().Follow(nil)
	}
	r.history = history.New(cfg)
}
