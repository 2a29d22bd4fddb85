package replica

import (
	"context"
	"fmt"
	"iter"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Found starts a swarm on an empty disk, with the documents, which must come in
// rising order of key. Genesis must be random: it tells this swarm from any other.
func Found(ctx context.Context, cfg store.Config, genesis epoch.Hash, docs iter.Seq2[importer.Document, error]) (epoch.ID, error) {
	founder := clock.Dot{Writer: cfg.Writer, Seq: 1}
	now := cfg.Wall()
	return store.Init(ctx, cfg, genesis, func(yield func(crdt.Doc, error) bool) {
		createFor := func(ttl int64, d importer.Document) bool {
			entriesOf := crdt.ImportExpiring
			if d.Oversized {
				entriesOf = crdt.ImportOversized
			}
			entries, err := entriesOf(d.Doc, ttl, founder, now.UnixMilli())
			if err != nil {
				err = importer.BadLine(d.Line, fmt.Errorf("%q: %w", d.Key, err))
			}
			return yield(crdt.Doc{Key: d.Key, Entries: entries}, err) && err == nil
		}
		create := func(key string, doc []byte) bool { return createFor(0, importer.Document{Key: key, Doc: doc}) }
		for d, err := range docs {
			if err == nil {
				err = store.CheckKey(d.Key)
			}
			if err != nil {
				yield(crdt.Doc{}, err)
				return
			}
			if ttl, live := d.TimeLeft(now); live && !createFor(ttl, d) {
				return
			}
		}
		_ = create(roster.Member{Name: cfg.Name, Writer: roster.Writer(cfg.Writer), Votes: true, Format: cfg.NewestFormat()}.Introduction()) &&
			create(view.Introduction(cfg.Writer, cfg.Name))
	}, founder)
}
