package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/history"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Histories is [history.Book.List].
func (n *Node) Histories(ctx context.Context) (api.Histories, error) {
	return n.replica.History().List(ctx)
}

// DeleteHistory is [history.Book.Delete].
func (n *Node) DeleteHistory(ctx context.Context, name string) error {
	return n.replica.History().Delete(ctx, name)
}

// PutHistory is [history.Book.Put]. It gives the node a moment to report, so that its clients' next writes count as complete.
func (n *Node) PutHistory(ctx context.Context, name string, spec api.HistorySpec) error {
	if err := n.replica.History().Put(ctx, name, spec); err != nil {
		return err
	}
	waitsForItself := func(h api.DeclaredHistory) bool { return h.Name == name && slices.Contains(h.WaitingFor, n.name) }
	for began := time.Now(); time.Since(began) < ownReportWithin; time.Sleep(lookEvery) {
		if list, _ := n.Histories(ctx); !slices.ContainsFunc(list.Histories, waitsForItself) { // it stands, even if it cannot be read back
			break
		}
	}
	return nil
}

// searchTurns bounds the memory of the searches that the process makes at once.
var searchTurns = semaphore.NewWeighted(32)

func (n *Node) search(ctx context.Context, q history.Query, wait time.Duration) (history.Page, error) {
	if err := cmp.Or(store.CheckKey(q.Key), ctx.Err()); err != nil {
		return history.Page{}, err
	} else if err := searchTurns.Acquire(ctx, 1); err != nil {
		return history.Page{}, err
	}
	defer searchTurns.Release(1)
	return await(ctx, n, func(done func(history.Page, error)) { n.replica.History().Search(q, wait, done) })
}

// History returns a page of a key's records. It waits a while for keepers that have any.
func (n *Node) History(ctx context.Context, key string, q api.Query, wait time.Duration) (api.RecordPage, error) {
	cursor, err := base64.RawURLEncoding.DecodeString(q.After)
	after, ok := record.ParsePlace(string(cursor))
	if q.After != "" && (err != nil || !ok) {
		return api.RecordPage{}, api.Errorf(api.CodeBadRequest, `after must be the "next" of a page of history`)
	}
	found, err := n.search(ctx, history.Query{Key: key, After: after, Limit: q.Limit}, wait)
	page := present(&found)
	if err == nil && len(found.Records) > 0 {
		page.LostUnknown, err = n.lists.AddOutcomes(ctx, found.Records, page.Records, n.IsPartial())
	}
	return page, err
}

func present(found *history.Page) api.RecordPage {
	at := func(millis int64) time.Time { return time.UnixMilli(millis).UTC() }
	docOf := func(doc []byte) []byte {
		if len(doc) == 0 {
			return nil
		}
		return doc
	}
	page := api.RecordPage{
		Records: []api.Record{}, CompleteFrom: map[string]time.Time{}, CompleteUntil: map[string]time.Time{}, Silent: append([]string{}, found.Silent...), View: found.View,
	}
	for _, r := range found.Records {
		page.Records = append(page.Records, api.Record{
			Change: clock.Dot{Writer: r.Edit.Writer, Seq: r.Last}.String(), Node: r.Node, Via: r.Via, Token: r.Token, Actor: r.Actor,
			Time: at(r.Time), Op: api.Op(r.Op), Before: docOf(r.Before), After: docOf(r.After),
		})
	}
	if found.Next != (record.Place{}) {
		page.Next = new(base64.RawURLEncoding.EncodeToString(found.Next.Append(nil)))
	}
	for site, times := range found.Complete {
		page.CompleteFrom[site], page.CompleteUntil[site] = at(times[0]), at(times[1])
	}
	for _, e := range found.Erasures {
		if e.Time == view.LastErasure(found.Erasures) {
			page.Erased = &api.Erasure{Time: at(e.Time), Node: e.Node, Token: e.Token, Actor: e.Actor}
		}
	}
	return page
}

// EraseHistory is [history.Book.Erase], with the changes of any records that bear a later time than this node's.
func (n *Node) EraseHistory(ctx context.Context, key string) (api.Receipt, error) {
	ahead, q := clock.Vector{}, history.Query{Key: key, After: record.Place{Time: n.TimeOfDay().UnixMilli()}, Limit: api.MaxPageLimit}
	for q.After != (record.Place{}) {
		found, err := n.search(ctx, q, api.DefaultWait)
		if err != nil {
			return api.Receipt{View: found.View}, err
		}
		for _, r := range found.Records {
			ahead.Raise(r.Edit)
		}
		q.After = found.Next
	}
	return n.replica.History().Erase(ctx, key, ahead)
}

// authorOf is for a write that this node forwards. An upstream on release 0.4.0 would drop it with one, and there is then no history.
func (n *Node) authorOf(ctx context.Context) *record.Author {
	if _, manifest := n.replica.Store().Epoch(); manifest == nil || manifest.Format.Before(epoch.Format11) {
		return nil
	}
	by := record.AuthorOf(ctx)
	by.Site, by.IsForwarded = n.name, true
	return &by
}

