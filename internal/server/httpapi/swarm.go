package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"regexp"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/server/token"
)

// listOfKeys is how an alarm names documents.
var listOfKeys = regexp.MustCompile(`\[".*"\]`)

func (s *Server) status(w http.ResponseWriter, r *http.Request, _ string) (err error) {
	confirmed := false
	if r.URL.Query().Get("confirm") == "true" {
		// It uses the links, since it makes the node ask others again.
		if _, err := s.authorize(r, token.Admin); err != nil {
			return err
		}
		if confirmed, err = s.backend.ConfirmHandover(r.Context(), api.MaxWait); err != nil {
			return err
		}
	}
	status, err := s.backend.Status(r.Context(), r.URL.Query().Get("clock") == "full")
	if err != nil {
		return err
	}
	status.Unshared.Confirmed = confirmed
	status.Voters = orEmpty(status.Voters)
	status.Neighbours = orEmpty(status.Neighbours)
	status.Alarms, status.AlarmCodes = orEmpty(status.Alarms), orEmpty(status.AlarmCodes)
	if s.checkKeys(r, token.Read, "") != nil { // the token is not for every key
		status.Alarms = slices.Clone(status.Alarms)
		for i, alarm := range status.Alarms {
			status.Alarms[i] = listOfKeys.ReplaceAllString(alarm, "(this token may not see their keys)")
		}
	}
	s.setAsOf(w, r, front.Scope{})
	exchangeOf(w).beganStale = false // its mark goes with its state
	setView(w, &status.View)
	return sendJSON(w, status)
}

func (s *Server) epochs(w http.ResponseWriter, r *http.Request, _ string) error {
	epochs, err := s.backend.Epochs(r.Context())
	if err != nil {
		return err
	}
	return sendJSON(w, api.Epochs{Epochs: orEmpty(epochs)})
}

func (s *Server) compact(w http.ResponseWriter, r *http.Request, _ string) error {
	ctx, done := s.openEnded(w, r)
	defer done()
	ctx, cancel := context.WithTimeout(ctx, compactTimeout)
	defer cancel()
	epoch, err := s.backend.Compact(ctx)
	if err != nil {
		return err
	}
	return sendJSON(w, api.Compacted{Epoch: epoch})
}

func (s *Server) members(w http.ResponseWriter, r *http.Request, _ string) error {
	members, err := s.backend.Members(r.Context())
	if err != nil {
		return err
	}
	return sendJSON(compressing(w, r), api.Members{Members: orEmpty(members)})
}

// named serves an action on one thing that has a name, such as a member or an index.
func (s *Server) named(act func(ctx context.Context, name string) error) handler {
	return func(w http.ResponseWriter, r *http.Request, name string) error {
		if err := act(r.Context(), name); err != nil {
			return err
		}
		return sendJSON(w, map[string]string{"name": name})
	}
}

func (s *Server) remove(w http.ResponseWriter, r *http.Request, name string) (err error) {
	if query := r.URL.Query(); query.Get("unlisted") == "true" {
		err = s.backend.BarName(r.Context(), name)
	} else {
		err = s.backend.RemoveMember(r.Context(), name, query.Get("force") == "true")
	}
	if err != nil {
		return err
	}
	return s.sendOnceSpread(w, name, name)
}

func (s *Server) revoke(w http.ResponseWriter, r *http.Request, name string) error {
	if err := s.backend.Revoke(r.Context(), name, r.URL.Query().Get("serial")); err != nil {
		return err
	}
	return s.sendOnceSpread(w, name, name)
}

// sendOnceSpread answers a request that has shut something out, with 202 if that may be known at this depot alone.
// The wait is short, and outlasts the request's context, which ends if the request has revoked its own token.
func (s *Server) sendOnceSpread(w http.ResponseWriter, name, depot string) error {
	answer := api.ShutOut{Name: name, OnlyHere: !s.backend.AwaitSpread(s.streams, depot)}
	status := http.StatusOK
	if answer.OnlyHere {
		status = http.StatusAccepted
	}
	body, _ := json.Marshal(answer) // it always encodes
	send(w, status, jsonType, append(body, '\n'))
	return nil
}

func (s *Server) clearLoss(w http.ResponseWriter, r *http.Request, id string) error {
	if err := s.backend.ClearLoss(r.Context(), id); err != nil {
		return err
	}
	return sendJSON(w, map[string]string{"id": id})
}

func (s *Server) backup(w http.ResponseWriter, r *http.Request, _ string) error {
	ctx, done := s.openEnded(w, r)
	defer done()
	w.Header().Set("Content-Type", "application/octet-stream")
	out := &stream{w: w}
	err := s.backend.Backup(ctx, out)
	if err != nil && out.started {
		// Too late for a problem document. Break the connection, so that the
		// client cannot take half a backup for a whole one.
		s.opts.Log.Warn("backup cut short", "error", err)
		panic(http.ErrAbortHandler)
	}
	return err
}

var okBody = []byte(`{"ok":true}` + "\n")

func (s *Server) healthy(w http.ResponseWriter, _ *http.Request, _ string) error {
	if s.opts.Stuck != nil {
		if err := s.opts.Stuck(); err != nil {
			return err
		}
	}
	send(w, http.StatusOK, jsonType, okBody)
	return nil
}

// ready asks the question itself, "would a read be answered?", by reading.
func (s *Server) ready(w http.ResponseWriter, r *http.Request, _ string) error {
	if _, _, err := s.backend.Get(r.Context(), "readyz"); err != nil && api.CodeOf(err) != api.CodeNotFound && api.CodeOf(err) != api.CodeOutsideShare {
		return err
	}
	return s.healthy(w, r, "")
}
