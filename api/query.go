package api

import (
	"encoding/json"
	"time"
)

// Limits on queries, indexes and change feeds.
const (
	MaxSearchBytes = 64 << 10 // of a query's body
	MaxIndexes     = 32
	MaxIndexFields = 8
	// MaxFeeds is how many different prefixes one node keeps a change feed for. An admin may start 64 more.
	MaxFeeds = 256
)

// Search asks for one page of the documents that a selector matches.
type Search struct {
	Prefix string `json:"prefix,omitempty"`
	// Where is a CouchDB Mango selector, such as {"ship": "Ada", "tons": {"$gt": 5}}.
	Where json.RawMessage `json:"where,omitempty"`
	// Fields, if any, are all that is returned of each document, such as "berth.quay".
	Fields []string `json:"fields,omitempty"`
	// Sort orders the documents by these fields, and then by key. It needs an index that has them.
	Sort []string `json:"sort,omitempty"`
	// Descending reverses all of that order.
	Descending bool   `json:"descending,omitempty"`
	After      string `json:"after,omitempty"` // the Next of the page before
	Limit      int    `json:"limit,omitempty"`
}

// IndexSpec says what an index covers. It serves queries under Prefix that put a
// condition on the first of Fields, or sort by them.
type IndexSpec struct {
	Prefix string   `json:"prefix"`
	Fields []string `json:"fields"`
}

// The states of an index on one node. Queries are answered rightly in both.
const (
	IndexBuilding = "building" // or catching up after a restart or a rejoin; queries scan meanwhile
	IndexReady    = "ready"
)

// Index is an index, and how far one node has built it.
type Index struct {
	Name string `json:"name"`
	IndexSpec
	State    string  `json:"state"`
	Progress float64 `json:"progress"` // an estimate, from 0 to 1
}

// Indexes answers GET /v1/indexes.
type Indexes struct {
	Indexes []Index `json:"indexes"`
}

// Changes is one page of a change feed.
type Changes struct {
	Changes []Change `json:"changes"`
	// Next is the cursor to ask with next time, at the same node and with the same prefix.
	Next string `json:"next"`
	// More says to ask again at once. When it is false, a copy that has taken
	// every page equals the node's documents at one moment.
	More bool `json:"more"`
	// Time is the node's, if [Query.Dated] asked for it.
	Time time.Time `json:"time,omitzero"`
	View
}

// DroppedFeeds names the change feeds that a node has ended.
type DroppedFeeds struct {
	Prefixes []string `json:"prefixes"`
}

// Change is what a key holds now: a document, or nothing.
type Change struct {
	Key     string          `json:"key"`
	Doc     json.RawMessage `json:"doc,omitempty"`
	Deleted bool            `json:"deleted,omitempty"`
	// ForGood says that no news from other depots can undo a delete. It is false if a deadline or a claim that may yet
	// fall took the document, and at a node of an older release.
	ForGood bool `json:"for_good,omitempty"`
	// Created is when the document was made, by its depot's clock, if [Query.Dated] asked. Of creations that have merged it is the latest.
	Created time.Time `json:"created,omitzero"`
}
