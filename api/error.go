package api

import (
	"errors"
	"fmt"
	"net/http"
)

// Code says what went wrong. Codes are stable; a problem's other text is not.
type Code string

// The client's mistakes. Nothing was changed.
const (
	CodeBadRequest          Code = "bad_request"
	CodeBadKey              Code = "bad_key"
	CodeBadDocument         Code = "bad_document"
	CodeUnauthorized        Code = "unauthorized"
	CodeForbidden           Code = "forbidden"
	CodeOutsideShare        Code = "outside_share" // a partial leaf does not hold the key, or may not write it
	CodeNotFound            Code = "not_found"
	CodeUnknownRoute        Code = "unknown_route"
	CodeMethodNotAllowed    Code = "method_not_allowed"
	CodeNotACounter         Code = "not_a_counter"
	CodeOverflow            Code = "overflow"
	CodeConflict            Code = "conflict" // the request makes no sense in the swarm's present state
	CodePreconditionFailed  Code = "precondition_failed"
	CodeTooLarge            Code = "too_large"
	CodeIdempotencyMismatch Code = "idempotency_mismatch"
	CodeRuleBroken          Code = "rule_broken"
	CodeTwoHomes            Code = "two_homes"   // a batch names two zones, or a zone and other keys
	CodeCursorGone          Code = "cursor_gone" // start the change feed again, with no cursor
)

// The node's troubles.
const (
	CodeInternal    Code = "internal"
	CodeJoining     Code = "joining"
	CodeRepairing   Code = "repairing"
	CodeKeysLost    Code = "keys_lost"
	CodeRemoved     Code = "removed" // from the swarm: the depot will never take another write
	CodeNoQuorum    Code = "no_quorum"
	CodeUnavailable Code = "unavailable" // stopping, or too busy
	CodeDiskFailed  Code = "disk_failed"
	CodeDiskFull    Code = "disk_full"
)

// Why a zone's home gave no answer.
const (
	CodeHomeUnreachable Code = "home_unreachable" // nothing happened
	CodeHomeClosed      Code = "home_closed"      // likewise
	CodeOutcomeUnknown  Code = "outcome_unknown"  // send the write again, with the same idempotency key
)

// Status is the HTTP status that goes with the code.
func (c Code) Status() int {
	switch c {
	case CodeBadRequest, CodeBadKey, CodeBadDocument, CodeTwoHomes:
		return http.StatusBadRequest
	case CodeUnauthorized:
		return http.StatusUnauthorized
	case CodeForbidden, CodeOutsideShare:
		return http.StatusForbidden
	case CodeNotFound, CodeUnknownRoute:
		return http.StatusNotFound
	case CodeMethodNotAllowed:
		return http.StatusMethodNotAllowed
	case CodeNotACounter, CodeOverflow, CodeConflict:
		return http.StatusConflict
	case CodeCursorGone:
		return http.StatusGone
	case CodePreconditionFailed:
		return http.StatusPreconditionFailed
	case CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case CodeIdempotencyMismatch, CodeRuleBroken:
		return http.StatusUnprocessableEntity
	case CodeJoining, CodeRepairing, CodeKeysLost, CodeRemoved, CodeNoQuorum, CodeUnavailable, CodeDiskFailed, CodeHomeUnreachable, CodeHomeClosed:
		return http.StatusServiceUnavailable
	case CodeOutcomeUnknown:
		return http.StatusGatewayTimeout
	case CodeDiskFull:
		return http.StatusInsufficientStorage
	}
	return http.StatusInternalServerError
}

// Error is an RFC 9457 problem document.
type Error struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
	// Epoch and Stale describe the view that gave the answer, if one did.
	Epoch *Epoch `json:"epoch,omitempty"`
	Stale *bool  `json:"stale,omitempty"`
	// Quarantined lists the quarantine entries of a key that has no document.
	Quarantined     []string `json:"quarantined,omitzero"`
	MoreQuarantined int      `json:"more_quarantined,omitempty"` // as in [Doc]
	// Rule is the one that a write would have broken. Key and Field say where, or where it would have gone below its floor.
	// The field is named as in a selector.
	Rule  string `json:"rule,omitempty"`
	Key   string `json:"key,omitempty"`
	Field string `json:"field,omitempty"`
	// NothingWritten says so of an upload, even if the status is 500 or more.
	NothingWritten bool `json:"nothing_written,omitempty"`
}

// Errorf returns a problem with the given code and detail.
func Errorf(code Code, format string, args ...any) *Error {
	status := code.Status()
	return &Error{Title: http.StatusText(status), Status: status, Code: code, Detail: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return fmt.Sprintf("%s (%s)", e.Detail, e.Code) }

// CodeOf returns the code of the problem that err is or wraps, or "" if none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}
