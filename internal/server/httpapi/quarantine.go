package httpapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// settleAtOnce is how many documents a bulk retry or discard writes at a time.
// Writes that wait together share one fsync.
const settleAtOnce = 128

// settler retries or discards one quarantine entry.
type settler func(ctx context.Context, id, idempotencyKey string) (api.Receipt, error)

// parseFilter reads the parameters that select quarantine entries.
func parseFilter(r *http.Request) (api.Query, error) {
	q, err := parseQuery(r)
	if err != nil {
		return q, err
	}
	q.Reason = r.URL.Query().Get("reason")
	q.Node = r.URL.Query().Get("node")
	if q.Reason != "" && !slices.Contains(api.Reasons, q.Reason) {
		return q, api.Errorf(api.CodeBadRequest, "reason must be one of %s", strings.Join(api.Reasons, ", "))
	}
	return q, nil
}

func (s *Server) quarantine(w http.ResponseWriter, r *http.Request, _ string) error {
	q, err := parseFilter(r)
	if err != nil {
		return err
	}
	page, err := s.backend.Quarantine(r.Context(), q)
	if err != nil {
		return inView(err, page.View)
	}
	page.Entries = orEmpty(page.Entries)
	setView(w, &page.View)
	return sendJSON(w, page)
}

// countQuarantine adds up pages, so that its memory does not grow with the quarantine.
func (s *Server) countQuarantine(w http.ResponseWriter, r *http.Request, _ string) error {
	q, err := parseFilter(r)
	if err != nil {
		return err
	}
	q.Limit = api.MaxPageLimit
	var counts api.QuarantineCounts
	for {
		page, err := s.backend.Quarantine(r.Context(), q)
		if err != nil {
			return inView(err, page.View)
		}
		if q.After == "" {
			counts = api.QuarantineCounts{ByReason: map[string]int{}, ByNode: map[string]int{}, ByPrefix: map[string]int{}, View: page.View}
		}
		if page.Epoch != counts.Epoch {
			q.After = "" // no answer may mix two epochs, so start again
			continue
		}
		for _, entry := range page.Entries {
			count(&counts, q.Prefix, entry)
		}
		if page.Next == nil {
			setView(w, &counts.View)
			return sendJSON(w, counts)
		}
		q.After = *page.Next
	}
}

func count(counts *api.QuarantineCounts, prefix string, entry api.QuarantineEntry) {
	slash := strings.IndexByte(entry.Key[len(prefix):], '/')
	group := entry.Key[:len(prefix)+slash+1]
	if counts.ByPrefix[group] == 0 && len(counts.ByPrefix) >= api.MaxCountedPrefixes {
		group = prefix
	}
	counts.Total++
	counts.ByReason[entry.Reason]++
	counts.ByNode[entry.Node]++
	counts.ByPrefix[group]++
}

// settleOne serves a retry or a discard of one quarantine entry.
func (s *Server) settleOne(settle settler) handler {
	return func(w http.ResponseWriter, r *http.Request, id string) error {
		once, err := idempotencyKey(r.Header)
		if err != nil {
			return err
		}
		if err := s.refuseBody(w, r); err != nil {
			return err
		}
		receipt, err := settle(r.Context(), id, once)
		if err != nil {
			return inView(err, receipt.View)
		}
		sendReceipt(w, http.StatusOK, receipt)
		return nil
	}
}

// retryOne serves a retry by id. A client that is going through many says so, as the console does.
func (s *Server) retryOne(w http.ResponseWriter, r *http.Request, id string) error {
	if r.URL.Query().Has("bulk") {
		return s.settleOne(s.backend.RetryInBulk)(w, r, id)
	}
	return s.settleOne(s.backend.Retry)(w, r, id)
}

// refuseBody is for a request that is all in its URL. A filter or a condition in its body would be ignored.
func (s *Server) refuseBody(w http.ResponseWriter, r *http.Request) error {
	body, err := s.readBody(w, r, smallBodyBytes)
	if err == nil && !slices.Contains([]string{"", "{}", "null"}, strings.TrimSpace(string(body))) {
		return api.Errorf(api.CodeBadRequest, "this request takes no body")
	}
	return err
}

