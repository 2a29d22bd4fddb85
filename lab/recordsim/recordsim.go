// Package recordsim adds documents' histories to a simulated history, and checks what is promised of them.
//
// Every answer must have each acknowledged write that lies within the times which it calls complete, whatever has become of
// any disk. Once the faults have ended, every site must find each record whose disk has lasted, and no disk may have an erased one.
package recordsim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/replica/files"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/history"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/filesim"
)

// settleWithin allows for a keeper that is given up after a minute, a leaf's pace, and a site that has long been silent.
const settleWithin = 8 * time.Minute

var ctx = context.Background()

// Clients is those of one history.
type Clients struct {
	Rand          *rand.Rand
	Failf, Tracef func(format string, args ...any)
	Run           func(time.Duration)
	// Sites lists them all, with a depot first.
	Sites func() []filesim.Site
	// Keys are all under Prefix.
	Prefix string
	Keys   []string
	// Write, if set, stands for the front's, so that other checks know of the writes.
	Write func(client context.Context, at filesim.Site, edits []api.Edit) (api.Receipt, error)
	// IsUnwitnessed reports that a site's disk has been put back to an old copy, with nothing to tell it so.
	IsUnwitnessed func(site string) bool
	// Checked counts the records that an answer had to have, and had.
	Checked int

	writes    []*write
	erasures  []erasure
	isSettled bool
}

// write is one that may have been made. Its place in the list is its actor.
type write struct {
	key, after string
	site       filesim.Site
	time       int64
	change     clock.Dot // zero unless it was acknowledged
	// isRecorded says that its site knew of the history.
	isRecorded bool
}

type erasure struct {
	key    string
	time   int64
	change clock.Dot // zero unless it was acknowledged
}

func pick[T any](c *Clients, among ...T) T { return among[c.Rand.IntN(len(among))] }

func dotOf(r api.Receipt) (dot clock.Dot) {
	if dots, err := front.ParseChange(r.Change); err == nil {
		dot = dots[0]
	}
	return dot
}

// Work makes one request.
func (c *Clients) Work(at filesim.Site) {
	key, h := pick(c, c.Keys...), at.Replica.History()
	switch n := c.Rand.IntN(100); {
	case n < 3 || n < 30 && len(at.Replica.Store().KnownRules().Histories) == 0 && at.Name == c.Sites()[0].Name:
		c.declare(at)
	case n < 4:
		e := erasure{key: key, time: at.Replica.TimeOfDay().UnixMilli()}
		r, err := h.Erase(ctx, key, nil)
		e.change = dotOf(r)
		c.Tracef("%s erases the history of %s: %s %v", at.Name, key, r.Change, err)
		c.erasures = append(c.erasures, e)
	case n < 70:
		c.write(at, key)
	default:
		c.search(at, history.Query{Key: key, Limit: pick(c, 3, 1000)}, func(history.Page, error) {})
	}
}

func (c *Clients) declare(at filesim.Site) {
	err := at.Replica.History().Put(ctx, "all", api.HistorySpec{Prefix: c.Prefix})
	c.Tracef("%s declares the history: %v", at.Name, err)
}

func (c *Clients) write(at filesim.Site, key string) {
	actor := strconv.Itoa(len(c.writes))
	w := &write{key: key, site: at, time: at.Replica.TimeOfDay().UnixMilli()}
	edit := api.Edit{Op: api.Delete, Key: key}
	if c.Rand.IntN(8) > 0 {
		w.after = fmt.Sprintf(`{"n":%s,"text":%q}`, actor, strings.Repeat(actor, pick(c, 0, 1, 200)))
		edit.Op, edit.Doc = api.Put, []byte(w.after)
	}
	if rules, err := at.Replica.Store().Rules(); err == nil {
		_, w.isRecorded = rules.Records(key)
	}
	c.writes = append(c.writes, w)
	client, edits := record.By(ctx, &record.Author{Token: "clerk", Actor: actor}), []api.Edit{edit}
	var r api.Receipt
	var err error
	if c.Write != nil {
		r, err = c.Write(client, at, edits)
	} else {
		r, err = at.Replica.Front().Write(client, edits, "")
	}
	w.change = dotOf(r)
	c.Tracef("%s writes %s as actor %s at %d: %s %v", at.Name, key, actor, w.time, r.Change, err)
}