// historian is the node that seals this one's records, or nil if the swarm has had no history.
func (n *Node) historian() *Node {
	if n.bulk != nil {
		n = n.bulk()
	}
	if n == nil || !n.replica.History().IsUsed() {
		return nil
	}
	return n
}

// securer returns what hurries on the records of a change, or with none of all that the site has made, and says how far they have come.
func (n *Node) securer(ctx context.Context, change string, maker string) func(wait time.Duration) history.Secured {
	h := n.replica.History()
	dots, _ := front.ParseChange(change) // its caller has parsed it
	var wanted *history.Wanted
	return func(wait time.Duration) history.Secured {
		found, _ := await(ctx, n, func(done func(history.Secured, error)) { // after an error it is on no disk
			switch {
			case len(dots) == 0:
				wanted = cmp.Or(wanted, new(h.AllWrites()))
				done(h.Secure(*wanted), nil)
			case maker == "" || maker == n.name:
				done(h.Secure(h.OneWrite(dots[0])), nil)
			default:
				h.SecureAt(maker, dots[0], wait, func(found history.Secured) { done(found, nil) })
			}
		})
		return found
	}
}

// awaitRecords is [Node.AwaitCopies] for the records of a write, which need no more disks than the keepers'.
func (n *Node) awaitRecords(ctx context.Context, change string, want int, deadline time.Time) (disks int) {
	h := n.historian()
	if h == nil {
		return want
	}
	var maker string
	dots, _ := front.ParseChange(change) // its caller has parsed it
	if len(dots) > 0 {
		_, _ = n.Read(func(v *view.View) (err error) { maker, err = v.NodeOf(dots[0].Writer); return err })
		if maker == "" && !slices.Contains(n.replica.Store().OwnWriters(), dots[0].Writer) {
			return 1
		}
	}
	secure := h.securer(ctx, change, maker)
	found := secure(time.Until(deadline))
	for pause := time.Millisecond; found.Disks < want && ctx.Err() == nil && time.Now().Before(deadline); pause = min(2*pause, 2*lookEvery) {
		time.Sleep(pause)
		later := secure(time.Until(deadline))
		found = history.Secured{Disks: max(found.Disks, later.Disks), Described: cmp.Or(later.Described, found.Described)}
	}
	described, err := front.ParseChange(found.Described)
	if err == nil && found.Disks > 1 && (len(dots) == 0 || described[0].Writer != dots[0].Writer || described[0].Seq > dots[0].Seq) {
		if count, _ := h.countCopies(ctx, copies.Needs{Changes: described}, 2, time.Until(deadline)); count < 2 {
			return 1
		}
	}
	return min(max(found.Disks, 1), want)
}

// sealRecords reports whether all the site's records so far are in segments by a deadline.
func (n *Node) sealRecords(ctx context.Context, deadline time.Time) bool {
	if n = n.historian(); n == nil {
		return true
	}
	var wanted *history.Wanted
	return n.awaitOnLoop(ctx, deadline, func() bool {
		wanted = cmp.Or(wanted, new(n.replica.History().AllWrites()))
		return n.replica.History().IsSealed(*wanted, true)
	})
}

// A backup waits holdWithin for each keeper, and asks again every holdEvery.
const holdWithin, holdEvery = 5 * time.Second, 10 * time.Second

// unsealed marks the context of a backup that lacks the node's latest records. It counts those as one file.
type unsealed struct{}

// holdHistory has the keepers delete no segment that this node describes, until a backup's context ends.
func (n *Node) holdHistory(ctx context.Context) {
	if n.historian() == nil || n.replica.IsLeaf() { // whose backup has only what is on its disk
		return
	}
	id := rand.Text()
	for _, keeper := range n.keepers(ctx) {
		deadline := time.Now().Add(holdWithin)
		change, err := n.hold(ctx, keeper, id, false)
		for ; change == "" && err == nil && time.Now().Before(deadline); change, err = n.hold(ctx, keeper, id, false) {
			time.Sleep(lookEvery)
		}
		_ = n.awaitChange(ctx, change, front.Scope{}, time.Until(deadline)) // the backup says if it lacks any segment
	}
	go func(lasting context.Context) {
		for ends := false; !ends; {
			select {
			case <-ctx.Done():
				ends = true // so that erasures need not wait
			case <-time.After(holdEvery):
			}
			for _, keeper := range n.keepers(lasting) {
				_, _ = n.hold(lasting, keeper, id, ends) // likewise
			}
		}
	}(context.WithoutCancel(ctx))
}

func (n *Node) keepers(ctx context.Context) []string {
	others, _ := await(ctx, n, func(done func([]string, error)) { done(n.replica.History().OtherKeepers(), nil) })
	return append(others, n.name)
}

func (n *Node) hold(ctx context.Context, keeper, backup string, ends bool) (change string, err error) {
	return await(ctx, n, func(done func(string, error)) { n.replica.History().Hold(keeper, backup, ends, holdWithin, done) })
}
