package extract

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/rule"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/codec/stream"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Why a source sends nothing. Both usually pass.
var (
	ErrOlderEpoch = errors.New("the leaf has a newer epoch than this node")
	ErrLacking    = errors.New("the leaf has been sent changes that this node lacks")
)

// Sizes bound the memory of both ends. Zero means the default; tests set them lower.
type Sizes struct {
	// NewsBytes is about the most rows in one part (8 MiB). More than that go as a refill, which may have many.
	NewsBytes int
	// PieceBytes is about the size of a piece before compression (1 MiB).
	PieceBytes int
	// MemtableBytes is what a told layer keeps in memory (8 MiB).
	MemtableBytes int
}

func (s Sizes) withDefaults() Sizes {
	return Sizes{cmp.Or(s.NewsBytes, 8<<20), cmp.Or(s.PieceBytes, 1<<20), cmp.Or(s.MemtableBytes, 8<<20)}
}

// Source makes the updates for one leaf, on one link. It takes every part that it has made to have been
// applied, until it is given another position. It is for one goroutine at a time, and must be closed.
type Source struct {
	// TellsRules may be set before the first update, for a leaf whose release knows of rules, and so of files.
	TellsRules bool

	store *store.Store
	keys  keys
	sizes Sizes

	leaf position
	told *view.Told
	// seen is the view that the leaf was last brought up to. It is nil after a seek.
	seen *overlay.Moment
	live stream.Encoder

	// A refill under way holds its view until all of the told layer has been made, and then only its snapshot.
	refill     *view.View
	difference *difference
	commitDue  bool
}

// NewSource returns one that must first be given a position.
func NewSource(s *store.Store, of share.Share, sizes Sizes) *Source {
	return &Source{store: s, keys: keysOf(of), sizes: sizes.withDefaults()}
}

// Seek takes what [Holder.Position] gave, and abandons any update that is under way.
func (s *Source) Seek(encoded string) (err error) {
	s.Close()
	s.told, s.seen, s.live = new(view.Told), nil, stream.Encoder{}
	s.leaf, err = decodePosition(encoded)
	return err
}

// Close lets go of the files that an update under way holds.
func (s *Source) Close() {
	if s.refill != nil {
		s.refill.Close()
	}
	if s.difference != nil {
		s.difference.to.Close()
	}
	s.refill, s.difference, s.commitDue = nil, nil, false
}

// Overrule has the next update take from the leaf whatever this node lacks, but for the leaf's own changes.
func (s *Source) Overrule() { s.leaf.told, s.leaf.sound = nil, false }

// LeafsOwn covers the changes that the leaf had made, as of its position.
func (s *Source) LeafsOwn() clock.Vector { return s.leaf.own.Clone() }

// IsLevel reports that the store has not changed since the last update. It does no I/O.
func (s *Source) IsLevel() bool { return !s.commitDue && s.seen != nil && s.store.IsAt(*s.seen) }

// Refills reports that the next part is known to be a refill's. It does no I/O.
func (s *Source) Refills() bool {
	on, _ := s.store.Epoch()
	return s.commitDue || !s.leaf.sound || !s.hasExtractOf(on)
}

// Next returns the next part of an update, and begins one from the present view if none is under way. The last
// part is nil if nothing has changed. After any error but this package's two, the source needs a new position.
func (s *Source) Next(ctx context.Context) (part []byte, isLast bool, err error) {
	switch {
	case s.refill != nil:
		return s.refillLayer(ctx)
	case s.difference != nil && !s.difference.isOver():
		part, err = s.difference.next(ctx, s.sizes.PieceBytes)
		s.difference.madeBytes += len(part)
		return part, false, err
	case s.commitDue:
		return s.commit(), true, nil
	}
	v, err := s.store.View()
	if err != nil {
		return nil, false, err
	}
	defer func() {
		if s.refill != v {
			v.Close()
		}
	}()
	return s.begin(ctx, v)
}

func (s *Source) begin(ctx context.Context, v *view.View) (part []byte, isLast bool, err error) {
	if s.seen != nil && !v.Overlay.Extends(*s.seen) {
		s.seen = nil
	}
	if !s.keys.Files && s.TellsRules && v.Format() >= epoch.Format11 {
		s.keys = s.keys.withFiles(true)
	}
	if err := cmp.Or(s.checkAhead(v), s.keys.checkJudged(v)); err != nil {
		return nil, false, err
	}
	w := s.store.Writer()
	s.store.NoteNamed(clock.Dot{Writer: w, Seq: v.Overlay.Seq(w)}) // the leaf may build on them
	if s.leaf.sound && s.hasExtractOf(v.Epoch()) && (s.seen != nil || !s.isSifted(v)) {
		g := s.gathering(v)
		if err := g.gather(s.keys.changes(ctx, v, s.seen), s.sizes.NewsBytes); err != nil {
			return nil, false, err
		}
		if len(g.putOff) == 0 {
			part, err = s.tell(g)
			return part, true, err
		}
	}
	return s.beginRefill(v), false, nil
}

