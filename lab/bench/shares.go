package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// A second counts as busy if the node's core or its link was this full. Otherwise the node was waiting.
const (
	fullCore = 0.85
	fullLink = 0.8
	// A node waited for its core if that was full and others had this much of it, and for the disk if it was blocked this much.
	muchOfACore   = 0.15
	muchOfASecond = 0.5
)

// What a node can wait for, beside other nodes.
const (
	forItsCore = "for its core, which the hypervisor or other programs had"
	forItsDisk = "for its disk"
	forNothing = "with nothing left to get"
)

// Shares say how some nodes spent a stretch of time, each from 0 to 1. Computing, sending and receiving overlap.
type Shares struct {
	Computing float64 `json:"computing"`
	Sending   float64 `json:"sending"` // of what the uplink can carry
	Receiving float64 `json:"receiving"`
	Disk      float64 `json:"disk"`
	// Taken is the part of the core that the node wanted and could not have, and Stolen the hypervisor's part of that.
	Taken  float64 `json:"taken"`
	Stolen float64 `json:"stolen"`
	// OnlySending is the part of the time in which the node filled its uplink, and nothing else.
	OnlySending float64 `json:"only_sending"`
	// Waiting is the part of the time in which the node filled neither its core nor its link. WaitingFor divides it up.
	Waiting    float64            `json:"waiting"`
	WaitingFor map[string]float64 `json:"waiting_for"`

	ms float64 // how much time these stand for
}

// add takes more time into the mean.
func (s *Shares) add(more Shares) {
	if more.ms <= 0 {
		return
	}
	s.ms += more.ms
	mix := func(mean, value float64) float64 { return mean + (value-mean)*more.ms/s.ms }
	s.Computing, s.Disk = mix(s.Computing, more.Computing), mix(s.Disk, more.Disk)
	s.Sending, s.Receiving = mix(s.Sending, more.Sending), mix(s.Receiving, more.Receiving)
	s.Taken, s.Stolen, s.Waiting = mix(s.Taken, more.Taken), mix(s.Stolen, more.Stolen), mix(s.Waiting, more.Waiting)
	s.OnlySending = mix(s.OnlySending, more.OnlySending)
	causes := map[string]float64{}
	for _, cause := range slices.Concat(s.causes(), more.causes()) {
		causes[cause] = mix(s.WaitingFor[cause], more.WaitingFor[cause])
	}
	s.WaitingFor = causes
}

// causes lists what was waited for, the longest first.
func (s *Shares) causes() []string {
	return slices.SortedFunc(maps.Keys(s.WaitingFor), func(a, b string) int {
		return cmp.Or(cmp.Compare(s.WaitingFor[b], s.WaitingFor[a]), cmp.Compare(a, b))
	})
}

// sharesOf says how a depot's node spent the time between two moments, in seconds after the heal.
func (r *Result) sharesOf(depot int, from, to float64) (all Shares) {
	record := r.records[depot]
	for i := 1; i < len(record.Samples); i++ {
		before, now := record.Samples[i-1], record.Samples[i]
		overlap := min(to, record.sinceHeal(now.UnixMs)) - max(from, record.sinceHeal(before.UnixMs))
		if overlap > 0 {
			second := r.sharesBetween(depot, before, now)
			second.ms = 1000 * overlap
			all.add(second)
		}
	}
	return all
}

func (r *Result) sharesBetween(depot int, before, now Sample) Shares {
	record, shape := r.records[depot], r.Scenario.linkOf(depot)
	ms := float64(now.UnixMs - before.UnixMs)
	ofLink := func(bytes, perSecond int64) float64 {
		if perSecond == 0 {
			return 0 // it has no limit
		}
		return float64(1000*bytes) / ms / float64(perSecond)
	}
	s := Shares{
		Computing: float64(max(0, now.CPUMs-before.CPUMs)) / ms / float64(max(1, record.Cores)),
		Sending:   ofLink(now.Sent-before.Sent, shape.UpBytesPerSec),
		Receiving: ofLink(now.Received-before.Received, shape.DownBytesPerSec),
		Disk:      float64(now.DiskMs) / ms,
		Stolen:    float64(now.StolenMs-before.StolenMs) / ms,
	}
	// That others used the core matters only if the node wanted it.
	byOthers := max(0, float64(now.CoreMs-before.CoreMs)/ms-s.Computing)
	s.Taken = min(byOthers, s.Stolen+float64(now.QueuedMs)/ms)
	if s.Sending >= fullLink && s.Receiving < fullLink && !s.fillsCore() {
		s.OnlySending = 1
	}
	if cause := record.waitedFor(s, before, now); cause != "" {
		s.Waiting, s.WaitingFor = 1, map[string]float64{cause: 1}
	}
	return s
}

// fillsCore reports whether the core was full, and mainly with the node's work.
func (s *Shares) fillsCore() bool { return s.Computing+s.Taken >= fullCore && s.Taken < muchOfACore }

// waitedFor returns what held a node up between two Samples, or nothing if it was busy.
func (r *Record) waitedFor(s Shares, before, now Sample) string {
	middle := (before.UnixMs + now.UnixMs) / 2
	switch {
	case s.Sending >= fullLink || s.Receiving >= fullLink || s.fillsCore():
		return ""
	case r.ConvergedMs != 0 && r.ConvergedMs <= middle:
		return forNothing
	case s.Computing+s.Taken >= fullCore:
		return forItsCore
	case s.Disk >= muchOfASecond:
		return forItsDisk
	case before.Epoch < r.NewestAtHeal:
		return fmt.Sprintf("for the newest epoch (%s)", r.stageAt(middle))
	}
	return fmt.Sprintf("for others' writes (%s)", r.stageAt(middle))
}

// cpuMsUntil returns the node's processor time in some seconds from the heal. It sums the steps between Samples,
// since a restart begins the count again.
func (r *Record) cpuMsUntil(seconds float64) (sum int64) {
	for i := 1; i < len(r.Samples); i++ {
		if at := r.sinceHeal(r.Samples[i].UnixMs); at > 0 && at <= seconds {
			sum += max(0, r.Samples[i].CPUMs-r.Samples[i-1].CPUMs)
		}
	}
	return sum
}
