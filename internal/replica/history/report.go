package history

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/rule"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/replica/rules"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// reportPrefix and a site's name are the key of its report, which is one value.
const reportPrefix = crdt.SystemPrefix + "recorded/"

// report says that each write which the site made under a history, from that one's time until another, is in a segment. Times are in Unix milliseconds.
// A node that has the marked changes has the description of each such segment, or of one that a keeper has made of it.
type report struct {
	mark  rules.Mark
	until int64
	from  map[string]int64 // by the history's id
}

func (r report) String() string {
	text := fmt.Sprint(r.mark, " ", r.until)
	for _, id := range slices.Sorted(maps.Keys(r.from)) {
		text += fmt.Sprintf(" %s=%d", id, r.from[id])
	}
	return text
}

func parseReport(text string) (r report, ok bool) {
	words := strings.Fields(text)
	if len(words) < 2 || len(words) > 2+2*api.MaxHistories { // depots that were apart may have declared more than the limit
		return r, false
	}
	until, err := strconv.ParseInt(words[1], 10, 48)
	r = report{rules.Mark(words[0]), until, map[string]int64{}}
	for i := 2; i < len(words) && err == nil; i++ {
		id, from, _ := strings.Cut(words[i], "=")
		r.from[id], err = strconv.ParseInt(from, 10, 48)
	}
	return r, err == nil
}

// readReports returns those whose changes a view has, and the sites that belong to the swarm.
func readReports(ctx context.Context, v *view.View) (reports map[string]report, sites []string, err error) {
	reports = map[string]report{}
	for d, err := range v.SystemDocs(ctx, reportPrefix) {
		if err != nil {
			return nil, nil, fmt.Errorf("read what the sites have recorded: %w", err)
		} else if r, ok := parseReport(gjson.GetBytes(d.Doc, "report").Str); ok && r.mark.IsHeld(v) {
			reports[d.Name] = r
		}
	}
	sites, err = sitesIn(ctx, v)
	return reports, sites, err
}

func sitesIn(ctx context.Context, v *view.View) ([]string, error) {
	members, err := roster.Read(ctx, v)
	if err != nil {
		return nil, err
	}
	return rules.SitesOf(ctx, v, members)
}

// state makes the report, once all that came before each store's watershed has been sealed. It speaks for both of a leaf's stores.
func (c *cycle) state(ctx context.Context, sheds []store.Watershed) (err error) {
	all, r := store.Watershed{}, report{until: sheds[0].Time - 1, from: map[string]int64{}}
	for _, h := range c.Store.KnownRules().Histories {
		if c.isRecordedByAll(h, sheds) {
			r.from[h.ID] = 0
		}
	}
	seen, hasGap := c.changesOfSite()
	for i, st := range c.stores {
		shed, doubt := sheds[i], int64(0)
		all.Epoch, all.Last, r.until = max(all.Epoch, shed.Epoch), append(all.Last, shed.Last...), min(r.until, shed.Time-1)
		for _, loss := range st.Repairs.Losses() { // which may have taken a description
			doubt = max(doubt, loss.Found.UnixMilli())
		}
		if hasGap {
			doubt = max(doubt, shed.Time+1)
		}
		notBefore := map[string]int64{}
		for id, from := range r.from {
			if r.from[id] = max(from, doubt); slices.Contains(shed.Histories, id) {
				notBefore[id] = r.from[id]
			}
		}
		maps.Copy(r.from, st.Records().Vouch(shed.Time+1, notBefore, seen))
		if err := st.SaveRecords(); err != nil {
			return err
		}
	}
	if len(r.from) == 0 || c.hasLeftovers || !c.publishes {
		return nil
	}
	last := clock.Vector{}
	for _, d := range append(all.Last, c.described) {
		last.Raise(d)
	}
	all.Last = last.Dots()
	r.mark = rules.MarkOf(all)
	if c.report = r.String(); c.Upstream == nil {
		c.sites, err = c.publish(ctx, c.Files.Node, c.report)
	}
	return err
}

// isRecordedByAll passes over a lane that has none of a history's keys, and so is not told of it.
func (c *cycle) isRecordedByAll(h rule.History, sheds []store.Watershed) bool {
	for i, st := range c.stores {
		if !slices.Contains(sheds[i].Histories, h.ID) && (st == c.Store || api.CodeOf(st.CheckRead(h.Prefix, true)) != api.CodeOutsideShare) {
			return false
		}
	}
	return true
}

// changesOfSite returns those that bear this site's name, and whether any is new and was not made under its spools.
func (c *cycle) changesOfSite() (seen clock.Vector, hasGap bool) {
	seen = clock.Vector{}
	for _, st := range c.stores {
		seen.Merge(st.WrittenBy(st.ShownClock(), func(name string) bool { return name == c.Files.Node }))
	}
	return seen, slices.ContainsFunc(seen.Dots(), func(d clock.Dot) bool {
		return !slices.ContainsFunc(c.stores, func(st *store.Store) bool {
			return st.Records().Accounts(d) || slices.Contains(st.WritersSinceStart(), d.Writer)
		})
	})
}

// publish writes a site's report, and counts the sites. It does neither until this node has the report's changes, or others would soon have a report that they cannot use.
func (b Book) publish(ctx context.Context, site, text string) (sites int, _ error) {
	r, ok := parseReport(text)
	if _, err := b.Front.Read(func(v *view.View) error {
		if !ok || !api.IsDepotName(site) || !r.mark.IsHeld(v) {
			return nil
		}
		all, err := sitesIn(ctx, v)
		sites = max(len(all), 1)
		return err
	}); err != nil || sites == 0 {
		return 0, err
	}
	patch, _ := json.Marshal(map[string]string{"report": text}) // strings always encode
	_, err := b.Front.Commit(func() (store.Receipt, error) { return b.Store.WriteSystem(reportPrefix+site, patch) })
	return sites, err
}

// A leaf waits answerWithin for its upstream. Its pause after a refusal doubles from firstRetry to lastRetry.
const answerWithin, firstRetry, lastRetry = 20 * time.Second, 250 * time.Millisecond, time.Minute

// telling is how a leaf has its upstream write its report, as it does for the rules.
type telling struct {
	untold, toldTo string
	isTelling      bool
	retry          time.Duration
	retryAt        time.Time
}

func (s *Service) tendTelling() {
	if s.untold == "" || s.isTelling {
		return
	}
	text, upstream := s.untold, s.Upstream()
	if upstream != s.toldTo {
		s.toldTo, s.retry, s.retryAt = upstream, 0, time.Time{}
	}
	if upstream == "" || s.Host.Now().Before(s.retryAt) {
		return
	}
	s.isTelling = true
	s.Ask(upstream, request{kind: askToPublish, subject: s.Files.Node, text: text}.encode(), answerWithin, func(answer []byte, _ error) {
		sites, _ := strconv.Atoi(string(answer)) // or else it has not been written
		if s.isTelling = false; sites <= 0 {
			s.retry = min(max(2*s.retry, firstRetry), lastRetry)
			s.retryAt = s.Host.Now().Add(s.retry)
		} else if s.sites, s.retry = sites, 0; s.untold == text {
			s.untold = ""
		}
	})
}