func (c *Clients) mayBeErased(w *write) bool {
	return slices.ContainsFunc(c.erasures, func(e erasure) bool { return e.key == w.key && e.time+int64(len(c.erasures)) >= w.time })
}

// search checks a page. It calls done unless the site stops.
func (c *Clients) search(at filesim.Site, q history.Query, done func(history.Page, error)) {
	at.Replica.History().Search(q, 10*time.Second, func(p history.Page, err error) {
		c.Tracef("%s finds %d records of %s, complete %v: %v", at.Name, len(p.Records), q.Key, p.Complete, err)
		if err == nil {
			c.check(at, q, &p)
		}
		done(p, err)
	})
}

func (c *Clients) writeOf(r *record.Record) *write {
	if n, err := strconv.Atoi(r.Actor); err == nil && n < len(c.writes) {
		return c.writes[n]
	}
	return new(write)
}

func (c *Clients) check(at filesim.Site, q history.Query, p *history.Page) {
	found := map[*write]bool{}
	for i := range p.Records {
		r := &p.Records[i]
		w := c.writeOf(r)
		if found[w] || w.key != q.Key || r.Node != w.site.Name || r.Token != "clerk" || r.Time != w.time || string(r.After) != w.after ||
			w.change.Seq > 0 && r.Edit != w.change || i > 0 && r.Time < p.Records[i-1].Time || len(p.Records) > q.Limit {
			c.Failf("%s has the record %+v for the write %+v", at.Name, r, w)
		}
		found[w] = true
	}
	for i, w := range c.writes {
		times, isClaimed := p.Complete[w.site.Name]
		isOnPage := w.key == q.Key && w.time > q.After.Time && (p.Next == record.Place{} || w.time < p.Next.Time)
		switch {
		case w.change.Seq == 0 || !isOnPage || !isClaimed || w.time < times[0] || w.time > times[1]:
		case found[w]:
			c.Checked++
		case c.mayBeErased(w):
		case c.IsUnwitnessed != nil && c.IsUnwitnessed(w.site.Name) && !(c.isSettled && c.Sites()[0].Replica.Store().Shows(w.change)):
			// Until the site has met the write again, nothing can tell it of that.
		default:
			c.Failf("%s calls %s complete in %v, and lacks the record of actor %d at %d, change %s", at.Name, w.site.Name, times, i, w.time, w.change)
		}
	}
}

// Settle is for a swarm whose faults have ended, and whose documents have converged.
func (c *Clients) Settle() {
	sites := c.Sites()
	c.declare(sites[0])
	began := sites[0].Replica.TimeOfDay().UnixMilli()
	c.await(func() error {
		for _, s := range sites {
			if n := s.Replica.History().Unshared(); n > 0 {
				return fmt.Errorf("%s has %d unshared records", s.Name, n)
			}
		}
		return c.findAll(sites[0], c.Keys[0], began)
	})
	c.isSettled = true
	for _, s := range sites {
		for _, key := range c.Keys {
			if s.Replica.Store().CheckRead(key, false) == nil {
				c.await(func() error { return c.findAll(s, key, began) })
			}
		}
		c.await(func() error { return c.checkDisk(s) })
	}
}

func (c *Clients) await(check func() error) {
	for waited := time.Duration(0); ; waited += 2 * time.Second {
		if err := check(); err == nil {
			return
		} else if waited > settleWithin {
			c.Failf("the records did not settle: %v", err)
		}
		c.Run(2 * time.Second)
	}
}

// isErased reports that a depot has an erasure that came after a write.
func (c *Clients) isErased(w *write) bool {
	return slices.ContainsFunc(c.erasures, func(e erasure) bool {
		return e.key == w.key && e.time > w.time && e.change.Seq > 0 && c.Sites()[0].Replica.Store().Shows(e.change)
	})
}

