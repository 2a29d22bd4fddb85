package lapsed

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// From the moment that a node shows an epoch until they have been added to a list, the values that its fold dropped are only in spools.
// A list must not pass for whole meanwhile. Only the custodians know whose values those are, and only the one that
// leads knows how far it has got. So a node asks them all, and an owner is *unlisted* if every one that has some spool says so.
// Each whole spool is on four disks, so the answers of all but three custodians are enough.

const (
	// inquireEvery is the pause between two questions to one custodian.
	inquireEvery = 250 * time.Millisecond
	// stragglerWait is how long the last three answers are waited for.
	stragglerWait = time.Second
	// anybody stands for all owners: in a question, and among those of a spool that has yet to be read.
	anybody = ""
)

// survey is what a node can say of one of its spools.
type survey struct {
	// unkept has the owners that are not known to have their values in a list that has been copied. Added has those of them for which this node has added them.
	unkept, added []string
}

func (k *Keeper) survey(d *duty) (s survey) {
	for _, owner := range d.index.owners {
		if d.kept[owner] && !d.harmed {
			continue
		}
		if s.unkept = append(s.unkept, owner); d.added[owner] && !d.harmed {
			s.added = append(s.added, owner)
		}
	}
	return s
}

// inquiry asks about one owner, or [anybody], in the spools of an epoch and its parent.
type inquiry struct {
	number uint64
	owner  string
}

// encode starts with epoch zero, which no other request names. A release that does not know it gives an empty answer.
func (q inquiry) encode() []byte {
	return wire.AppendString(wire.AppendUvarint([]byte{0}, q.number), q.owner)
}

func decodeInquiry(b []byte) (q inquiry, ok bool) {
	if len(b) == 0 || b[0] != 0 {
		return q, false
	}
	r := wire.NewReader(string(b[1:]))
	return inquiry{r.Uvarint(), r.Text()}, r.Done() == nil
}

// unlisted has some owners for each spool.
type unlisted map[ID][]string

// unlistedHere goes by this disk's files of some kinds. Values that it has added, and has yet to see copied, count as listed if reaches says that their reader finds them here.
// It is for any goroutine.
func (k *Keeper) unlistedHere(q inquiry, kinds holding, reaches func(owner string) bool) unlisted {
	found, surveys := unlisted{}, k.surveys.Load()
	for _, id := range k.folder.list(kinds | allKept) {
		var s survey
		isSurveyed := false
		if surveys != nil {
			s, isSurveyed = (*surveys)[id]
		}
		switch has := k.folder.of(id); {
		case id.Number > q.number:
		case has&allKept != 0:
			found[id] = nil
		case !isSurveyed && has&hasWhole != 0:
			found[id] = []string{anybody}
		case !isSurveyed:
			s.unkept = []string{k.name}
			fallthrough
		default:
			found[id] = slices.DeleteFunc(slices.Clone(s.unkept), func(owner string) bool {
				return q.owner != anybody && owner != q.owner || reaches(owner) && slices.Contains(s.added, owner)
			})
		}
	}
	return found
}

// answerInquiry lets a spool of this depot's own values speak for that depot alone. A page of its list is asked of it first.
func (k *Keeper) answerInquiry(q inquiry) (answer []byte) {
	kinds := hasWhole
	if q.owner == k.name {
		kinds = spooled
	}
	found := k.unlistedHere(q, kinds, func(string) bool { return q.owner == k.name })
	for _, id := range slices.SortedFunc(maps.Keys(found), compareIDs) {
		if id.Number+1 < q.number {
			continue
		}
		answer = wire.AppendUvarint(id.Append(answer), uint64(len(found[id])))
		for _, owner := range found[id] {
			answer = wire.AppendString(answer, owner)
		}
	}
	return answer
}

func decodeUnlisted(answer []byte) (found unlisted, err error) {
	found, r := unlisted{}, wire.NewReader(string(answer))
	for r.Len() > 0 && r.Err() == nil {
		id, owners := epoch.ReadID(r), make([]string, r.Count(1))
		for i := range owners {
			owners[i] = r.Text()
		}
		found[id] = owners
	}
	return found, r.Err()
}

// narrow takes in what another node says.
func (u unlisted) narrow(other unlisted) {
	for id, theirs := range other {
		switch ours, known := u[id]; {
		case !known || slices.Contains(ours, anybody):
			u[id] = slices.Clone(theirs)
		case !slices.Contains(theirs, anybody):
			u[id] = slices.DeleteFunc(ours, func(owner string) bool { return !slices.Contains(theirs, owner) })
		}
	}
}

// inquiries are those about the node's epoch.
type inquiries struct {
	epoch   ID
	byOwner map[string]*canvass
}

// canvass is the latest answers to one of them, by depot.
type canvass struct {
	began   time.Time
	replies map[string]*reply
	isWhole bool // which it then stays
}

type reply struct {
	unlisted unlisted // nil until it has answered
	asking   bool
	at       time.Time
}

