package snapshot

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// Question is for [Shard.Answer], at any disk that folds that shard.
type Question struct {
	Shard int
	Body  []byte
	// Compare says that no hash can check the answer. But sound disks give the same bytes, so ask two.
	Compare bool
}

// Join works out an epoch's manifest from shards that other disks have folded. It fetches only the ranges
// at their seams, and while it is open a [Builder] on its shelf starts with those. It is for one goroutine at a time.
type Join struct {
	parent  *Snapshot
	plan    epoch.Plan
	guesses []*carry // by shard
	answers map[asked]string
	wanted  []Question
	// ahead is how many ranges it asks for beyond one that it needs. It doubles with each round, so that rounds are few.
	ahead int
	// draft builds an epoch of all the shards' own ranges, end to end.
	draft *Builder
}

type asked struct {
	shard int
	body  string
}

// NewJoin is for so many shards, which must cover all keys in order. It must be closed.
func (s *Snapshot) NewJoin(plan epoch.Plan, shards int) *Join {
	return &Join{parent: s.Retain(), plan: plan, guesses: make([]*carry, shards), answers: map[asked]string{}, ahead: 2}
}

// Close leaves its packs for [Shelf.Keep] to delete, unless a snapshot uses them. It writes nothing.
func (j *Join) Close() {
	if j.draft != nil {
		j.draft.recorder.batch = nil
		j.draft.Close()
	}
	j.parent.Close()
}

// Take notes an answer, for the next step. It does no I/O. If the answer fails its hash, that step asks again.
func (j *Join) Take(q Question, answer []byte) {
	j.answers[asked{q.Shard, string(q.Body)}] = string(answer)
}

// ask returns the answer to a question, if there is one that passes a check. Otherwise the question is wanted.
func (j *Join) ask(shard int, q question, passes func(answer string) bool) bool {
	q.carry = j.guesses[shard]
	key := asked{shard, string(q.encode())}
	if answer, found := j.answers[key]; found && passes(answer) {
		return true
	}
	if !slices.ContainsFunc(j.wanted, func(w Question) bool { return asked{w.Shard, string(w.Body)} == key }) {
		j.wanted = append(j.wanted, Question{shard, q.encode(), q.kind == askReport})
	}
	return false
}

// Step goes as far as the answers allow. It returns either questions or the manifest.
func (j *Join) Step(ctx context.Context) ([]Question, *Manifest, error) {
	j.wanted = nil
	m, err := j.step(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("join the successor of epoch %s: %w", j.parent.id, err)
	}
	return j.wanted, m, nil
}

var errMisfit = errors.New("the shards do not fit together")

func (j *Join) step(ctx context.Context) (*Manifest, error) {
	reports, list := j.settleCarries()
	if reports == nil {
		return nil, nil
	}
	m := successor(j.parent, j.plan)
	sum, ranges, err := addUp(reports, len(m.sampled()))
	if err != nil {
		return nil, err
	}
	samples := j.takeSamples(reports, m, sum.createdBytes)
	outlined := j.ask(len(reports)-1, question{kind: askOutline}, func(answer string) bool {
		m, err = DecodeManifest([]byte(answer), epoch.ID{Number: j.parent.id.Number + 1, Hash: reports[0].outline})
		return err == nil
	})
	if outlined {
		if !m.Descends(j.parent.id) || !m.Cut.Includes(j.plan.Cut) || !j.plan.Cut.Includes(m.Cut) {
			return nil, errMisfit
		}
		m.Phrases = j.parent.manifest.Phrases
		m.Cuts, _ = m.cutsOf(j.parent.manifest.Cuts.Then(m.Cut, m.Eras))
		sum.describe(m, j.parent.manifest, list)
		for _, r := range ranges {
			m.Docs, m.Ranges = m.Docs+uint64(r.Docs), append(m.Ranges, r.Range)
		}
		if draft := *m; j.draft == nil {
			if j.draft, err = j.parent.shelf.Build(ctx, &draft, j.parent); err != nil {
				return nil, err
			}
		}
	}
	final, mended, err := j.mend(ctx, ranges)
	if err != nil || len(j.wanted) > 0 {
		j.ahead = min(2*j.ahead, len(ranges))
		return nil, err
	}
	m.Ranges = final
	if err := j.draft.job.sync(); err != nil {
		return nil, err
	}
	j.draft.job.offer(j.draft.manifest, j.draft.dictionaries, mended)
	return m, renewPhrases(j.draft.newReader(ctx), m, sum.createdBytes, func(number uint64) (string, error) { return samples[number], nil })
}

// settleCarries returns the reports and the list of paths, once no shard has relied on a wrong guess. Until then it asks
// for those shards again. The first of them is sure to be right this time, and so are the others unless their carry changes once more.
func (j *Join) settleCarries() ([]*report, *pathList) {
	for len(j.wanted) == 0 {
		reports := make([]*report, len(j.guesses))
		for i := range reports {
			j.ask(i, question{}, func(answer string) bool {
				var err error
				reports[i], err = readReport(answer)
				if err == nil && j.guesses[i] == nil { // from now on, the shard's own is spelt out
					j.guesses[i] = &reports[i].given
					j.answers[asked{i, string(question{carry: j.guesses[i]}.encode())}] = answer
				}
				return err == nil && reports[i].given.equal(*j.guesses[i])
			})
		}
		if len(j.wanted) > 0 {
			break
		}
		list, settled := newPathList(j.parent.manifest, j.parent.id.Number+1, NewestFormat), true
		var c carry
		for i, s := range reports {
			if !s.holdsFor(c) {
				j.guesses[i], settled = new(c), false
			}
			list.addAll(s.passedOn.paths[len(s.given.paths):])
			c = carry{slices.Clip(list.added), s.passedOn.gap || c.gap && len(s.ranges) == 0, c.epitaphs.Advance(s.given.epitaphs, s.passedOn.epitaphs)}
		}
		if settled {
			return reports, list
		}
	}
	return nil, nil
}