// findAll pages through a key's records. Every site must have reported since a time, unless a segment has been lost with every disk that had it.
func (c *Clients) findAll(at filesim.Site, key string, since int64) error {
	found, q := map[*write]bool{}, history.Query{Key: key, Limit: 20}
	for more := true; more; more = q.After != (record.Place{}) {
		var page history.Page
		failure := errors.New("no answer")
		hasEnded := false
		c.search(at, q, func(p history.Page, err error) { page, failure, hasEnded = p, err, true })
		for i := 0; !hasEnded && i < 600; i++ {
			c.Run(100 * time.Millisecond)
		}
		if failure != nil {
			return failure
		}
		for i := range page.Records {
			found[c.writeOf(&page.Records[i])] = true
		}
		for _, s := range c.Sites() {
			if times, ok := page.Complete[s.Name]; !ok || times[1] < since && !c.hasLostADisk() {
				return fmt.Errorf("%s has %s complete only in %v", at.Name, s.Name, times)
			}
		}
		q.After = page.Next
	}
	for i, w := range c.writes {
		switch {
		case w.key != key:
		case found[w] && c.isErased(w):
			return fmt.Errorf("%s still finds the record of actor %d", at.Name, i)
		case !found[w] && w.isRecorded && w.change.Seq > 0 && !c.mayBeErased(w) && c.hasLasted(w.site):
			return fmt.Errorf("%s lacks the record of actor %d, at %s", at.Name, i, w.site.Name)
		}
	}
	return nil
}

func (c *Clients) hasLasted(then filesim.Site) bool {
	return slices.ContainsFunc(c.Sites(), func(now filesim.Site) bool { return now.Disk == then.Disk && !now.MayLoseWrites })
}

func (c *Clients) hasLostADisk() bool {
	return slices.ContainsFunc(c.writes, func(w *write) bool { return !c.hasLasted(w.site) })
}

// mostSegments allows each of three keepers seven of each of four sizes. Unmerged, a history has hundreds.
const mostSegments = 84

// checkDisk requires that the segments have been merged, and that none on a disk has an erased record.
func (c *Clients) checkDisk(at filesim.Site) error {
	var described []files.Upload
	if _, err := c.Sites()[0].Replica.Front().Read(func(v *view.View) error {
		return files.Each(ctx, v, view.SegmentMark, func(u files.Upload) error { described = append(described, u); return nil })
	}); err != nil || len(described) > mostSegments {
		return errors.Join(err, fmt.Errorf("there are %d segments", len(described)))
	}
	folder := at.Replica.Files().Folder
	for _, id := range folder.Named() {
		name := folder.NameOf(id)
		i := slices.IndexFunc(described, func(u files.Upload) bool { return u.Name == name })
		switch {
		case !strings.HasPrefix(name, view.SegmentMark):
		case i >= 0:
			if err := c.checkSegment(folder, described[i].Blob); err != nil {
				return fmt.Errorf("at %s: %w", at.Name, err)
			}
		case c.Sites()[0].Replica.Store().Shows(folder.Get(id).Born):
			return fmt.Errorf("%s still has the segment %q", at.Name, name)
		}
	}
	return nil
}

func (c *Clients) checkSegment(folder *blob.Folder, b blob.Blob) error {
	in, err := folder.Open(b.Name, b.Size)
	if err != nil {
		return err
	}
	defer in.Close()
	cursor, err := record.NewCursor(io.NewSectionReader(in, 0, b.Size))
	if err != nil {
		return err
	}
	for e, err := range cursor.From("") {
		r, malformed := e.Decode()
		if err = errors.Join(err, malformed); err != nil || c.isErased(c.writeOf(&r)) {
			return errors.Join(err, fmt.Errorf("the segment %q has the erased record of actor %s", b.Name, r.Actor))
		}
	}
	return nil
}
