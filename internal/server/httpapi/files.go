package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/keep"
	"github.com/tidewater-freight/tideline/internal/replica/files"
)

const filesPath = "/v1/files"

// Files is the part of a [Backend] that has files.
type Files interface {
	Files() *files.Book
	// PutFile sets the receipt's Copies, unless that many is zero.
	PutFile(ctx context.Context, in files.Incoming, copies int, wait time.Duration) (api.FileReceipt, error)
	// OpenFile fails with [keep.ErrFetching] while the bytes are on their way.
	OpenFile(ctx context.Context, u files.Upload, wait time.Duration) (c files.Content, fetched int64, err error)
}

func (s *Server) listFiles(w http.ResponseWriter, r *http.Request, _ string) error {
	q, err := parseQuery(r)
	if err != nil {
		return err
	}
	page, err := s.backend.Files().List(r.Context(), q)
	if err != nil {
		return inView(err, page.View)
	}
	setView(w, &page.View)
	return sendJSON(compressing(w, r), page)
}

func (s *Server) putFile(w http.ResponseWriter, r *http.Request, key string) error {
	once, badKey := idempotencyKey(r.Header)
	copies, wait, err := parseCopies(r)
	if err = cmp.Or(badKey, err); err != nil {
		return err
	} else if copies > api.FileCopies {
		return api.Errorf(api.CodeBadRequest, "a file has %d copies, so an upload cannot wait for more", api.FileCopies)
	} else if encoding := r.Header.Get("Content-Encoding"); encoding != "" {
		return api.Errorf(api.CodeBadRequest, "a file is stored as it is sent, so it cannot have a Content-Encoding")
	}
	ctx, done := s.openEnded(w, r)
	defer done()
	body := &arriving{Reader: r.Body, deadline: http.NewResponseController(w)}
	in := files.Incoming{Key: key, IdempotencyKey: once, Size: r.ContentLength, Body: body}
	receipt, err := s.backend.PutFile(ctx, in, copies, wait)
	if err != nil {
		if r.Header["Expect"] == nil && !body.hasEnded { // a client that is still sending would see a broken connection, and not the answer
			_ = body.deadline.SetReadDeadline(time.Now().Add(time.Second))
			_, _ = io.CopyN(io.Discard, r.Body, 2*api.MaxBatchBytes)
		}
		return inView(err, receipt.View)
	}
	setView(w, &receipt.View)
	return sendJSONAs(w, receipt.Copies < copies, receipt)
}

// arriving gives a client bodyTimeout for each read, since a file may take hours.
type arriving struct {
	io.Reader
	deadline *http.ResponseController
	hasEnded bool
}

func (a *arriving) Read(p []byte) (int, error) {
	_ = a.deadline.SetReadDeadline(time.Now().Add(bodyTimeout)) // fails only if there is none to set
	n, err := a.Reader.Read(p)
	if a.hasEnded = err != nil; a.hasEnded {
		_ = a.deadline.SetReadDeadline(time.Time{})
	}
	return n, err
}

func sendJSONAs(w http.ResponseWriter, isUnfinished bool, v any) error {
	if !isUnfinished {
		return sendJSON(w, v)
	}
	body, err := marshal(v)
	if err == nil {
		send(w, http.StatusAccepted, jsonType, body)
	}
	return err
}

var isUpload = regexp.MustCompile(`^[0-9a-f]{16}$`).MatchString

// parseUpload refuses an empty one, which is perhaps an unset variable, and must not select them all.
func parseUpload(r *http.Request) (string, error) {
	values := r.URL.Query()
	if values.Has("upload") && !isUpload(values.Get("upload")) {
		return "", api.Errorf(api.CodeBadRequest, "upload must be 16 hexadecimal digits, as a list of files gives it")
	}
	return values.Get("upload"), nil
}

func (s *Server) deleteFile(w http.ResponseWriter, r *http.Request, key string) error {
	once, badKey := idempotencyKey(r.Header)
	upload, badUpload := parseUpload(r)
	copies, wait, err := parseCopies(r)
	if err = cmp.Or(badKey, badUpload, err); err != nil {
		return err
	}
	receipt, err := s.backend.Files().Delete(r.Context(), key, upload, once)
	if err != nil {
		return inView(err, receipt.View)
	}
	s.sendOnceCopied(w, r, receipt, copies, wait)
	return nil
}

func (s *Server) getFile(w http.ResponseWriter, r *http.Request, key string) error {
	upload, badUpload := parseUpload(r)
	wait, err := parseWait(r)
	if err = cmp.Or(badUpload, err); err != nil {
		return err
	}
	u, view, err := s.backend.Files().Find(r.Context(), key, upload)
	if err != nil {
		return inView(err, view)
	}
	file, h := u.API(), w.Header()
	setView(w, &view)
	out := &leaving{w: w}
	if isHeld, _ := hasVersion(r.Header, "If-None-Match", file.Upload, false); isHeld {
		r.Header.Set("If-None-Match", "*") // package http knows no tag without quotes, and would send the bytes
	} else if r.Method != http.MethodHead {
		ctx, done := s.openEnded(w, r)
		defer done()
		var fetched int64
		if out.Content, fetched, err = s.backend.OpenFile(ctx, u, wait); errors.Is(err, keep.ErrFetching) {
			h.Set("Retry-After", "1")
			return sendJSONAs(w, true, api.FileProgress{File: file, Fetched: fetched})
		} else if err != nil {
			return inView(err, view)
		}
		defer out.Close()
		if err := exchangeOf(w).authorizeAgain(); err != nil {
			return err
		}
	}
	if strings.Contains(r.Header.Get("Range"), ",") { // several would be read on another goroutine, and may be ignored
		r.Header.Del("Range")
	}
	setETag(w, file.Upload)
	h.Set(api.HeaderUpload, file.Upload)
	h.Set(api.HeaderSHA256, file.SHA256)
	h.Set(api.HeaderSize, strconv.FormatInt(file.Size, 10))
	h.Set("Content-Type", "application/octet-stream") // a page that somebody has uploaded must not run beside the console
	h["Cache-Control"] = noStore
	beginAnswer(w)
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(out, 0, u.Size))
	return nil
}

// leaving renews the client's time to take a file as that goes, and stops if its token is revoked.
type leaving struct {
	files.Content
	w         http.ResponseWriter
	unrenewed int
}

func (l *leaving) ReadAt(p []byte, at int64) (int, error) {
	if l.Content == nil { // the conditions were not as simple as they seemed
		return 0, io.ErrUnexpectedEOF
	}
	n, err := l.Content.ReadAt(p, at)
	if l.unrenewed += n; l.unrenewed >= answerPieceBytes {
		beginAnswer(l.w)
		if l.unrenewed = 0; exchangeOf(l.w).authorizeAgain() != nil {
			return 0, io.ErrUnexpectedEOF
		}
	}
	return n, err
}