// previewRetry fails as a retry in bulk would, and writes nothing.
func (s *Server) previewRetry(ctx context.Context, id, _ string) (api.Receipt, error) {
	receipt, err := s.backend.RetryInBulk(store.DryRun(ctx), id, "")
	if errors.Is(err, store.ErrDryRun) {
		err = nil
	}
	return receipt, err
}

// previewDiscard has nothing to try, since any entry may be discarded.
func previewDiscard(context.Context, string, string) (api.Receipt, error) { return api.Receipt{}, nil }

// settleMany serves a retry or a discard of one page of the entries that a filter
// selects. It is safe to send again, since an entry that is settled is no longer listed.
// With inOrder, a page of superseded or lapsed values ends only with a key. A dry run calls preview instead.
func (s *Server) settleMany(settle, preview settler, inOrder bool) handler {
	return func(w http.ResponseWriter, r *http.Request, _ string) error {
		q, err := parseFilter(r)
		if err != nil {
			return err
		}
		if err := s.refuseBody(w, r); err != nil {
			return err
		}
		unfiltered := q.Prefix == "" && q.Reason == "" && q.Node == ""
		if unfiltered && r.URL.Query().Get("all") != "true" {
			return api.Errorf(api.CodeBadRequest, "select entries by prefix, reason or node, or ask for all=true")
		}
		page, err := s.backend.Quarantine(r.Context(), q)
		if err == nil && inOrder && api.IsKeptAside(q.Reason) {
			err = s.finishKey(r.Context(), q, &page)
		}
		if err != nil {
			return inView(err, page.View)
		}
		how, dryRun := settle, r.URL.Query().Get("dry_run") == "true"
		if dryRun {
			how = preview
		}
		outcome, err := settleEntries(r.Context(), page.Entries, how)
		if err != nil {
			return err
		}
		outcome.Next, outcome.DryRun, outcome.View = page.Next, dryRun, page.View
		setView(w, &outcome.View)
		return sendJSON(w, outcome)
	}
}

// finishKey adds to a page the rest of its last key's entries, without their values.
func (s *Server) finishKey(ctx context.Context, q api.Query, page *api.QuarantinePage) error {
	for page.Next != nil && len(page.Entries) > 0 {
		q.After = *page.Next
		more, err := s.backend.Quarantine(ctx, q)
		if err != nil {
			return err
		}
		for _, entry := range more.Entries {
			if last := page.Entries[len(page.Entries)-1]; entry.Key != last.Key {
				page.Next = &last.ID
				return nil
			}
			entry.Doc = nil
			page.Entries = append(page.Entries, entry)
		}
		page.Next = more.Next
	}
	return nil
}

// settleEntries settles each document's entries oldest first. A superseded value is one
// field, so of several the latest ends up showing. Other entries see to that themselves.
// Lapsed values go newest first, since in bulk they replace nothing.
func settleEntries(ctx context.Context, entries []api.QuarantineEntry, settle settler) (api.Settled, error) {
	byKey := map[string][]api.QuarantineEntry{}
	for _, entry := range entries {
		byKey[entry.Key] = append(byKey[entry.Key], entry)
	}
	var mu sync.Mutex
	outcome := api.Settled{Refused: []api.Refusal{}}
	note := func(entry *api.QuarantineEntry, err error) error {
		mu.Lock()
		defer mu.Unlock()
		problem, coded := errors.AsType[*api.Error](err)
		switch {
		case err == nil:
			outcome.Settled++
		case !coded || problem.Status >= http.StatusInternalServerError:
			return err // the node is in trouble, not the entry
		case problem.Code == api.CodeUnauthorized || problem.Code == api.CodeForbidden:
			return err // its token has been revoked meanwhile
		case problem.Code != api.CodeNotFound: // which means that it was settled meanwhile
			outcome.Refused = append(outcome.Refused, api.Refusal{ID: entry.ID, Key: entry.Key, Code: problem.Code, Detail: problem.Detail})
		}
		return nil
	}
	var group errgroup.Group
	group.SetLimit(settleAtOnce)
	for _, ofKey := range byKey {
		slices.SortStableFunc(ofKey, func(a, b api.QuarantineEntry) int { return a.Time.Compare(b.Time) })
		if ofKey[0].Reason == api.ReasonLapsed {
			slices.Reverse(ofKey)
		}
		group.Go(func() error {
			for _, entry := range ofKey {
				_, err := settle(ctx, entry.ID, "")
				if err := note(&entry, err); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return outcome, err
}
