package workload

import "slices"

// In the contend workload, depots book berths. A berth is a key that exists
// while some depot holds it, and a bay is a few berths with neighbouring keys,
// so that one page of a scan shows them all from one view. What a depot does
// depends on the answers that it gets, so the workload gives only its wishes.

// BerthsPerBay is how many keys a bay has.
const BerthsPerBay = 16

// A Wish is the berths of one bay that a depot would like to book together.
type Wish struct {
	Bay    int
	Berths []int
	// Renew says that a depot whose turn it is to release a booking renews it instead.
	Renew bool
}

// Contended reports whether depots book berths in place of their usual writes.
func (w *Workload) Contended() bool { return w.Name == "contend" || w.Homed() }

// Homed reports whether each bay lies in the zone of a depot, which alone grants its berths.
func (w *Workload) Homed() bool { return w.Name == "homed" }

// HomeOf returns that depot.
func (w *Workload) HomeOf(bay int) int { return bay % w.Depots }

// OwnBay returns one of a depot's own bays that is about as much wanted as another.
func (w *Workload) OwnBay(depot, like int) int {
	return min(like/w.Depots, (w.Bays()-1-depot)/w.Depots)*w.Depots + depot
}

// Bays returns how many bays there are.
func (w *Workload) Bays() int {
	bays := max(4, w.Depots*w.Docs/w.shape.docsPerBay)
	if w.Homed() {
		return max(bays, w.Depots)
	}
	return bays
}

// BookingsHeld returns how many bookings a depot keeps before it releases the
// oldest. It leaves about a quarter of the berths taken.
func (w *Workload) BookingsHeld() int { return max(2, w.Bays()*BerthsPerBay/9/w.Depots) }

// BayPrefix returns what the keys of a bay's berths start with.
func BayPrefix(bay int) string { return string(appendPadded([]byte("bay-"), bay, 6)) + "/" }

// BerthKey returns the key of a berth.
func BerthKey(bay, berth int) string { return string(appendPadded([]byte(BayPrefix(bay)), berth, 2)) }

// Wish returns what a depot wants at step number index. Half of all wishes are
// for one berth, and the rest for two to five. Low bays are the most wanted.
func (w *Workload) Wish(depot int, index int64) Wish {
	r := w.dice(forClaim, depot, index)
	u := r.float()
	wish := Wish{Bay: int(u * u * float64(w.Bays())), Renew: r.intN(4) == 0}
	count := 1
	if r.intN(2) == 0 {
		count = 2 + r.intN(4)
	}
	for len(wish.Berths) < count {
		if berth := r.intN(BerthsPerBay); !slices.Contains(wish.Berths, berth) {
			wish.Berths = append(wish.Berths, berth)
		}
	}
	return wish
}
