// Package allowance spreads a monthly budget of bytes over the month.
//
// It is a token bucket that may go into debt, since an update's cost is known only once it has come. The bucket fills at the rate
// that would use up what is left of the budget in what is left of the month. So whatever is spent unasked, or saved
// in an outage, is evened out over the remaining days, and nothing need be stored but the count of bytes.
//
// Months are those of the calendar, in UTC. See journal 271.
package allowance

import (
	"math"
	"time"
)

const (
	// Unlimited is what is left if there is no budget.
	Unlimited = 1 << 55
	// depth is how much unused time the bucket keeps.
	depth = 2 * time.Hour
	// firstBytes is what it starts with, so that a handshake does not put off the first update.
	firstBytes = 64 << 10
	// memory is how far back the forecast looks.
	memory = 24 * time.Hour
)

// Allowance is one node's budget.
type Allowance struct {
	budgetBytes, usedBytes int64
	now                    time.Time
	balance                float64
	// setAside is a second bucket, for [Allowance.Take], and taken what that has given since the last count.
	setAside, taken float64
	// These fade over memory.
	recentBytes, recentSeconds float64
}

// New returns the allowance for a budget. Zero means that there is none, and only a forecast is made.
func New(budgetBytes int64) *Allowance { return &Allowance{budgetBytes: budgetBytes} }

// MonthOf returns the start of the month that a time is in, and of the next.
func MonthOf(t time.Time) (start, end time.Time) {
	year, month, _ := t.UTC().Date()
	start = time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
	return start, start.AddDate(0, 1, 0)
}

// Note takes the time of day, and the bytes that have been used in its month.
func (a *Allowance) Note(now time.Time, usedBytes int64) {
	start, end := MonthOf(now)
	if a.taken = 0; a.now.Before(start) || !a.now.Before(end) {
		a.now, a.usedBytes, a.balance = now, usedBytes, 0
		a.balance = min(firstBytes, a.bytesPerSec()*depth.Seconds())
		return
	}
	seconds, spent := max(now.Sub(a.now).Seconds(), 0), float64(max(usedBytes-a.usedBytes, 0))
	a.balance = min(a.balance+a.bytesPerSec()*seconds-spent, a.bytesPerSec()*depth.Seconds())
	a.setAside = min(a.setAside+a.bytesPerSec()*seconds/2, a.bytesPerSec()*depth.Seconds()/2)
	fade := math.Exp(-seconds / memory.Seconds())
	a.recentBytes, a.recentSeconds = a.recentBytes*fade+spent, a.recentSeconds*fade+seconds
	a.now, a.usedBytes = now, usedBytes
}

// Spread has the rest of the month pay for what has been spent so far, which will not recur: a first fetch, say.
func (a *Allowance) Spread() { a.balance, a.recentBytes, a.recentSeconds = 0, 0, 0 }

func (a *Allowance) timeLeft() time.Duration {
	_, end := MonthOf(a.now)
	return end.Sub(a.now)
}

func (a *Allowance) bytesPerSec() float64 {
	return max(float64(a.budgetBytes-a.usedBytes)-a.balance, 0) / a.timeLeft().Seconds()
}

// UsedBytes is the month's count.
func (a *Allowance) UsedBytes() int64 { return a.usedBytes }

// LeftBytes is what the budget has left.
func (a *Allowance) LeftBytes() int64 {
	if a.budgetBytes == 0 {
		return Unlimited
	}
	return max(a.budgetBytes-a.usedBytes, 0)
}

// Wait is how long it will take to pay off the debt, if there is one.
func (a *Allowance) Wait() time.Duration {
	switch {
	case a.LeftBytes() == 0:
		return a.timeLeft()
	case a.budgetBytes == 0 || a.balance >= 0:
		return 0
	}
	return time.Duration(-a.balance / a.bytesPerSec() * float64(time.Second))
}

// Take reports whether traffic that can wait may have so many bytes now, and counts them if so.
func (a *Allowance) Take(bytes int) bool {
	if float64(bytes) > a.SpareBytes() {
		return false
	}
	a.taken, a.setAside = a.taken+float64(bytes), max(a.setAside-float64(bytes), 0)
	return true
}

// SpareBytes is what it may have. That is all that the rest leaves, and at least half of the budget's rate, so neither starves.
func (a *Allowance) SpareBytes() float64 {
	if a.budgetBytes == 0 {
		return Unlimited
	}
	return min(max(a.balance-a.taken, a.setAside), float64(a.LeftBytes())-a.taken)
}

// ForecastBytes is what the month will come to at the rate of the last day, as far as the budget lets it.
func (a *Allowance) ForecastBytes() int64 {
	more := a.recentBytes / max(a.recentSeconds, time.Minute.Seconds()) * a.timeLeft().Seconds()
	return a.usedBytes + min(int64(more), a.LeftBytes())
}
