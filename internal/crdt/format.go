package crdt

import "github.com/tidewater-freight/tideline/internal/base/epoch"

// The rules of the merge belong to a format, because depots are upgraded one at a time.
//
// What a document shows, the verdicts, and the entries that a write makes all go by the format
// of the epoch beneath them: [Outlook.Format] and [Replay.In]. So nodes on one epoch agree, whatever their releases.
// A fold weighs and judges by its parent's format, as those nodes did, and writes in [Folding.NewFormat].
// A change that was made under one format may arrive under any later one.
//
// Older formats have no files of their own. Nearly all that they need is a test that switches off a later rule, beside that rule: for
// [epoch.Format8], for being before [epoch.Format10], or for a name in rules.go. So a search for those finds all that can go, once no depot or backup has such an epoch.

// Format implements [Outlook], with the newest rules. See [Committed.In] for a real snapshot.
func (Committed) Format() epoch.Format { return epoch.Format11 }

// Cuts implements [Outlook], with none.
func (Committed) Cuts() *Cuts { return nil }

// In is the outlook of a snapshot in a format, with its past cuts.
func (c Committed) In(format epoch.Format, cuts *Cuts) Outlook {
	if format == epoch.Format8 {
		return committedIn8{c}
	}
	return &committedAfter{c, format, cuts}
}

type committedAfter struct {
	snapshot
	format epoch.Format
	cuts   *Cuts
}

func (c *committedAfter) Format() epoch.Format { return c.format }

func (c *committedAfter) Cuts() *Cuts { return c.cuts }

// committedIn8 has no field for its format, because it would then cost an allocation as an [Outlook].
type committedIn8 struct{ snapshot }

// snapshot lets a type embed [Committed] and keep the method of that name.
type snapshot = Committed

func (committedIn8) Format() epoch.Format { return epoch.Format8 }

// Format implements [Outlook].
func (f *Folding) Format() epoch.Format { return f.ParentFormat }

// Cuts implements [Outlook].
func (f *Folding) Cuts() *Cuts { return f.ParentCuts }

// before and after are the outlooks of the two snapshots, each with nothing on top of it.
func (f *Folding) before() Outlook { return Committed(f.Parent).In(f.ParentFormat, f.ParentCuts) }
func (f *Folding) after() Outlook  { return Committed(f.Cut).In(f.NewFormat, f.NewCuts) }

// In gives the replay its snapshot's format and past cuts. It must be called before any transaction is taken.
func (r *Replay) In(format epoch.Format, cuts *Cuts) *Replay {
	r.format, r.cuts = format, cuts
	return r
}

// committed is the outlook of the replay's snapshot.
func (r *Replay) committed() Outlook { return Committed(r.cut).In(r.format, r.cuts) }

func (s *State) isBeforeFormat10() bool { return s.outlook.Format().Before(epoch.Format10) }
