// Package history keeps the records of documents' changes, once the store has logged them with their writes.
//
// A site seals its records into segments. Those are blobs, which are described as uploads are, so package keep brings them to two
// keepers. The keepers merge them, and leave out what has been erased or has expired. A site also reports since and until when all its
// records are in segments. A search reads segments wherever they are, and claims no more than the reports and the segments that it has read bear out.
//
//	book.go     declaring a history, and erasing a key's
//	segment.go  a segment's description, and making one
//	seal.go     when a site does so
//	report.go   what it then says
//	prompt.go   having it say so sooner
//	copies.go   whether other disks have a record
//	tidy.go     a keeper's merges
//	lost.go     segments that no site has
//	find.go     searching one disk
//	search.go   and those of the keepers, with message.go
//
// A [Service] is a state machine on the loop of package host. docs/formats/history.md has its documents and messages, and journal 1050 the reasons.
package history

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/protocol/keep"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Config is the rest of the node. Its functions are called on the loop.
type Config struct {
	Book
	Host host.Host
	Keep *keep.Keep
	// Writable is empty, but at a partial leaf.
	Writable share.Prefixes
	// Pace is that of a leaf's updates, and HasBudget says that it has one.
	Pace             time.Duration
	HasBudget        bool
	Sealing, Tidying host.Chore
	// Lane returns the store of a leaf's urgent prefixes, or nil. It reports false while that is being set up or taken down.
	Lane      func() (_ *store.Store, settled bool)
	IsCurrent func() bool
	InTouch   func(site string) bool
	// Upstream is nil at a depot. At a leaf it names that, if there is one.
	Upstream func() string
	// Ask sends a request to a site's [Service.AnswerAtOnce].
	Ask func(site string, request []byte, wait time.Duration, done func([]byte, error))
}

// Service is one node's part. Its methods belong to the loop, unless they say otherwise.
type Service struct {
	Config
	sealing
	telling
	prompting
	securing
	tidying
	searches []*search
}

// Tick starts whatever is due. Until the swarm has had a history, that is nothing.
func (s *Service) Tick() {
	s.tendSearches()
	if !s.IsUsed() {
		return
	}
	s.tendSealing()
	s.tendTelling()
	s.tendPrompting()
	s.tendFresh()
	s.tendTidying()
}

// IsUsed reports that the swarm is known to have had a history. Any goroutine may call it, and so may it Lane.
func (s *Service) IsUsed() bool {
	return slices.ContainsFunc(s.stores(), func(st *store.Store) bool {
		count, _ := st.Records().Size()
		return count > 0 || st.KnownRules().HasHadHistories
	})
}

// stores has the lane's first.
func (s *Service) stores() []*store.Store {
	if lane, _ := s.Lane(); lane != nil {
		return []*store.Store{lane, s.Store}
	}
	return s.own[:]
}

// New returns one that has yet to do anything.
func New(cfg Config) *Service {
	s := &Service{Config: cfg}
	s.own[0], s.examined, s.erasedAt = cfg.Store, map[string]*examination{}, map[string]int{}
	s.restsUntil, s.holds = map[string]time.Time{}, map[string]time.Time{}
	return s
}

// OtherKeepers lists those that are in touch, but for this node.
func (s *Service) OtherKeepers() []string {
	return slices.DeleteFunc(s.Keep.Keepers(), func(name string) bool { return name == s.Files.Node || !s.InTouch(name) })
}

// isOnlyKeeper is true in a swarm of one depot.
func (s *Service) isOnlyKeeper() bool { return slices.Equal(s.Keep.Keepers(), []string{s.Files.Node}) }