// checkAhead keeps a leaf's view from going back.
func (s *Source) checkAhead(v *view.View) error {
	if v.Epoch().Number < s.leaf.epoch.Number {
		return ErrOlderEpoch
	}
	if s.seen == nil && slices.ContainsFunc(s.leaf.told.Dots(), func(d clock.Dot) bool { return !v.Covers(d) }) {
		return ErrLacking
	}
	return nil
}

func (s *Source) hasExtractOf(id epoch.ID) bool {
	has := &s.leaf.extracted
	return s.leaf.epoch == id && slices.Equal(has.Read, s.keys.Read) && slices.Equal(has.Write, s.keys.Write) && has.Files == s.keys.Files
}

func (s *Source) gathering(v *view.View) *gathering {
	cut := v.Snapshot.Manifest().Cut
	return &gathering{view: v, held: func(w clock.WriterID) clock.Seq { return max(cut[w], s.leaf.told[w], s.leaf.own[w]) }}
}

// isSifted reports whether a sift that the leaf does not reflect may withdraw something that it holds.
func (s *Source) isSifted(v *view.View) bool {
	held := s.gathering(v).held
	for w, sifts := range v.Overlay.Sifts() {
		if slices.ContainsFunc(sifts, func(sift *crdt.Sift) bool { return sift.From < held(w) && held(w) < sift.Seq }) {
			return true
		}
	}
	return false
}

// tell turns what has been gathered into news, and notes that the leaf has it.
func (s *Source) tell(g *gathering) (part []byte, err error) {
	v, isFirst := g.view, s.seen == nil
	if isFirst {
		g.nameAll()
		if err := s.keys.carried(v, g.noteTxn); err != nil {
			return nil, err
		}
	}
	rules, err := s.changedRules(g)
	if err != nil {
		return nil, err
	}
	n := news{spans: g.spans(), told: view.Told{Rulings: g.rulings(s.told), Takeovers: v.Overturned(), Rules: rules}}
	if n.told.Indexes, err = s.keys.indexes(v); err != nil {
		return nil, err
	}
	n.restates = isFirst || rules != "" || n.told.Indexes != s.told.Indexes || !slices.Equal(n.told.Takeovers, s.told.Takeovers)
	for _, span := range n.spans {
		s.leaf.told[span.Writer] = span.To
	}
	s.told, _ = n.after(s.told)
	if len(g.putOff) == 0 {
		s.seen = new(v.Overlay.Moment())
	}
	if n.isEmpty() {
		return nil, nil
	} else if isFirst {
		return n.encode()
	}
	return n.encodeLive(&s.live)
}

// changedRules is empty if the leaf has been told the present ones. Otherwise the news
// names their writers too, so that no upstream which lacks a rule can take it away again.
func (s *Source) changedRules(g *gathering) (string, error) {
	if !s.TellsRules {
		return "", nil
	}
	group, from, err := g.view.Rules()
	told := rule.Within(group, s.keys.Read)
	if err != nil || told == s.told.Rules {
		return "", err
	}
	for i := range from {
		g.name(from[i].Writer)
	}
	return told, nil
}

// beginRefill takes over the view. The part has the outline of a new extract, if the leaf needs one.
func (s *Source) beginRefill(v *view.View) []byte {
	part := []byte{partBegin}
	if !s.hasExtractOf(v.Epoch()) {
		s.difference = &difference{keys: &s.keys, from: s.leaf, to: v.Snapshot.Retain(), hash: newContentHash()}
		part, s.leaf.cuts = appendOutline(part, v.Snapshot.Outline(s.keys.Encode(), s.keys.has), s.leaf.cuts)
	}
	s.leaf = position{epoch: v.Epoch(), extracted: s.keys, sound: true, cuts: s.leaf.cuts, told: clock.Vector{}, own: s.leaf.own}
	s.refill, s.commitDue, s.told, s.seen = v, true, new(view.Told), nil
	return part
}

func (s *Source) refillLayer(ctx context.Context) (part []byte, isLast bool, err error) {
	g := s.gathering(s.refill)
	if err := g.gather(s.keys.changes(ctx, s.refill, nil), s.sizes.NewsBytes); err != nil {
		return nil, false, err
	}
	if part, err = s.tell(g); len(g.putOff) == 0 {
		s.refill.Close()
		s.refill = nil
	}
	return part, false, err
}

func (s *Source) commit() []byte {
	defer s.Close()
	if s.difference == nil {
		return []byte{partCommit}
	}
	hash := s.difference.hash.finish()
	return append([]byte{partCommit}, hash[:]...)
}
