package api

import (
	"encoding/json"
	"maps"
	"slices"
	"time"
)

// HeaderActor names the person or program for whom a write is made. The node records it, and cannot check it.
const HeaderActor = "Tideline-Actor"

// Limits on histories.
const (
	MaxHistories  = 64
	MaxActorBytes = 256
)

// A [Record] has one of these ops if it is not that of an edit.
const (
	// Retried wrote a quarantine entry afresh.
	Retried Op = "retry"
	// Restored did so with a value that had been kept aside.
	Restored Op = "restore"
)

// HistorySpec has every write under Prefix recorded.
type HistorySpec struct {
	Prefix string `json:"prefix"`
	// Keep is how long each record lasts, such as "43800h". Empty means for ever.
	Keep string `json:"keep,omitempty"`
}

// DeclaredHistory answers GET /v1/histories/{name}.
type DeclaredHistory struct {
	Name string `json:"name"`
	HistorySpec
	// WaitingFor names the sites that are not known to record it. It is nil at a partial leaf, which cannot tell.
	WaitingFor []string `json:"waiting_for,omitzero"`
	View
}

// Histories answers GET /v1/histories.
type Histories struct {
	Histories []DeclaredHistory `json:"histories"`
	View
}

// Record is one edit of a document, as the node that made it saw it.
type Record struct {
	// Change is the one that the write was answered with, so the edits of a batch share it.
	Change string `json:"change"`
	// Node took the write from its client, whose token has the name Token. Via is the node that made it, if that was another.
	Node  string    `json:"node"`
	Via   string    `json:"via,omitempty"`
	Token string    `json:"token"`
	Actor string    `json:"actor"`
	Time  time.Time `json:"time"`
	Op    Op        `json:"op"`
	// Before and After are null for no document.
	Before json.RawMessage `json:"before"`
	After  json.RawMessage `json:"after"`
	// Lost has the quarantine entries that now hold any of its values.
	Lost []LostTo `json:"lost,omitempty"`
}

// LostTo leads from a record to a [QuarantineEntry].
type LostTo struct {
	ID     string `json:"id"`
	Reason string `json:"reason"`
}

// Erasure says who erased a key's records up to a time.
type Erasure struct {
	Time  time.Time `json:"time"`
	Node  string    `json:"node"`
	Token string    `json:"token"`
	Actor string    `json:"actor"`
}

// RecordPage answers GET /v1/history/{key}, oldest first. It may be shorter than was asked for; only a nil Next marks the end.
type RecordPage struct {
	Records []Record `json:"records"`
	Next    *string  `json:"next"`
	// No record is missing that a site made from the first of these times until the second, by its own clock.
	CompleteFrom  map[string]time.Time `json:"complete_from"`
	CompleteUntil map[string]time.Time `json:"complete_until"`
	// Silent names the sites of which that cannot be said for any time.
	Silent []string `json:"silent"`
	// Erased is the latest erasure, if there has been one.
	Erased *Erasure `json:"erased,omitempty"`
	// LostUnknown names the nodes whose lists of values set aside could not be read, so that [Record.Lost] may lack some.
	LostUnknown []string `json:"lost_unknown,omitempty"`
	View
}

// Extend adds the next page, and narrows what is complete to what both say.
func (p *RecordPage) Extend(next RecordPage) {
	p.Records, p.Next, p.Stale = append(p.Records, next.Records...), next.Next, p.Stale || next.Stale
	for site, from := range p.CompleteFrom {
		if _, ok := next.CompleteFrom[site]; !ok {
			delete(p.CompleteFrom, site)
			delete(p.CompleteUntil, site)
			p.Silent = append(p.Silent, site)
			continue
		}
		p.CompleteFrom[site] = slices.MaxFunc([]time.Time{from, next.CompleteFrom[site]}, time.Time.Compare)
		p.CompleteUntil[site] = slices.MinFunc([]time.Time{p.CompleteUntil[site], next.CompleteUntil[site]}, time.Time.Compare)
	}
	slices.Sort(p.Silent)
	p.LostUnknown = slices.Compact(slices.Sorted(slices.Values(append(p.LostUnknown, next.LostUnknown...))))
}

// Complete returns the times from and until which every site's records are. It reports false if there are none.
func (p *RecordPage) Complete() (from, until time.Time, ok bool) {
	if len(p.Silent) > 0 || len(p.CompleteFrom) == 0 {
		return from, until, false
	}
	from = slices.MaxFunc(slices.Collect(maps.Values(p.CompleteFrom)), time.Time.Compare)
	until = slices.MinFunc(slices.Collect(maps.Values(p.CompleteUntil)), time.Time.Compare)
	return from, until, !until.Before(from)
}
