package check

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/check/history"
)

const (
	indexName = "check"
	// followEvery is how often a mirror asks for changes.
	followEvery = 50 * time.Millisecond
)

// A mirror is a client that keeps a copy of the round's documents from one node's change feed, through every fault.
type mirror struct {
	*round
	node   int
	client *client.Client

	mu     sync.Mutex
	copy   map[string]string // from each key to the fingerprint of its document
	cursor string
	gone   int // how often the node has refused the cursor
}

func (r *round) newMirror(node int) *mirror {
	c := client.New(r.run.Nodes[node], client.WithToken(r.opts.Token), client.WithRetryFor(0))
	return &mirror{round: r, node: node, client: c, copy: map[string]string{}}
}

func fingerprint(doc []byte) string { return fmt.Sprintf("%.8x", sha256.Sum256(doc)) }

func (m *mirror) follow(ctx context.Context) {
	for ctx.Err() == nil {
		_, _ = m.pull(ctx) // the node may be down
		select {
		case <-ctx.Done():
		case <-time.After(followEvery):
		}
	}
}

// pull reads the feed to its end, and returns the copy as it then is.
func (m *mirror) pull(ctx context.Context) (history.Mirror, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for {
		page, err := m.client.Changes(ctx, m.run.Prefix, m.cursor, 97)
		if api.CodeOf(err) == api.CodeCursorGone {
			clear(m.copy)
			m.cursor = ""
			m.gone++
			continue
		}
		if err != nil {
			return history.Mirror{}, err
		}
		for _, change := range page.Changes {
			m.copy[change.Key] = fingerprint(change.Doc)
			if change.Deleted {
				delete(m.copy, change.Key)
			}
		}
		m.cursor = page.Next
		if !page.More {
			return history.Mirror{Copy: maps.Clone(m.copy), CursorsRefused: m.gone}, nil
		}
	}
}

// survey reads the node's documents in three ways, which must agree if nothing is being written.
func (m *mirror) survey(ctx context.Context) *history.Mirror {
	var seen history.Mirror
	err := until(ctx, history.ConvergeWithin, func() (err error) {
		seen, err = m.pull(ctx)
		if err != nil {
			return err
		}
		if index, err := m.client.Index(ctx, indexName); err != nil || index.State != api.IndexReady {
			return fmt.Errorf("the index is not ready: %+v, %v", index, err)
		}
		seen.Scan = map[string]string{}
		for doc, err := range m.client.Scan(ctx, m.run.Prefix) {
			if err != nil {
				return err
			}
			seen.Scan[doc.Key] = fingerprint(doc.Doc)
			if history.IsSelected(doc.Doc) {
				seen.Wanted = append(seen.Wanted, doc.Key)
			}
		}
		for doc, err := range m.client.Query(ctx, api.Search{Prefix: m.run.Prefix, Where: []byte(history.Selector)}) {
			if err != nil {
				return err
			}
			seen.Selected = append(seen.Selected, doc.Key)
		}
		return nil
	})
	seen.Node = m.node
	if err != nil {
		seen.Error = err.Error()
	}
	return &seen
}
