package transfer

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Suspects remembers which depots have lately sent data that failed its checks.
// TLS guards the links, so the cause is a bug, bad memory or a bad disk at the
// sender. Depots are known by name, so that a new link does not clear the record.
type Suspects struct {
	host    host.Host
	log     *slog.Logger
	records map[string]*record
}

type record struct {
	offences    int
	latest      time.Time
	reason      error
	backOffTill time.Time
}

// NewSuspects returns an empty list.
func NewSuspects(h host.Host, log *slog.Logger) *Suspects {
	return &Suspects{host: h, log: log, records: map[string]*record{}}
}

// Blame records an offence. What was asked for before a pause began may go on
// arriving during it, so offences within one pause count once.
func (s *Suspects) Blame(depot string, reason error) {
	if s.BackedOff(depot) {
		return
	}
	if !s.Suspected(depot) {
		s.records[depot] = &record{}
	}
	r := s.records[depot]
	r.latest = s.host.Now()
	r.reason = reason
	r.backOffTill = r.latest.Add(min(firstBackOff<<min(2*r.offences, 16), longestBackOff))
	r.offences++
	s.log.Warn("a peer sent bad data, which was not used", "peer", depot, "error", reason, "times", r.offences)
}

// BlameSince is Blame for data that began to arrive at some time. If the depot has been blamed
// since, that pause was for this data too, though it may have been checked only afterwards.
func (s *Suspects) BlameSince(began time.Time, depot string, reason error) {
	if r := s.records[depot]; r == nil || !r.latest.After(began) {
		s.Blame(depot, reason)
	}
}

// BackedOff reports whether the depot must not be asked for anything now.
func (s *Suspects) BackedOff(depot string) bool {
	r := s.records[depot]
	return r != nil && s.host.Now().Before(r.backOffTill)
}

// Suspected reports whether the depot has sent bad data lately.
func (s *Suspects) Suspected(depot string) bool {
	r := s.records[depot]
	return r != nil && s.host.Now().Sub(r.latest) < suspicionLasts
}

// Alarms has a sentence for the operator about each suspect.
func (s *Suspects) Alarms() (alarms []api.Alarm) {
	for _, depot := range slices.Sorted(maps.Keys(s.records)) {
		if s.Suspected(depot) {
			alarms = append(alarms, api.Alarmf(api.AlarmPeerSendsBadData, "depot %s has sent data that cannot be read (%v). None of it was used, so writes that only "+
				"that depot holds may be missing here. Check its memory and disk, run tideline verify there, and restart it", depot, s.records[depot].reason))
		}
	}
	return alarms
}
