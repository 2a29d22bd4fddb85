package store

import (
	"context"
	"errors"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A shard whose slices are divided answers the empty question with a survey, in place of its report: see [bundle.Census].
// Each later question then has what the shard must import, so that any folder can answer it.

// The first byte of that answer.
const reported, surveyed = 0, 1

// withImports is the first byte of such a question. None of package snapshot's has it.
const withImports = 0xff

func wrapQuestion(imports string, question []byte) []byte {
	return append(wire.AppendString([]byte{withImports}, imports), question...)
}

// unwrapQuestion is the inverse, and leaves any other question as it is.
func unwrapQuestion(body []byte) (imports *string, question []byte, err error) {
	if len(body) == 0 || body[0] != withImports {
		return nil, body, nil
	}
	r := wire.NewReader(string(body[1:]))
	imports = new(r.Text())
	return imports, body[len(body)-r.Len():], r.Err()
}

// FirstOf returns the question that has a shard folded as another supposes, but with the first guess at its carry.
func FirstOf(body []byte) []byte {
	_, question, _ := unwrapQuestion(body) // its answer will be the error
	return body[:len(body)-len(question)]
}

// survey returns nil if the shard needs none.
func (sh *Shard) survey(ctx context.Context, v *view.View) ([]byte, error) {
	sliced, err := sh.store.slices.Changes(sh.keys, v.Snapshot.Manifest().Cut, sh.plan.Cut, sh.bundles)
	if err != nil || !sliced.IsDivided() {
		return nil, err
	}
	txns, err := v.Overlay.UptoFrom(ctx, sliced.Rest, crdt.TxnPrefix)
	if err != nil {
		return nil, err
	}
	census, err := bundle.TakeCensus(sh.keys, sh.plan.Cut, v.Snapshot.Undecided(), sliced.Notices(txns, crdt.TxnPrefix))
	if err != nil {
		return nil, err
	}
	survey, err := sliced.Survey(ctx, census)
	return append([]byte{surveyed}, survey...), err
}

var errUnsurveyed = errors.New("a slice has come that needs the shard to be surveyed")

// onlyFor leaves out of a fold's changes the transactions that have no bearing on its keys.
func onlyFor(changes snapshot.Changes, ownEndings bundle.Docs, take func() (*bundle.Census, error)) snapshot.Changes {
	take = sync.OnceValues(take)
	txns := func(yield func(crdt.Doc, error) bool) {
		census, err := take()
		if err != nil {
			yield(crdt.Doc{}, err)
			return
		}
		changes.Txns(func(doc crdt.Doc, err error) bool { return err == nil && !census.Needs(doc) || yield(doc, err) })
	}
	endings := func(yield func(crdt.Doc, error) bool) {
		if census, err := take(); err == nil && !census.Crosses() {
			ownEndings(yield)
		} else {
			changes.Endings(yield)
		}
	}
	needed := changes
	needed.Txns, needed.Endings = txns, endings
	return needed
}

// IsSurvey reports that an answer is one. It may be called beside a step.
func (j *Join) IsSurvey(q Question, answer string) bool {
	return len(q.Body) == 0 && len(answer) > 0 && answer[0] != reported
}

// takeFirst notes the answer to the empty question.
func (j *Join) takeFirst(q Question, answer []byte) {
	switch {
	case len(answer) == 0:
	case answer[0] == reported:
		j.join.Take(q, answer[1:])
	default:
		if j.surveys == nil {
			j.surveys = make([]string, j.shards.Count())
		}
		j.surveys[q.Shard] = string(answer[1:])
	}
}

// addImports does nothing unless the shards have been surveyed.
func (j *Join) addImports(questions []Question) (err error) {
	if j.surveys != nil && j.imports == nil {
		j.imports, err = bundle.Imports(j.shards, j.surveys)
	}
	for i := 0; i < len(questions) && j.imports != nil; i++ {
		questions[i].Body = wrapQuestion(j.imports[questions[i].Shard], questions[i].Body)
	}
	return err
}
