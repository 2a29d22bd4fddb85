package replica

import (
	"cmp"
	"context"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A depot that is alone takes back the claims that it has itself released, so that nobody need be sent them: see
// [store.Store.SiftSpent] and journal 206. It does so as it goes, which leaves little to do when a link comes up.
const (
	// releasesPerSift is for while it is alone. Each sift makes a segment, of which every depot hears.
	releasesPerSift = 1024
	// leastReleases is for its return. Fewer cost the swarm less to judge than to list.
	leastReleases = 32
)

type spending struct {
	chore
	wasAlone bool
}

// tendSpent is called at each tick, and as a neighbour appears, before the protocols hear of it.
func (r *Replica) tendSpent() {
	s, alone := &r.spending, len(r.mesh.Neighbours()) == 0
	least := releasesPerSift
	if !alone {
		least = leastReleases
	}
	wasAlone := s.wasAlone
	s.wasAlone = alone
	if !wasAlone || !s.ready(r) || r.store.UnsentReleases() < cmp.Or(r.cfg.SiftSpentAt, least) {
		return
	}
	// An adoption has judged them on its epoch already, and a hand-in may have read them.
	if r.manifest == nil || r.manifest.Format == epoch.Format8 || r.chores.superblock.running || r.giver.IsPacking() || (handing{r}).Own() == nil {
		return
	}
	r.publishOwn()
	r.relay.Reset() // or it would stream them from memory, and the sift last
	upto, txns := clock.Dot{Writer: r.sync.self, Seq: r.sync.published}, 0
	s.urgent = !alone
	s.start(r, "sift spent claims", func(ctx context.Context) (err error) {
		r.sync.sifting.mu.Lock()
		defer r.sync.sifting.mu.Unlock()
		txns, err = r.store.SiftSpent(ctx, upto, r.listSpent)
		return err
	}, func(error) {
		r.stats.SpentClaims += uint64(txns)
		r.log.Debug("sifted spent claims", "transactions", txns, "undecided", r.store.Undecided())
	})
}

func (r *Replica) listSpent(docs []store.Spent) error {
	values := make([]segment.Value, len(docs))
	for i, d := range docs {
		values[i] = lapsed.ValueOfClaim(d.Key, d.Spent)
		values[i].Keep = r.aside.KeepFor
	}
	err := r.aside.AddUnshared(r.aside.Own(api.ReasonSpent), values)
	if told := r.cfg.ListedSpent; told != nil && err == nil {
		told(docs)
	}
	return err
}
