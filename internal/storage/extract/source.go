package extract

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/rule"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/codec/stream"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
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
	// NewsBytes is about the most rows in one news (2 MiB). More than that go as a refill, which may have many parts.
	NewsBytes int
	// PieceBytes is about the size of a piece before compression (1 MiB).
	PieceBytes int
	// MemtableBytes is what a told layer keeps in memory (8 MiB).
	MemtableBytes int
}

func (s Sizes) withDefaults() Sizes {
	return Sizes{cmp.Or(s.NewsBytes, 2<<20), cmp.Or(s.PieceBytes, 1<<20), cmp.Or(s.MemtableBytes, 8<<20)}
}

// Source makes the updates for one leaf, on one link. It takes every part that it has made to have been
// applied, until it is given another position. It is for one goroutine at a time, and must be closed.
type Source struct {
	// TellsRules may be set before the first update, for a leaf whose release knows of rules, and so of files.
	TellsRules bool
	// Name may be set likewise. The leaf is then told of the writers that have had it.
	Name string

	store *store.Store
	keys  keys
	sizes Sizes

	leaf position
	told *view.Told
	// seen is the view that the leaf was last brought up to. It is nil after a seek.
	seen *overlay.Moment
	live stream.Encoder
	// knows is as of the last part that has been made.
	knows introducer
	// roomBytes is what [Source.Limit] was given.
	roomBytes int

	// A refill under way holds its view until all of the told layer has been made, and then only its snapshot.
	refill *view.View
	// gathered is for the news that ends a refill's rows. Those are nil unless the layer goes so.
	rows       *rowsDue
	gathered   *gathering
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
	s.knows = introducer{placed: map[clock.WriterID]bool{}, named: map[clock.WriterID]bool{}, courses: heldCourses{}, allCourses: s.leaf.allCourses}
	maps.Copy(s.knows.courses, s.leaf.courses)
	for w := range s.leaf.told {
		s.knows.placed[w], s.knows.named[w] = s.leaf.isLean, s.leaf.isLean
	}
	return err
}

// Limit makes the next parts smaller than [Sizes] says, if they might otherwise have more than about so many bytes. Zero means no limit.
func (s *Source) Limit(bytes int) { s.roomBytes = bytes }

func (s *Source) limited(bytes int) int { return min(bytes, cmp.Or(s.roomBytes, bytes)) }

// Close lets go of the files that an update under way holds.
func (s *Source) Close() {
	if s.refill != nil {
		s.refill.Close()
	}
	if s.difference != nil {
		s.difference.to.Close()
	}
	s.refill, s.rows, s.gathered, s.difference, s.commitDue = nil, nil, nil, nil, false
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
		part, err = s.nextPiece(ctx)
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
	if !s.leaf.sound || !s.hasExtractOf(v.Epoch()) || s.seen == nil && s.isSifted(v) {
		return s.beginRefill(v, false), false, nil
	}
	g := s.gathering(v)
	err = g.gather(s.keys.changes(ctx, v, s.seen, ""), s.limited(s.sizes.NewsBytes), s.leaf.isFull)
	switch {
	case errors.Is(err, errTooMuch):
		s.rows = &rowsDue{from: s.resumable(g, true), keeps: true}
	case err != nil:
		return nil, false, err
	case len(g.putOff) == 0:
		part, err = s.tell(g)
		s.leaf.stage = stage{}
		return part, true, err
	}
	met, err := g.intro.finish()
	return met.before(s.beginRefill(v, s.rows != nil)), false, err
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
	return &gathering{
		view: v, held: func(w clock.WriterID) clock.Seq { return max(cut[w], s.leaf.told[w], s.leaf.own[w]) }, intro: s.knows.begin(v, v.Snapshot),
		rows: map[clock.WriterID][]byte{}, putOff: map[clock.WriterID]bool{}, txns: map[clock.Dot]bool{}, named: map[clock.WriterID]bool{},
	}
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
	if s.nameOthers(g, isFirst); isFirst {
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
		g.intro.writer(span.Writer, true, false)
		s.leaf.told[span.Writer] = span.To
	}
	if n.met, err = g.intro.finish(); err != nil {
		return nil, err
	}
	s.told, _ = n.after(s.told)
	if len(g.putOff) == 0 {
		s.seen = new(v.Overlay.Moment())
	}
	if n.isEmpty() {
		return nil, nil
	} else if isFirst {
		part, err = n.encode()
	} else {
		part, err = n.encodeLive(&s.live)
	}
	return n.met.before(part), err
}

