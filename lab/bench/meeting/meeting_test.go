package meeting

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

var terms = Terms{Depots: 5, Subject: "a test", Silence: 5 * time.Second}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// start runs a host, and returns its address and the means to kill it.
func start(t *testing.T, gone ...int) (string, context.CancelFunc) {
	ctx, kill := context.WithCancel(t.Context())
	listener := listen(t)
	go Host(ctx, listener, terms, gone, func(string, int, []int) {})
	return listener.Addr().String(), kill
}

func seat(t *testing.T, hosts []string, depots ...int) (seats []*Seat) {
	t.Parallel()
	for _, depot := range depots {
		seats = append(seats, Join(t.Context(), hosts, depot, terms))
	}
	return seats
}

// requireStep has each seat give its number, and checks that all get those of the same depots.
func requireStep(t *testing.T, seats []*Seat, present ...int) {
	t.Helper()
	var all sync.WaitGroup
	for _, s := range seats {
		all.Go(func() {
			got, err := Share(s, "step", s.depot)
			if err != nil || !slices.Equal(slices.Sorted(maps.Values(got)), present) || len(s.Absent()) != terms.Depots-len(present) {
				t.Errorf("depot %d got %v and %v, with %v absent; want %v", s.depot, got, err, s.Absent(), present)
			}
		})
	}
	all.Wait()
}

func TestTheRestGoOnWhileTheyAreAMajority(t *testing.T) {
	addr, _ := start(t)
	seats := seat(t, []string{addr}, 0, 1, 2, 3, 4)
	requireStep(t, seats, 0, 1, 2, 3, 4)
	seats[0].Close()
	seats[4].Close()
	requireStep(t, seats[1:4], 1, 2, 3)
	seats[3].Close()
	if _, err := Share(seats[1], "step", 0); !errors.Is(err, ErrEnded) {
		t.Errorf("two of five got %v", err)
	}
}

func TestASilentDepotIsLostInTheMiddleOfAStep(t *testing.T) {
	addr, _ := start(t)
	seats := seat(t, []string{addr}, 0, 1, 2, 3)
	conn, err := net.Dial("tcp4", addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	json.NewEncoder(conn).Encode(greeting{Depot: 4, Terms: terms})
	for !seats[0].IsLost(4) {
		time.Sleep(10 * time.Millisecond)
	}
	requireStep(t, seats, 0, 1, 2, 3)
}

func TestTheMeetingOutlivesTwoHosts(t *testing.T) {
	first, killFirst := start(t)
	second, killSecond := start(t, 0)
	third, _ := start(t, 0, 1)
	seats := seat(t, []string{first, second, third}, 0, 1, 2, 3, 4)
	requireStep(t, seats, 0, 1, 2, 3, 4)
	killFirst()
	requireStep(t, seats[1:], 1, 2, 3, 4)
	killSecond()
	requireStep(t, seats[2:], 2, 3, 4)
}

func TestAHostDiesHavingAnsweredOnlySome(t *testing.T) {
	dying := listen(t)
	second, _ := start(t, 0)
	seats := seat(t, []string{dying.Addr().String(), second}, 1, 2, 3, 4)
	go func() {
		for i := range seats {
			conn, _ := dying.Accept()
			defer conn.Close()
			in, m := json.NewDecoder(conn), message{}
			for in.Decode(new(greeting)); m.Turn == 0 && in.Decode(&m) == nil; {
			}
			if i%2 == 0 {
				json.NewEncoder(conn).Encode(answer{Turn: 1, Values: map[int]json.RawMessage{0: []byte("7")}})
			}
		}
	}()
	var all sync.WaitGroup
	for _, s := range seats {
		all.Go(func() {
			if got, err := Share(s, "first", s.depot); err != nil || len(got) != 1 || got[0] != 7 {
				t.Errorf("depot %d got %v and %v, and not what the dead host said", s.depot, got, err)
			}
		})
	}
	all.Wait()
	requireStep(t, seats, 1, 2, 3, 4)
}

func TestOtherTermsAreRefused(t *testing.T) {
	addr, _ := start(t)
	other := terms
	other.Subject = "another seed"
	if _, err := Share(Join(t.Context(), []string{addr}, 1, other), "step", 0); err == nil || !strings.Contains(err.Error(), other.Subject) {
		t.Errorf("got %v", err)
	}
}

func TestAnAlertReachesAllInTheMiddleOfAStep(t *testing.T) {
	addr, _ := start(t)
	seats := seat(t, []string{addr}, 0, 1, 2, 3, 4)
	requireStep(t, seats, 0, 1, 2, 3, 4)
	select {
	case <-seats[0].Alerted():
		t.Fatal("a seat was alerted for nothing")
	default:
	}
	var waiting sync.WaitGroup
	waiting.Go(func() { requireStep(t, seats[:4], 0, 1, 2, 3, 4) })
	seats[4].Alert()
	for _, s := range seats {
		<-s.Alerted()
	}
	requireStep(t, seats[4:], 0, 1, 2, 3, 4)
	waiting.Wait()
}
