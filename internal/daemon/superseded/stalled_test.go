package superseded

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// pair is an owner and its keeper. Neither does anything unless the test has it do so.
type pair struct {
	*testing.T
	owner  *keeperVisits
	keeper *keeping
	values []Value
	// loseAnswers has each request served, and its answer dropped.
	loseAnswers bool
}

func newPair(t *testing.T) *pair {
	p, lists := &pair{T: t}, map[string]*List{}
	for _, name := range []string{"oslo", "bergen"} {
		l, err := Open(Config{Name: name, Dir: filepath.Join(t.TempDir(), "list"), HasRoom: func() error { return nil }, Log: slog.Default()})
		p.must(err)
		t.Cleanup(func() { _ = l.Close() })
		l.Attach(Node{Ask: func(ctx context.Context, depot string, piece []byte) ([]byte, error) {
			if reply := lists[depot].Answer(ctx, piece); !p.loseAnswers {
				return reply, nil
			}
			return nil, errors.New("the link has stalled")
		}})
		lists[name] = l
	}
	p.owner, p.keeper = &keeperVisits{List: lists["oslo"]}, &keeping{List: lists["bergen"]}
	p.list(3)
	return p
}

func (p *pair) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

// list gives both some more values. Their keys are long, so that a few hundred fill a page.
func (p *pair) list(count int) {
	for range count {
		n := len(p.values)
		p.values = append(p.values, Value{Key: fmt.Sprint(strings.Repeat("k", 900), n), Field: "/seal", Value: []byte("1"), Change: fmt.Sprint("1-", n)})
	}
	p.must(p.owner.Add(p.values))
	p.must(p.visit())
}

func (p *pair) visit() error { return p.owner.sendTo(p.Context(), "bergen", p.owner.current()) }

// survey says that the keeper has been sent everything.
func (p *pair) survey() (survey, edition) {
	s := p.owner.current()
	e := edition{owner: "oslo", id: s.ID, serial: s.Serial, keepers: []string{"bergen"}}
	return survey{members: map[string]api.Member{"oslo": {InTouch: true}, "bergen": {InTouch: true}}, editions: []edition{e}}, e
}

func (p *pair) discardAtKeeper(values ...Value) {
	for _, v := range values {
		p.must(p.keeper.discard(copyPrefix+p.owner.current().ID, v.place()))
	}
}

func (p *pair) ownerLists(want int) {
	p.Helper()
	if a, err := p.owner.page(ownPrefix, request{Limit: maxExamined}); err != nil || len(a.Values) != want {
		p.Errorf("the owner lists %d values, and not %d: %v", len(a.Values), want, err)
	}
}

func (p *pair) swap() error {
	_, e := p.survey()
	return p.owner.swapDiscards(p.Context(), e, "bergen", nil)
}

func (p *pair) handBack() error {
	return p.keeper.handBackTo(p.Context(), "oslo", p.owner.current().ID)
}

func (p *pair) untold() int {
	discards, err := p.keeper.untoldDiscards(p.owner.current().ID)
	p.must(err)
	return len(discards)
}

func TestADiscardOutlastsAnAnswerThatIsLost(t *testing.T) {
	for name, c := range map[string]struct{ lost, next func(*pair) error }{
		"a visit, then the keeper speaks": {(*pair).visit, (*pair).handBack},
		"a swap, then the keeper speaks":  {(*pair).swap, (*pair).handBack},
		"a swap, then another":            {(*pair).swap, (*pair).swap},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.discardAtKeeper(p.values[0])
			if p.loseAnswers = true; c.lost(p) == nil {
				t.Fatal("the answer arrived")
			}
			p.loseAnswers = false
			p.must(c.next(p))
			p.ownerLists(2)
			if p.untold() != 0 {
				t.Error("the keeper would tell of it for ever")
			}
		})
	}
}

func TestASwapTakesEveryPageOfDiscards(t *testing.T) {
	p := newPair(t)
	p.list(300)
	p.discardAtKeeper(p.values[1:]...)
	if p.untold() == len(p.values[1:]) {
		t.Fatal("they fit on one page")
	}
	p.must(p.swap())
	p.ownerLists(1)
}

func TestWordOfAnEarlierDiscardDoesNotStandForALaterOne(t *testing.T) {
	p := newPair(t)
	_, e := p.survey()
	earlier := p.values[0].departure()
	p.values[0].Change = "1-9"
	p.list(0)
	p.discardAtKeeper(p.values[0])
	_, err := p.owner.askHolder(t.Context(), "bergen", e, request{Op: opSettle, Values: []Value{earlier}})
	p.must(errors.Join(err, p.handBack()))
	p.ownerLists(2)
}

func TestARequestThatWasHeldUpDoesNotSayThatACopyIsShort(t *testing.T) {
	p := newPair(t)
	_, old := p.survey()
	p.list(1)
	sv, e := p.survey()
	for asker, l := range map[string]*List{"oslo": p.keeper.List, "bergen": p.owner.List} {
		_, err := l.serve(request{Op: opCheck, Owner: e.owner, Copy: e.id, Asker: asker, Has: old.serial})
		if p.must(err); l.saidToLack(sv, e, asker) {
			t.Errorf("%s is taken to have lost values", asker)
		}
	}
	p.must(p.keeper.look(t.Context(), sv, e, progress{Kept: e.serial}))
	if !p.keeper.saidToHave(sv, e, "oslo") || !p.owner.saidToHave(sv, e, "bergen") {
		t.Error("the doubt is not cleared up")
	}
}

func TestACopyThatHasReallyGoneIsMissedAndMadeAgain(t *testing.T) {
	t.Run("the keeper's", func(t *testing.T) {
		p := newPair(t)
		sv, e := p.survey()
		p.must(p.keeper.dropCopy(e.id))
		p.must(p.keeper.look(t.Context(), sv, e, progress{}))
		if p.must(p.owner.checkHearsay(t.Context(), sv)); !p.owner.saidToLack(sv, e, "bergen") {
			t.Error("the owner does not miss it")
		}
		if p.must(p.visit()); !p.owner.saidToHave(sv, e, "bergen") {
			t.Error("it is not made again")
		}
	})
	t.Run("the owner's", func(t *testing.T) {
		p := newPair(t)
		sv, e := p.survey()
		p.must(errors.Join(p.owner.deleteAll(ownPrefix), p.owner.alter((*state).renew)))
		_, err := p.owner.askHolder(t.Context(), "bergen", e, request{Op: opCheck})
		if p.must(errors.Join(err, p.keeper.look(t.Context(), sv, e, progress{Kept: e.serial}))); !p.keeper.saidToLack(sv, e, "oslo") {
			t.Error("the keeper does not miss it")
		}
		if p.must(p.owner.fetchBack(t.Context(), e, "bergen")); !p.keeper.saidToHave(sv, e, "oslo") {
			t.Error("it is not made again")
		}
		p.ownerLists(3)
	})
}
