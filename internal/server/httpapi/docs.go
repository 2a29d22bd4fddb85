package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func (s *Server) get(w http.ResponseWriter, r *http.Request, key string) error {
	doc, view, err := s.read(w, r, key)
	if problem, ok := errors.AsType[*api.Error](err); ok && problem.Code == api.CodeNotFound {
		absent := *problem
		absent.Quarantined, absent.MoreQuarantined = orEmpty(doc.Quarantined), doc.MoreQuarantined
		err = &absent
	}
	if err != nil {
		return inView(err, view)
	}
	wanted, err := hasVersion(r.Header, "If-Match", doc.Version, true)
	if err == nil && !wanted {
		err = api.Errorf(api.CodePreconditionFailed, "%q has another version on this node", key)
	}
	held, badList := hasVersion(r.Header, "If-None-Match", doc.Version, false)
	if err := cmp.Or(badList, err); err != nil {
		return inView(err, view)
	}
	setETag(w, doc.Version)
	// The version does not cover the lists of what lost, and a writer must hear of those.
	if held && len(doc.Conflicts) == 0 && len(doc.Quarantined) == 0 {
		setView(w, &view)
		w.Header()[api.HeaderFinal], w.Header()["Cache-Control"] = booleans[doc.Final], noStore
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	sendAppended(w, http.StatusOK, view, func(b []byte) []byte { return appendDoc(b, &doc) })
	return nil
}

// hasVersion reports whether a condition's header names a version, or else the fallback if there is no such header.
func hasVersion(h http.Header, name, version string, fallback bool) (bool, error) {
	if h[name] == nil {
		return fallback, nil
	}
	list, err := parseVersions(strings.Join(h[name], ","))
	if err != nil {
		return false, api.Errorf(api.CodeBadRequest, "%s: %v", name, err)
	}
	return (&api.Edit{IfMatch: list}).Allows(true, version), nil
}

func setETag(w http.ResponseWriter, version string) {
	w.Header()["Etag"] = []string{`"` + version + `"`}
}

// list serves a page of documents from the given source.
func (s *Server) list(read func(context.Context, api.Query) (api.Page, error)) handler {
	return func(w http.ResponseWriter, r *http.Request, _ string) error {
		q, err := parseQuery(r)
		if err != nil {
			return err
		}
		page, err := pageInTurn(s, r, q, read)
		if err != nil {
			return inView(err, page.View)
		}
		sendPage(w, r, page)
		return nil
	}
}

func sendPage(w http.ResponseWriter, r *http.Request, page api.Page) {
	setView(w, &page.View) // for its documents too
	const framing = 250    // about what a document's version, view and names take
	size := 0
	for i := range page.Docs {
		size += len(page.Docs[i].Key) + len(page.Docs[i].Doc) + framing
	}
	sendListed(w, r, page.View, size, func(b []byte) []byte {
		b = AppendDocs(append(b, `"docs":`...), &page)
		if page.Index != "" {
			b = appendString(append(b, `,"index":`...), page.Index)
		}
		if page.Partial {
			b = append(b, `,"partial":true`...)
		}
		if page.Next == nil {
			return append(b, `,"next":null`...)
		}
		return appendString(append(b, `,"next":`...), *page.Next)
	})
}

// edit serves one kind of write to one document.
func (s *Server) edit(op api.Op) handler {
	return func(w http.ResponseWriter, r *http.Request, key string) (err error) {
		edits := []api.Edit{{Op: op, Key: key}}
		if op != api.Delete {
			edits[0].Doc, err = s.readBody(w, r, api.MaxDocBytes)
			if err != nil {
				return err
			}
		}
		if r.URL.RawQuery != "" && r.URL.Query().Has("ttl") {
			edits[0].TTL = api.TTL(r.URL.Query().Get("ttl"))
			if edits[0].TTL == "" {
				return api.Errorf(api.CodeBadRequest, "ttl is empty") // perhaps an unset variable, which must not make a hold last for ever
			}
		}
		if err := cmp.Or(readConditions(r.Header, &edits[0]), readFloor(r, &edits[0])); err != nil {
			return err
		}
		return s.write(w, r, key, edits[0].Doc, func() ([]api.Edit, error) { return edits, nil })
	}
}

func (s *Server) batch(w http.ResponseWriter, r *http.Request, _ string) error {
	body, err := s.readBody(w, r, api.MaxBatchBytes)
	if err != nil {
		return err
	}
	parse := sync.OnceValues(func() ([]api.Edit, error) {
		edits, err := parseBatch(body)
		if err != nil {
			return nil, err
		}
		keys := make([]string, len(edits))
		for i := range edits {
			keys[i] = edits[i].Key
		}
		if err := s.checkKeys(r, token.Write, keys...); err != nil {
			return nil, err
		}
		// The writes had arrived before the body was read, but under these keys they may wait for others.
		return edits, s.awaitAfter(w, r, front.Scope{Keys: keys})
	})
	if r.Header[api.HeaderAfter] != nil { // it must not keep its turn through that wait
		if _, err := parse(); err != nil {
			return err
		}
	}
	return s.write(w, r, "", body, parse)
}

// write parses a body only when its turn has come, so that to refuse it costs little. A batch has no key.
func (s *Server) write(w http.ResponseWriter, r *http.Request, key string, body []byte, parse func() ([]api.Edit, error)) error {
	once, err := idempotencyKey(r.Header)
	if err != nil {
		return err
	}
	copies, wait, err := parseCopies(r)
	if err != nil {
		return err
	}
	receipt, err := s.writeInTurn(r, key, body, parse, once)
	shown := true
	if to, elsewhere := errors.AsType[*home.Elsewhere](err); elsewhere { // it has given up its turn, since it waits for a link
		edits, _ := parse() // which has succeeded already
		receipt, shown, err = s.forward(w, r, to, edits, once, wait)
	} else if errors.Is(err, store.ErrCannotJudge) {
		edits, _ := parse() // likewise
		receipt, shown, err = s.forwardToDepot(w, r, edits, once)
	}
	if err != nil {
		return inView(err, receipt.View)
	}
	if edits, _ := parse(); len(edits) == 1 && edits[0].Op != api.Delete {
		setETag(w, receipt.Version)
	}
	if shown {
		s.sendOnceCopied(w, r, receipt, copies, wait)
	} else {
		receipt.Copies = min(copies, 1)
		sendReceipt(w, http.StatusAccepted, receipt)
	}
	return nil
}

// sendOnceCopied answers a write when so many depots have it, or the wait is over.
func (s *Server) sendOnceCopied(w http.ResponseWriter, r *http.Request, receipt api.Receipt, copies int, wait time.Duration) {
	status := http.StatusOK
	if copies > 0 {
		exchangeOf(w).releaseBody() // nothing refers to it any more, and other writes must not wait for the link
		ctx, done := s.openEnded(w, r)
		defer done()
		// The write stands whatever becomes of the wait, so an error only ends it early.
		receipt.Copies, _ = s.backend.AwaitCopies(ctx, receipt.Change, copies, wait)
		if receipt.Copies < copies {
			status = http.StatusAccepted
		}
	}
	sendReceipt(w, status, receipt)
}

func (s *Server) writeInTurn(r *http.Request, key string, body []byte, parse func() ([]api.Edit, error), idempotencyKey string) (api.Receipt, error) {
	done, err := s.opts.Budget.AwaitWrite(r.Context(), budget.Write{Source: s.sourceOf(r, key), Fields: budget.Fields(body), Bytes: len(body)})
	if err != nil {
		return api.Receipt{}, err
	}
	defer done()
	edits, err := parse()
	if err != nil {
		return api.Receipt{}, err
	}
	return s.backend.Write(r.Context(), edits, idempotencyKey)
}

// pageInTurn reads a page when its turn has come.
func pageInTurn[Q any](s *Server, r *http.Request, q Q, read func(context.Context, Q) (api.Page, error)) (api.Page, error) {
	done, err := s.opts.Budget.AwaitPage(r.Context(), s.sourceOf(r, "").Client)
	if err != nil {
		return api.Page{}, err
	}
	defer done()
	return read(r.Context(), q)
}

func sendReceipt(w http.ResponseWriter, status int, receipt api.Receipt) {
	sendAppended(w, status, receipt.View, func(b []byte) []byte {
		b = appendString(append(b, `"change":`...), receipt.Change)
		b = appendString(append(b, `,"version":`...), receipt.Version)
		if receipt.Final {
			b = append(b, `,"final":true`...)
		}
		if receipt.Copies > 0 {
			b = strconv.AppendInt(append(b, `,"copies":`...), int64(receipt.Copies), 10)
		}
		return b
	})
}

func (s *Server) digest(w http.ResponseWriter, r *http.Request, _ string) error {
	take := s.backend.Digest
	if r.URL.Query().Get("expired") == "true" {
		take = s.backend.DigestWithExpired
	}
	digest, err := take(r.Context())
	if err != nil {
		return inView(err, digest.View)
	}
	setView(w, &digest.View)
	return sendJSON(w, digest)
}