// Unlisted returns the owners that have values which an epoch lacks, and which their lists may lack too. It looks at
// one owner, or with none at all. Unless it is sure, there may be others. Each call asks afresh, so whoever waits must call again.
func (k *Keeper) Unlisted(owner string, number uint64) (owners []string, sure bool) {
	shown, manifest := k.node.Epoch()
	if manifest == nil || shown.Number < number {
		return nil, false
	}
	if k.inquiries.epoch != shown || len(k.inquiries.byOwner) > maxInquiries {
		k.inquiries = inquiries{shown, map[string]*canvass{}}
	}
	c := k.canvassOf(owner)
	if c.isWhole || k.canvassOf(anybody).isWhole {
		return nil, true
	}
	// A page is asked of its owner first, which may have yet to fetch what this node has added. A backup reads this disk, and so does a page if no other depot can be asked.
	isOnlySource := len(k.custodiansOf(shown)) == 0
	q, reaches := inquiry{shown.Number, owner}, func(one string) bool { return owner == anybody || one == k.name || isOnlySource }
	kinds := hasWhole
	if owner == k.name {
		kinds = spooled
	}
	found, asked, heard := k.unlistedHere(q, kinds, reaches), k.custodiansOf(shown), 0
	if owner != NameOf(owner) && !slices.ContainsFunc(manifest.Drops, func(d snapshot.Drop) bool { return d.Epoch+1 >= shown.Number }) {
		asked = nil // only a homecoming drops such values
	}
	for name, r := range c.replies {
		if found.narrow(r.unlisted); r.unlisted != nil && slices.Contains(asked, name) {
			heard++
		}
	}
	_, isKnown := found[shown]
	sure = isKnown || heard == len(asked) || heard > max(0, len(asked)-disks) && k.host.Now().Sub(c.began) >= stragglerWait
	for id, some := range found {
		if len(some) > 0 && id.Number <= shown.Number && wasCommitted(id, shown, manifest) {
			asked = append(asked, k.custodiansOf(id)...)
			owners = append(owners, slices.DeleteFunc(k.spellOut(some, owner), func(one string) bool { return k.hasListed(one, id) })...)
		}
	}
	owners = append(owners, k.lackingDropped(owner, shown, manifest)...)
	if slices.Contains(k.look(), Peer{Name: owner, InTouch: true}) {
		asked = append(asked, owner)
	}
	if c.isWhole = sure && len(owners) == 0; !c.isWhole {
		k.inquire(c, q, asked)
	}
	slices.Sort(owners)
	return slices.Compact(owners), sure
}

// lackingDropped goes by the manifest, since in a large swarm some of a homecoming's shards are on no custodian that is asked.
func (k *Keeper) lackingDropped(owner string, shown ID, m *snapshot.Manifest) (owners []string) {
	if _, beaten := DepotOf(owner); !beaten && owner != anybody || len(m.DropIn(m.Number).Backlogs) == 0 {
		return nil
	}
	for _, one := range k.spellOut([]string{anybody}, owner) {
		if depot := NameOf(one); !k.hasListed(BeatenOf(depot), shown) && k.node.LacksDropped(depot) {
			owners = append(owners, BeatenOf(depot))
		}
	}
	return owners
}

// maxInquiries allows for each list of a swarm of the intended size.
const maxInquiries = 4096

func (k *Keeper) canvassOf(owner string) *canvass {
	if k.inquiries.byOwner[owner] == nil {
		k.inquiries.byOwner[owner] = &canvass{replies: map[string]*reply{}}
	}
	return k.inquiries.byOwner[owner]
}

func (k *Keeper) custodiansOf(id ID) []string {
	ranked, _ := k.ranking(id)
	return ranked[:min(len(ranked), max(k.opts.Custodians, disks))]
}

// spellOut puts names in the place of [anybody].
func (k *Keeper) spellOut(owners []string, askedAbout string) (names []string) {
	switch {
	case !slices.Contains(owners, anybody):
		return owners
	case askedAbout != anybody:
		return []string{askedAbout}
	}
	for _, p := range k.look() {
		names = append(names, p.Name)
	}
	return append(names, k.name)
}

// hasListed reports whether a depot has said so of its beaten values or released claims in a spool. This one lists its own before it shows the epoch, unless it says otherwise.
func (k *Keeper) hasListed(owner string, id ID) bool {
	if depot, beaten := DepotOf(owner); beaten {
		word := k.node.WordOf(depot, id.Number)
		return word == store.AllListed || word == store.NoWord && depot == k.name
	}
	if depot, released := ReleasedBy(owner); released {
		number, receipts := k.node.ReceiptsOf(depot)
		return slices.Contains(receipts, receiptFor(id)) || number < id.Number && depot == k.name
	}
	return false
}

func (k *Keeper) inquire(c *canvass, q inquiry, depots []string) {
	now := k.host.Now()
	c.began = cmp.Or(c.began, now)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(depots, slices.Collect(maps.Keys(c.replies))...)))) {
		r := cmp.Or(c.replies[name], new(reply))
		if c.replies[name] = r; r.asking || !r.at.IsZero() && now.Sub(r.at) < inquireEvery {
			continue
		}
		r.asking = true
		k.node.Ask(name, q.encode(), askWait, func(answer []byte, err error) {
			found, malformed := decodeUnlisted(answer)
			if *r = (reply{at: k.host.Now()}); err == nil && malformed == nil {
				r.unlisted = found
			}
		})
	}
}
