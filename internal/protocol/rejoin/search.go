package rejoin

import (
	"maps"
	"slices"
	"time"
)

const (
	seekEvery = 100 * time.Millisecond
	// A dial this slow, beyond its two round trips, may be to a dead depot, and another starts beside it.
	slowDial     = 2 * time.Second
	maxSlowDials = 32
	// maxLeads bounds the referrals remembered; the oldest go first.
	maxLeads = 64
	// maxContacts is when to forget the addresses that are not resting.
	maxContacts = 4096

	// An address rests after a link to it ends. The rest stays short even after
	// hours of failure, since it delays noticing that a cut has healed.
	firstRest, longestRest = 100 * time.Millisecond, 2 * time.Second
	firstShun, longestShun = 2 * time.Second, time.Minute
	firstTrialPause        = 250 * time.Millisecond
)

// search is the part of a fetch that finds sources.
type search struct {
	sources  []*source
	contacts map[string]*contact
	leads    []string // addresses that sources referred us to
	// spread is how far down the list of likely holders to pick at random. It
	// widens on finding them busy, so a crowd with one list soon fans out.
	spread      int
	seekAt      time.Time
	heardAbsent bool
	stalls      int // links ended for sending nothing
	lostRaces   int // see judgeRace
	// trial is a link beyond the limit, to what may be a better source. See tryHolder.
	trial        *source
	failedTrials int
	trialAt      time.Time
}

// contact is what a fetch has learned about an address.
type contact struct {
	linked                     bool
	restUntil                  time.Time
	letdowns, shuns            int
	goodDifferences, badPieces int
}

// seek dials until the fetch has enough sources. Every third comes from a
// referral if it can, which puts other fetchers' uplinks to work.
func (f *fetch) seek(now time.Time) {
	if f.shelved || f.phase == Waiting || f.phase == Finishing || now.Before(f.seekAt) {
		return
	}
	var joined, dialling, slow, referred int
	for _, s := range f.sources {
		switch {
		case s.admitted:
			joined++
		case now.Sub(s.heard) < slowDial+2*f.r.usualTrip():
			dialling++
		default:
			slow++
		}
		if s.referred {
			referred++
		}
	}
	room := min(f.r.sourceLimit-joined-dialling, f.r.dialLimit-dialling, maxSlowDials-slow-dialling)
	if room <= 0 {
		f.tryHolder(now)
		return
	}
	f.seekAt = now.Add(seekEvery)
	listed := f.r.holders(f.id)
	for range room {
		leads, holders := f.available(f.leads, maxLeads, now), f.available(listed, f.spread+1, now)
		switch {
		case len(leads) > 0 && (len(holders) == 0 || 3*referred < len(f.sources)):
			f.dial(leads, now).referred = true
			referred++
		case len(holders) > 0:
			f.dial(holders, now)
		default:
			return
		}
	}
}

// tryHolder looks for a holder to take a fellow fetcher's place, while fellows have most
// of the places. Depots that were cut off together know of little but one another at
// first, and would share a few holders' uplinks while all the others stood idle.
func (f *fetch) tryHolder(now time.Time) {
	if f.trial != nil || now.Before(f.trialAt) || 2*len(f.fellows()) <= f.r.sourceLimit {
		return
	}
	f.trialAt = now.Add(seekEvery)
	if holders := f.available(f.r.holders(f.id), f.spread+1, now); len(holders) > 0 {
		f.trial = f.dial(holders, now)
	}
}

// fellows lists the sources that are not known to hold all, the one on trial aside.
func (f *fetch) fellows() (fellows []*source) {
	for _, s := range f.sources {
		if s.admitted && !s.hasAll && s != f.trial {
			fellows = append(fellows, s)
		}
	}
	return fellows
}

// endTrial is called once the source on trial has said what it has.
func (f *fetch) endTrial() {
	fellows := f.fellows()
	if !f.trial.hasAll || len(fellows) == 0 {
		f.drop(f.trial)
		return
	}
	f.trial, f.failedTrials = nil, 0
	f.drop(slices.MinFunc(fellows, func(a, b *source) int { return len(a.requests) - len(b.requests) }))
}

