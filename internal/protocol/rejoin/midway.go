package rejoin

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// One range may need longer than a link lasts, and an epoch may come in each outage. If the range has changed, so have all its bytes.
// So a source keeps the pieces that a fetcher was in the middle of, though it lets go of their snapshot, and the fetcher finishes
// those before it turns to the newer epoch. They are then its base for those ranges. See journal 870.

const (
	// A source keeps up to maxKeptBytes of such pieces, for keptLife.
	maxKeptBytes, keptLife = 32 << 20, 7 * 24 * time.Hour
	// A fetcher gives new neighbours keptAnswersWithin, and the round trips of a dial, to say that they have.
	keptAnswersWithin = 3 * time.Second
	// windDownLasts is how long one call of [Rejoin.WindDown] holds.
	windDownLasts = time.Second
)

// kept is a piece that waits for a fetcher whose link has failed.
type kept struct {
	cacheKey
	blob  transfer.Blob
	since time.Time
}

// keepPiecesFor is called before the scheduler forgets the link.
func (r *Rejoin) keepPiecesFor(link host.Link) {
	for _, o := range r.offers {
		for _, p := range o.set.SlowPieces(link) {
			if blob, ok := o.atHand(p); ok && p.Index != manifestIndex {
				key := cacheKey{o.id, p}
				r.kept = append(slices.DeleteFunc(r.kept, func(k kept) bool { return k.cacheKey == key }), kept{key, blob, r.host.Now()})
			}
		}
	}
}

func (r *Rejoin) keptPiece(key cacheKey) (transfer.Blob, bool) {
	if i := slices.IndexFunc(r.kept, func(k kept) bool { return k.cacheKey == key }); i >= 0 {
		return r.kept[i].blob, true
	}
	return transfer.Blob{}, false
}

// trimKept drops the oldest. The newest may be of any size.
func (r *Rejoin) trimKept(now time.Time) {
	bytes := 0
	for i, k := range slices.Backward(r.kept) {
		if now.Sub(k.since) > keptLife || bytes > 0 && bytes+len(k.blob.Body) > maxKeptBytes {
			r.kept = slices.Delete(r.kept, 0, i+1)
			return
		}
		bytes += len(k.blob.Body)
	}
}

// offerKept is for a snapshot that this node neither has nor is fetching.
func (o *offer) offerKept() {
	for _, k := range o.r.kept {
		if k.id == o.id {
			o.set.Have(k.piece.Index)
			o.set.TellPeers()
		}
	}
}

// withdrawKept follows a request that cannot be served. A fetcher must not go on hoping for a range that is kept only in another form.
func (o *offer) withdrawKept(p transfer.Piece) {
	if o.fetch == nil && o.set.Has(p.Index) {
		o.r.kept = slices.DeleteFunc(o.r.kept, func(k kept) bool { return k.id == o.id && k.piece.Index == p.Index })
		o.set.Leave()
	}
}

// noteSource remembers the address of a link that has failed in the middle of a piece. In a large swarm, it will hardly be a neighbour again.
func (f *fetch) noteSource(link host.Link) {
	var addr string
	if i := slices.IndexFunc(f.r.neighbours, func(n neighbour) bool { return n.link == link }); i >= 0 {
		addr = f.r.neighbours[i].addr
	} else if i := slices.IndexFunc(f.dialled, func(d *dialled) bool { return d.link == link }); i >= 0 {
		addr = f.dialled[i].addr
	}
	if isMidway, _ := f.offer.set.Midway(); isMidway && addr != "" && f.r.transfer.IsAsked(link) && !slices.Contains(f.lostSources, addr) {
		f.lostSources = append(f.lostSources[max(0, len(f.lostSources)-wantedSeeders):], addr)
	}
}

// holders lists the addresses worth dialling.
func (f *fetch) holders() []string {
	if isMidway, isObtainable := f.offer.set.Midway(); isMidway && !isObtainable && f.r.HasNeighbours() {
		return slices.Concat(f.lostSources, f.r.cfg.Holders(f.id))
	}
	return f.r.cfg.Holders(f.id)
}

// recalled is the fetch that the last process was in the middle of.
type recalled struct {
	id       epoch.ID
	manifest transfer.Blob
}

// unfinished is for the [resume.Disk]. The pieces of a fetch are of no use without its manifest, which no source may have any more.
func (r *Rejoin) unfinished() []resume.Unfinished {
	saved, isMidway := r.recalled, false
	if f := r.fetch; f != nil && f.manifest != nil {
		saved = recalled{f.id, f.encoded}
		isMidway, _ = f.offer.set.Midway()
	}
	if saved.id == (epoch.ID{}) || !isMidway && !r.transfer.HasRemnants() {
		return nil
	}
	return []resume.Unfinished{{Name: nameOf(saved.id), Parts: 1, Part: func(int) string { return saved.manifest.Body }}}
}

func (r *Rejoin) recall() {
	for _, found := range r.transfer.Disk.Register(resume.Manifests, r.unfinished) {
		r.recalled = recalled{epoch.ReadID(wire.NewReader(found.Name)), transfer.NewBlob(found.Parts[0])}
	}
}

// Recalled is the target of the fetch that the last process was in the middle of, until there has been another. It may be a mere candidate.
func (r *Rejoin) Recalled() epoch.ID { return r.recalled.id }

// takeRecalled gives a new fetch its manifest, if that has been saved.
func (f *fetch) takeRecalled() {
	saved := f.r.recalled
	if f.r.recalled = (recalled{}); saved.id != f.id {
		return
	}
	if m, err := snapshot.DecodeManifest([]byte(saved.manifest.Body), f.id); err == nil {
		f.learn(m, saved.manifest)
		f.isRecalled = true
	}
}

// WindDown is called, at each tick, for a fetch that is to be replaced. It has that begin no more ranges, and reports
// whether it is still finishing some that have taken long.
func (r *Rejoin) WindDown() (goesOn bool) {
	f, now := r.fetch, r.host.Now()
	if f == nil || f.manifest == nil || f.failure != nil {
		return false
	}
	isMidway, isObtainable := f.offer.set.Midway()
	mayYetHear, wasWindingDown := now.Sub(r.aloneAt) < keptAnswersWithin+r.dialTrips(), now.Before(f.windsDownUntil)
	if f.isRecalled && r.transfer.HasRemnants() && (mayYetHear || f.offer.set.Seeders() == 0 && f.offer.set.Obtainable()) {
		return true // it has yet to take up those pieces
	}
	goesOn = isMidway && (isObtainable || mayYetHear) || wasWindingDown && f.heldBytes > 0
	if goesOn {
		f.windsDownUntil = now.Add(windDownLasts)
	}
	return goesOn
}
