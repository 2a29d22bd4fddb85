package check

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/lab/check/history"
)

// operatedEntries bounds the quarantine entries of each family that a round retries or discards.
const operatedEntries = 40

// conclude lets the swarm converge, reads all of it, plays the operator, and
// reads it all again. Whatever goes wrong is in the record for the checker to find.
func (r *round) conclude(ctx context.Context, watches []*watch) {
	if r.run.OutsideFaults {
		// Nothing tells when the faults ended, so wait for the signs of it. If
		// none come, the wait for convergence will fail and say why.
		_ = until(ctx, comeBackWithin, func() error { return r.reconnected(ctx) })
	}
	entries := r.audit(ctx, history.Settled)
	r.enter(history.Operate)
	r.operate(ctx, entries)
	_ = r.compact(ctx, history.ConvergeWithin)
	_ = until(ctx, history.ConvergeWithin, func() error { return r.alike(ctx) })
	r.audit(ctx, history.Closing)
	// This follows the last read, since a node may withdraw a beaten value at any time.
	r.everyNode(func(node int) { watches[node].drain(ctx) })
	_ = r.mirrors[0].client.DeleteIndex(ctx, indexName) // or the next round replaces it
}

func (s *session) statuses(ctx context.Context) []reply {
	all := make([]reply, len(s.run.Nodes))
	s.everyNode(func(node int) { all[node] = s.send(ctx, get(node, "/v1/status")) })
	return all
}

func (s *session) reconnected(ctx context.Context) error {
	for _, st := range s.statuses(ctx) {
		if !st.ok() || st.State == "offline" {
			return fmt.Errorf("not back yet: %v", st.Call)
		}
	}
	return nil
}

// alike returns an error unless all nodes are current, with one epoch and one clock.
func (s *session) alike(ctx context.Context) error { return sameStatus(s.statuses(ctx)) }

func sameStatus(all []reply) error {
	same := true
	var summary []string
	for _, st := range all {
		if !st.ok() || st.Epoch == nil || st.Stale == nil {
			return fmt.Errorf("no status: %v", st.Call)
		}
		same = same && !*st.Stale && *st.Epoch == *all[0].Epoch && st.Clock == all[0].Clock
		summary = append(summary, fmt.Sprintf("node %d is %s in epoch %d with clock %s and alarms %v", st.Node, st.State, st.Epoch.Number, st.Clock, st.Alarms))
	}
	if !same {
		return errors.New(strings.Join(summary, "; "))
	}
	return nil
}

// compact asks the first node to compact until it has.
func (s *session) compact(ctx context.Context, limit time.Duration) error {
	return until(ctx, limit, func() error {
		if r := s.do(ctx, history.Call{Method: http.MethodPost, Path: "/v1/epochs"}); !r.ok() {
			return fmt.Errorf("compact: %v", r.Call)
		}
		return nil
	})
}

// audit waits for convergence and reads every node in full. It returns the first node's quarantine.
func (r *round) audit(ctx context.Context, phase history.Phase) []history.Entry {
	wait := &history.Settle{Phase: phase, Span: history.Span{Start: r.now()}}
	for {
		err := until(ctx, history.ConvergeWithin, func() error { return r.alike(ctx) })
		wait.End = r.now()
		var entries []history.Entry
		pages := make([][]reply, len(r.run.Nodes))
		surveys := make([]*history.Mirror, len(r.run.Nodes))
		statuses := r.statuses(ctx)
		r.everyNode(func(node int) {
			const superseded = "/v1/quarantine?limit=97&reason=superseded"
			another := statuses[(node+1)%len(statuses)].Name
			for _, path := range []string{
				"/v1/status", "/v1/digest", "/v1/epochs", "/v1/docs?limit=97&prefix=" + r.run.Prefix, "/v1/conflicts?limit=97",
				"/v1/quarantine?limit=97", superseded, superseded + "&node=" + another,
			} {
				pages[node] = append(pages[node], r.listing(ctx, node, path)...)
			}
			surveys[node] = r.mirrors[node].survey(ctx)
			pages[node] = append(pages[node], r.listing(ctx, node, "/v1/status")...)
		})
		// A compaction asked for earlier may commit only now, and oust provisional
		// claims between two pages, or a node may withdraw a beaten value. Then the reading does not count as the audit.
		all := slices.Concat(pages...)
		moved := slices.ContainsFunc(all, func(page reply) bool {
			newEpoch := page.Epoch != nil && all[0].Epoch != nil && page.Epoch.Number != all[0].Epoch.Number
			return newEpoch || page.Clock != "" && page.Clock != all[0].Clock
		})
		done := !moved || err != nil || wait.End-wait.Start > history.ConvergeWithin
		if done {
			r.enter(phase)
		}
		for _, page := range all {
			r.record(history.Line{Call: page.Call})
			if page.Node == 0 {
				entries = append(entries, page.Entries...)
			}
		}
		if done {
			if err != nil {
				wait.Error = err.Error()
			}
			for _, survey := range surveys {
				r.record(history.Line{Mirror: survey})
			}
			r.record(history.Line{Settle: wait})
			return entries
		}
	}
}

// listing reads all the pages at path, off the record.
func (s *session) listing(ctx context.Context, node int, path string) (pages []reply) {
	for after := ""; ; {
		page := s.send(ctx, get(node, path+after))
		pages = append(pages, page)
		if page.Next == nil {
			return pages
		}
		after = "&after=" + url.QueryEscape(*page.Next)
	}
}

// operate discards some edits that raced a delete, and retries others at two nodes at once.
func (r *round) operate(ctx context.Context, entries []history.Entry) {
	rnd, done := r.newRand(), map[history.Family]int{}
	for _, e := range entries {
		family := r.run.Family(e.Key)
		if family != history.Doomed && family != history.Tally || done[family] == operatedEntries {
			continue
		}
		done[family]++
		nodes := rnd.Perm(len(r.run.Nodes))
		switch rnd.IntN(4) {
		case 0: // left for the compaction to carry along
		case 1:
			if family == history.Tally { // a late epoch may have pooled increments since the audit
				r.do(ctx, get(nodes[0], "/v1/quarantine?prefix="+e.Key))
			}
			r.do(ctx, history.Call{Node: nodes[0], Method: http.MethodDelete, Path: "/v1/quarantine/" + e.ID})
		default:
			var both sync.WaitGroup
			for _, node := range nodes[:min(2, len(nodes))] {
				both.Go(func() {
					r.do(ctx, history.Call{Node: node, Method: http.MethodPost, Path: "/v1/quarantine/" + e.ID + "/retry"})
				})
			}
			both.Wait()
		}
	}
}
