package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// One swarm can go through several outages, so that it is founded and aged only once. Each has its own Scenario,
// Record, audit and Result. Between two of them, all the nodes make an epoch and the workload skips to the next whole hour.

// validateAll checks the scenarios of one run.
func validateAll(all []Scenario) error {
	for _, s := range all {
		if err := s.validate(); err != nil {
			return err
		}
		if len(all) > 1 && (s.Wipe || s.Replies || s.Takeover || s.Apps || s.Join || s.ImportBytes > 0) {
			return errors.New("several heals do not go with wipe, replies, takeover, --apps, --join or --import-mb")
		}
		first := all[0]
		first.Outage, first.Moment, first.Flap, first.Kill, first.Stopped, first.HalfCore = s.Outage, s.Moment, s.Flap, s.Kill, s.Stopped, s.HalfCore
		if first != s {
			return errors.New("a later heal may differ only in who is cut off from whom, the moment, flap, kill, stopped and half-core")
		}
	}
	return nil
}

// OutDirIn returns the folder for this heal's files, given the run's.
func (s *Scenario) OutDirIn(dir string) string {
	if s.Earlier == 0 {
		return dir
	}
	return filepath.Join(dir, fmt.Sprint("heal-", s.Earlier+1))
}

// beginAgain takes the swarm from one audit to the start of the next outage's epoch. Nothing else of the depot's may be running.
func (d *depot) beginAgain(next Scenario) {
	next.Earlier, next.FirstHour = d.Earlier+1, int(d.next/d.work.WritesPerHour())+1
	d.Scenario = next
	d.note(func(r *Record) { d.record, d.phase = r.carriedOver(), Setup })
	d.next = d.bounds(d.work)[0]
	d.plan = d.planAhead(d.ctx, next)
	d.say("heal %d, %s: compacting", d.Earlier+1, d.Describe())
	d.step("make the heal's folder", func() error { return os.MkdirAll(d.OutDirIn(d.OutDir), 0o755) })
	d.lendCPUs()
	d.startObserving()
	d.enlistVoters()
	d.startClients()
}

// carriedOver returns a new Record, with what the next audit needs of this one. Every depot has seen the values that this one traced, so the next replace them.
func (r *Record) carriedOver() *Record {
	next := newRecord()
	next.Losses, next.Link, next.Epochs, next.Written = r.Losses, r.Link, r.Epochs, r.Written
	next.Bookings, next.BayViews = r.Bookings, r.BayViews
	for key, t := range r.Traces {
		next.Traces[key] = &Trace{Added: t.Added, Doubtful: t.Doubtful}
	}
	return next
}