// draftRange is one of a shard's own ranges.
type draftRange struct {
	Range
	shard, which int
	cutShort     bool // by the end of its shard
}

func addUp(reports []*report, samples int) (sum tally, ranges []draftRange, err error) {
	sum.counts = new(pathCounts)
	for shard, s := range reports {
		overlaps := len(ranges) > 0 && len(s.ranges) > 0 && s.ranges[0].Last <= ranges[len(ranges)-1].Last
		if s.outline != reports[0].outline || len(s.samples) != samples || overlaps {
			return sum, nil, errMisfit
		}
		sum.add(&s.tally)
		for i, r := range s.ranges {
			ranges = append(ranges, draftRange{r, shard, i, i == len(s.ranges)-1 && !s.endsRange})
		}
	}
	if len(ranges) > 0 {
		ranges[len(ranges)-1].cutShort = false
	}
	return sum, ranges, nil
}

// takeSamples puts together those that [renewPhrases] will need, each from the first shards that have any of it.
func (j *Join) takeSamples(reports []*report, m *Manifest, createdBytes int) map[uint64]string {
	samples, enough := map[uint64]string{}, m.Layout.SampleBytes
	for which, number := range m.sampled() {
		if number == m.Number && createdBytes < enough {
			break
		}
		var sample []byte
		for shard, bytes := 0, 0; shard < len(reports) && bytes < enough; shard++ {
			want := reports[shard].samples[which]
			if bytes += want.bytes; want.bytes == 0 {
				continue
			}
			j.ask(shard, question{kind: askSample, which: which}, func(answer string) bool {
				var in column.Readers
				in.Read(wire.NewReader(answer), want.bytes, j.parent.primer.phrases)
				text := in.Cols[0].Rest()
				for values := wire.NewReader(text); values.Len() > 0 && len(sample) < enough; {
					sample = wire.AppendString(sample, values.Text())
				}
				return sha256.Sum256(column.BytesOf(text)) == want.hash
			})
		}
		samples[number] = string(sample)
	}
	return samples
}

// mend cuts blocks and ranges again, from each seam until they fall in with a shard's own.
// It returns the epoch's ranges, and the blocks of those that it has made. They are of no use if it has had to ask for any.
func (j *Join) mend(ctx context.Context, ranges []draftRange) (final []Range, mended [][]block, err error) {
	var w rewriter
	if b := j.draft; b != nil {
		w = rewriter{layout: b.manifest.Layout, list: b.scratch.list, job: b.job, coldMethod: column.Fast, blanking: true}
		w.reader = b.newReader(ctx)
	}
	for i, r := range ranges {
		if len(w.out) == 0 && w.next.docs == 0 && !r.cutShort {
			final = append(final, r.Range)
			continue
		}
		blocks, err := j.fetch(ctx, ranges, i)
		for next := i + 1; blocks == nil && err == nil && next <= i+j.ahead && next < len(ranges); next++ {
			_, err = j.fetch(ctx, ranges, next)
		}
		if err != nil {
			return nil, nil, err
		}
		if blocks == nil {
			w.restart(scanner{reader: w.reader})
			continue
		}
		w.scanner = scanner{reader: w.reader, manifest: j.draft.manifest, blocks: blocks, sharing: true}
		w.copyUntil(maxSize)
		whole, rest := w.layout.group(w.out)
		if i == len(ranges)-1 {
			w.finish()
			whole, rest = w.layout.groupAll(w.out), nil
		}
		for _, blocks := range whole {
			final, mended = append(final, summarise(blocks)), append(mended, gather(blocks))
		}
		if w.out, err = rest, w.errOr(w.job.flush()); err != nil {
			return nil, nil, err
		}
	}
	return final, mended, nil
}

// fetch returns the blocks of one of the draft's ranges, or else asks for it.
func (j *Join) fetch(ctx context.Context, ranges []draftRange, i int) (blocks []block, err error) {
	q := question{kind: askRange, which: ranges[i].which, since: j.parent.id.Number}
	if i > 0 {
		q.after = ranges[i-1].Last
	}
	if j.draft == nil {
		j.ask(ranges[i].shard, q, func(string) bool { return true })
		return nil, nil
	}
	if q.since = j.draft.Since(i); !j.draft.Has(i) {
		j.ask(ranges[i].shard, q, func(answer string) bool {
			err = j.draft.Apply(ctx, i, q.since, column.BytesOf(answer))
			return err == nil
		})
	}
	if errors.Is(err, ErrMismatch) || errors.Is(err, vfs.ErrDamaged) {
		err = nil // the next step asks for all of it
	}
	return j.draft.verified(i), err
}
