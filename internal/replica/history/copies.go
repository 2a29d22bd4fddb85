package history

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// securing follows this site's segments until the keepers have them. A record is in the spool until its segment is in fresh.
type securing struct {
	mu    sync.Mutex
	fresh []freshSegment
	// lastDescribed is the change of the last that this process has made.
	lastDescribed clock.Dot
	prunedAt      time.Time
}

type freshSegment struct {
	name  string
	count int
	// writes is nil if an earlier start has made it.
	writes []record.Writes
}

func (s *securing) addFresh(made *segment, writes []record.Writes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.ContainsFunc(s.fresh, func(f freshSegment) bool { return f.name == made.Name }) {
		s.fresh = append(s.fresh, freshSegment{made.Name, made.count, writes})
	}
	if writes != nil {
		s.lastDescribed = made.Born
	}
}

func (c *cycle) findFresh(ctx context.Context) error {
	_, err := c.Front.Read(func(v *view.View) error {
		all, err := segmentsIn(ctx, v)
		for i := range all {
			if s := &all[i]; !s.isMerged && c.copyOf(s).Has(blob.Mirror) {
				c.addFresh(s, nil)
			}
		}
		return err
	})
	return err
}

func (s *Service) tendFresh() {
	if now := s.Host.Now(); now.Sub(s.prunedAt) >= leastPause {
		s.prunedAt = now
		s.Unshared()
	}
}

// Unshared counts the site's records that two keepers are not known to have.
func (s *Service) Unshared() (records int) {
	for _, st := range s.stores() {
		count, _ := st.Records().Size()
		records += count
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fresh = slices.DeleteFunc(s.fresh, func(f freshSegment) bool { return s.Keep.IsShared(f.name) })
	for _, f := range s.fresh {
		records += f.count
	}
	return records
}

// Wanted is some of the site's writes. Any of an earlier start may be among them, if Earlier is set.
type Wanted struct {
	Writes  []record.Writes
	Earlier bool
}

func (s *Service) presentWriters() (all []clock.WriterID) {
	for _, st := range s.stores() {
		all = append(all, st.WritersSinceStart()...)
	}
	return all
}

// OneWrite takes the last change of a write that this site has made.
func (s *Service) OneWrite(change clock.Dot) Wanted {
	return Wanted{[]record.Writes{{Writer: change.Writer, First: change.Seq, Last: change.Seq}}, !slices.Contains(s.presentWriters(), change.Writer)}
}

// AllWrites is those so far.
func (s *Service) AllWrites() Wanted {
	w := Wanted{Earlier: true}
	for _, st := range s.stores() {
		for _, writer := range st.WritersSinceStart() {
			w.Writes = append(w.Writes, record.Writes{Writer: writer, Last: st.Seq(writer)})
		}
	}
	return w
}

func (s *Service) concerns(w Wanted) func(record.Writes) bool {
	present := s.presentWriters()
	return func(some record.Writes) bool {
		return w.Earlier && !slices.Contains(present, some.Writer) || slices.ContainsFunc(w.Writes, func(wanted record.Writes) bool {
			return wanted.Writer == some.Writer && wanted.First <= some.Last && some.First <= wanted.Last
		})
	}
}

// IsSealed reports that no record of some writes is in a spool. Otherwise it has them sealed at once, if a keeper is in touch or anyway is set.
func (s *Service) IsSealed(w Wanted, anyway bool) bool {
	concerns := s.concerns(w)
	waits := slices.ContainsFunc(s.stores(), func(st *store.Store) bool {
		return slices.ContainsFunc(st.Records().Batches(), func(b record.Batch) bool { return concerns(b.Writes) })
	})
	if waits {
		s.isHurried, s.isForced = true, s.isForced || anyway
		s.tendSealing()
	}
	return !waits
}

// Secured is how far some records have come.
type Secured struct {
	// Disks is 1 until another has them, and then 2. It is [AllKeepers] once all do that ever will.
	Disks int `json:"disks"`
	// Described, unless it is empty, is a change that those disks need too.
	Described string `json:"described,omitempty"`
}

// AllKeepers stands for any number of disks.
const AllKeepers = 1 << 20

// Secure hurries the records of some writes on, and says how far they have come.
func (s *Service) Secure(w Wanted) Secured {
	if !s.IsSealed(w, false) || w.Earlier && !s.hasBegun && s.IsUsed() && s.Files.HasDescriptions() {
		return Secured{Disks: 1}
	}
	concerns, found := s.concerns(w), Secured{Disks: AllKeepers}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.fresh {
		switch {
		case !slices.ContainsFunc(f.writes, concerns) && (f.writes != nil || !w.Earlier), s.Keep.IsShared(f.name):
		case s.Keep.IsCopied(f.name):
			found.Disks = min(found.Disks, 2)
		default:
			found.Disks = 1
		}
	}
	if s.lastDescribed.Seq > 0 {
		found.Described = s.lastDescribed.String()
	}
	return found
}

// SecureAt is [Service.Secure] for a write that another site has made for this one.
func (s *Service) SecureAt(site string, change clock.Dot, wait time.Duration, done func(Secured)) {
	s.Ask(site, request{kind: askToSecure, text: change.String()}.encode(), wait, func(answer []byte, err error) {
		found := Secured{Disks: 1}
		if err == nil && len(answer) == 0 { // its release records nothing
			found.Disks = AllKeepers
		}
		_ = json.Unmarshal(answer, &found) // or else it has said nothing
		done(found)
	})
}

func (s *Service) answerSecure(change string) []byte {
	found := Secured{Disks: 1}
	if dots, err := front.ParseChange(change); err == nil {
		found = s.Secure(s.OneWrite(dots[0]))
	}
	answer, _ := json.Marshal(found) // strings and numbers always encode
	return answer
}
