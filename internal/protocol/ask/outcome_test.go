package ask

import (
	"context"
	"testing"
	"time"
)

func TestABusyWayDoesNotFillUp(t *testing.T) {
	s := newRing(t, 6)
	answered := 0
	for sent := 0; sent < 2*maxPassages; s.Run(50 * time.Millisecond) {
		for range maxServing / 2 {
			sent++
			s.Members[0].protocol.Call("depot-2", []byte("hello"), 10*time.Second, func(o Outcome) {
				if o.Err == nil {
					answered++
				}
			})
		}
	}
	if s.Run(10 * time.Second); answered != 2*maxPassages {
		t.Errorf("%d of %d were answered", answered, 2*maxPassages)
	}
}

func TestAnOutcomeCountsWhatMayHaveArrived(t *testing.T) {
	s := newRing(t, 6)
	s.Members[5].protocol.short.serving = maxServing
	for depot, want := range map[string]int{"depot-1": 0, "nobody": 0, "depot-5": 2} {
		got := -1
		s.Members[0].protocol.Call(depot, []byte("hello"), 5*time.Second, func(o Outcome) { got = o.Unanswered })
		if s.Run(6 * time.Second); got != want {
			t.Errorf("%d requests to %s are unanswered, want %d", got, depot, want)
		}
	}
}

func TestARefusalIsTheOutcomeOnlyIfEverySendingIsRefused(t *testing.T) {
	for _, second := range []string{"no", "yes"} {
		s := newRing(t, 6)
		far, answers, got := s.Members[1].protocol, []string{"no", second}, Outcome{}
		far.cfg.Answer = func(context.Context, []byte) (answer []byte) {
			answer, answers = []byte(answers[0]), answers[1:]
			return answer
		}
		far.short.serving = maxServing
		isNo := func(answer []byte) bool { return string(answer) == "no" }
		s.Members[0].protocol.CallPast(isNo, "depot-1", []byte("hello"), time.Minute, func(o Outcome) { got = o })
		s.AwaitThat("it has come twice", time.Minute, func() bool { return len(far.short.waiting) == 2 })
		far.short.serving--
		far.serveWaiting(&far.short)
		if s.Run(time.Second); string(got.Answer) != second || got.Unanswered != 0 {
			t.Errorf("after no and %s, the outcome is %+v", second, got)
		}
	}
}
