package spill

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/lab/memfs"
)

// A few subjects are far busier than the rest, so that their lists are set apart.
func TestGroupsAndTheirCopiesAnswerAsAPlainMapDoes(t *testing.T) {
	layout := NewLayout(
		Family{Lists: "ab", SubjectBytes: func([]byte) int { return 3 }},
		Family{Lists: "C", SubjectBytes: func([]byte) int { return 4 }, BesideBytes: 3},
	)
	pool, dice := NewPool(memfs.New(1), "scratch", testBudget), rand.New(rand.NewPCG(1, 0))
	grouped, plain := [2]*Grouped{pool.NewGrouped(layout), pool.NewGrouped(layout)}, [2]*Map{new(Pool).NewMap(), new(Pool).NewMap()}
	for step := range 100_000 {
		which := dice.IntN(2)
		m, want := grouped[which], plain[which]
		prefix, rest := fmt.Sprintf("%c%03d%d", "abCd"[dice.IntN(4)], dice.IntN(1+dice.IntN(200)), dice.IntN(3)), fmt.Sprint(dice.IntN(40))
		switch roll := dice.IntN(1000); {
		case roll < 200:
			m.Delete(prefix, rest)
			want.Delete(prefix, rest)
		case roll < 500:
			value := strings.Repeat(rest, dice.IntN(50))
			m.SetIn(prefix, rest, value)
			want.SetIn(prefix, rest, value)
		case roll < 600:
			m.Pause()
		case roll < 602:
			grouped[1-which].Close()
			grouped[1-which], plain[1-which] = m.Copy(), want.Copy()
		}
		got := fmt.Sprintln(m.Get(prefix, rest)) + fmt.Sprintln(m.After(prefix, rest)) + fmt.Sprintln(m.Before(prefix, rest))
		if want := fmt.Sprintln(want.Get(prefix, rest)) + fmt.Sprintln(want.After(prefix, rest)) + fmt.Sprintln(want.Before(prefix, rest)); got != want {
			t.Fatalf("step %d: at, after and before %s%s are\n%swant\n%s", step, prefix, rest, got, want)
		}
	}
	if _, _, isApart := grouped[0].Stored().After("a", ""); !isApart {
		t.Error("no list outgrew its group")
	}
	grouped[0].Close()
	grouped[1].Close()
	if memory, disk := pool.Size(); memory+disk != 0 {
		t.Errorf("once closed, they take %d bytes of memory and %d of disk", memory, disk)
	}
}