// nameOthers brings the leaf's clock up to date for some writers that have no new rows.
func (s *Source) nameOthers(g *gathering, isFirst bool) {
	for _, d := range s.leaf.expected.Dots() {
		g.intro.writer(d.Writer, true, false)
		if g.name(d.Writer); g.view.Covers(d) && len(g.putOff) == 0 {
			delete(s.leaf.expected, d.Writer)
		}
	}
	if !isFirst {
		return
	} else if g.intro == nil {
		g.nameAll()
		return
	}
	for _, w := range g.view.WritersNamed(s.Name) {
		g.named[w] = g.intro.writer(w, true, false)
	}
	for _, d := range s.leaf.own.Dots() {
		g.intro.writer(d.Writer, true, true)
	}
	for w := range g.named {
		g.name(w)
	}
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

// beginRefill takes over the view. The part has the outline of a new extract, if the leaf needs one. Otherwise the leaf may keep its layer.
func (s *Source) beginRefill(v *view.View, keeps bool) []byte {
	part, was := []byte{partBegin}, s.leaf
	if !keeps {
		s.leaf.told = clock.Vector{}
	}
	if !s.hasExtractOf(v.Epoch()) {
		s.difference = &difference{keys: s.keys.in(v.Snapshot.Manifest()), from: was, to: v.Snapshot.Retain(), hash: newContentHash()}
		part, s.leaf.cuts = appendOutline(part, s.outline(v), s.leaf.cuts)
		s.knows.placed = map[clock.WriterID]bool{}
	}
	s.leaf.epoch, s.leaf.extracted, s.leaf.sound, s.leaf.drafts, s.leaf.drafted = v.Epoch(), s.keys, true, nil, nil
	s.refill, s.commitDue, s.told, s.seen = v, true, new(view.Told), nil
	s.gathered = s.gathering(v)
	// The leaf's own writes may name any change that it was told of, and its clock must not fall.
	for _, d := range was.told.Dots() {
		s.gathered.intro.writer(d.Writer, !was.isLean, max(s.knows.courses[d.Writer], s.knows.allCourses) > 0)
		if !v.Committed(d) {
			s.gathered.named[d.Writer] = true
		}
	}
	return part
}

// outline also works out which courses the leaf will start the refill with.
func (s *Source) outline(v *view.View) *snapshot.Manifest {
	m, from := v.Snapshot.Manifest(), s.leaf.epoch
	outline := v.Snapshot.Outline(s.keys.Encode(), s.keys.has)
	if !isLean(m) {
		return outline
	}
	for w, cuts := range s.leaf.drafted {
		s.knows.courses[w] = max(s.knows.courses[w], cuts)
	}
	isRemembered := from.Number > 0 && from.Number+uint64(len(m.Ancestors)) >= m.Number
	if isRemembered && from != v.Epoch() && !m.Descends(from) { // the leaf is on a fork, and must see whether this one has all of that
		s.knows.courses, s.knows.allCourses = heldCourses{}, 0
	} else {
		outline.Cut = nil
	}
	outline.Cuts = crdt.OfCourses(m.Cuts.Len(), nil)
	return outline
}

func (s *Source) refillLayer(ctx context.Context) (part []byte, isLast bool, err error) {
	g := s.gathered
	if s.rows == nil {
		err := g.gather(s.keys.changes(ctx, s.refill, nil, ""), s.limited(s.sizes.NewsBytes), s.leaf.isFull)
		if errors.Is(err, errTooMuch) {
			clear(g.rows)
			s.rows = &rowsDue{from: s.resumable(g, false)}
		} else if err != nil {
			return nil, false, err
		}
	}
	if r := s.rows; r != nil && r.last != pastAllKeys {
		if part, err = r.next(g, s.keys.changes(ctx, s.refill, nil, r.last), s.limited(s.sizes.PieceBytes)); err != nil {
			return nil, false, err
		}
		met, err := g.intro.finish()
		g.intro = s.knows.begin(s.refill, s.refill.Snapshot)
		return met.before(part), false, err
	}
	if part, err = s.tell(g); len(g.putOff) > 0 {
		s.gathered = s.gathering(s.refill)
	} else {
		s.refill.Close()
		s.refill, s.rows, s.gathered, s.leaf.stage = nil, nil, nil, stage{}
	}
	return part, false, err
}

func (s *Source) nextPiece(ctx context.Context) ([]byte, error) {
	v, err := s.store.RawView()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	intro := s.knows.begin(v, s.difference.to)
	part, err := s.difference.next(ctx, v, intro, s.limited(s.sizes.PieceBytes))
	met, failure := intro.finish()
	s.difference.madeBytes += len(part)
	return met.before(part), cmp.Or(err, failure)
}

func (s *Source) commit() []byte {
	defer s.Close()
	if s.difference == nil {
		return []byte{partCommit}
	}
	s.leaf.isLean, s.leaf.spellsOut = isLean(s.difference.to.Manifest()), false
	if s.knows.allCourses = 0; !s.leaf.isLean {
		s.knows.allCourses = s.difference.to.Cuts().Len()
	}
	hash := s.difference.hash.finish()
	return append([]byte{partCommit}, hash[:]...)
}