// Promising reports whether the present fetch may well end: it is building, or has
// a source, or is dialling one and has yet to hear that the snapshot is gone.
func (r *Rejoin) Promising() bool {
	f := r.fetch
	return f != nil && (f.phase == Finishing || f.heldBytes > 0 && f.manifest != nil || f.admittedSources() > 0 || len(f.sources) > 0 && !f.heardAbsent)
}

// available lists the first few of addrs that may be dialled now.
func (f *fetch) available(addrs []string, limit int, now time.Time) []string {
	var out []string
	for _, addr := range addrs {
		c := f.contacts[addr]
		if addr != f.r.cfg.Advertise && (c == nil || !c.linked && !now.Before(c.restUntil)) {
			if out = append(out, addr); len(out) == limit {
				break
			}
		}
	}
	return out
}

// dial starts a link to one of the choices.
func (f *fetch) dial(choices []string, now time.Time) *source {
	addr := choices[f.r.host.Rand().IntN(len(choices))]
	if f.contacts == nil {
		f.contacts = make(map[string]*contact)
	} else if len(f.contacts) >= maxContacts {
		maps.DeleteFunc(f.contacts, func(_ string, c *contact) bool { return !c.linked && now.After(c.restUntil) })
	}
	if f.contacts[addr] == nil {
		f.contacts[addr] = &contact{}
	}
	s := newSource(f.r.host, addr, f.contacts[addr])
	f.sources = append(f.sources, s)
	return s
}

// answered handles a source's verdict on our hello.
func (f *fetch) answered(s *source, m answer, now time.Time) {
	for _, addr := range m.referrals {
		if !slices.Contains(f.leads, addr) {
			f.leads = append(f.leads, addr)
		}
	}
	f.leads = slices.Delete(f.leads, 0, max(0, len(f.leads)-maxLeads))
	f.seekAt = now

	switch m.verdict {
	case busy:
		f.spread = min(2*f.spread+1, maxContacts)
		s.contact.letdowns += 3 // a place takes a while to come free
	case absent:
		f.spread, f.heardAbsent = f.spread/2, true
	}
	if m.verdict != admitted || f.admittedSources() >= f.r.sourceLimit && s != f.trial {
		f.drop(s)
		return
	}
	s.admitted, s.roundTrip, s.useful = true, now.Sub(s.greeted), now
}

func (f *fetch) admittedSources() (n int) {
	for _, s := range f.sources {
		if s.admitted {
			n++
		}
	}
	return n
}

// drop ends the link to a source, and takes back what it was asked for.
func (f *fetch) drop(s *source) {
	i := slices.Index(f.sources, s)
	if i < 0 {
		return
	}
	f.sources = slices.Delete(f.sources, i, i+1)
	f.r.host.Close(s.link)
	if s == f.trial { // holders are scarce, and must not be pestered
		f.trial, f.trialAt = nil, f.r.backOff(firstTrialPause, longestShun, f.failedTrials)
		f.failedTrials++
	}
	for len(s.requests) > 0 {
		f.retract(s, 0)
	}
	c := s.contact
	c.linked, c.restUntil = false, f.r.backOff(firstRest, longestRest, c.letdowns)
	c.letdowns++
	s.incoming = nil
}

func (f *fetch) dropSources() {
	for len(f.sources) > 0 {
		f.drop(f.sources[0])
	}
}

// shun keeps away from a source of bad bytes, for longer each time. It is not
// for ever: the fault may have been on the way, and there may be no other source.
func (f *fetch) shun(s *source, err error) {
	if s.shunned {
		return
	}
	s.shunned = true
	f.r.cfg.Log.Warn("a peer sent a wrong piece of a snapshot; trying others. If this repeats, check that depot's disk",
		"epoch", f.id, "peer", s.name, "error", err)
	f.drop(s)
	s.contact.restUntil = f.r.backOff(firstShun, longestShun, s.contact.shuns)
	s.contact.shuns++
}
