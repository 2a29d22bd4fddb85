package bugs

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// A cause is a section of the known issues.
type cause struct {
	heading string
	advice  string   // who is exposed, and what to do. It must hold for all of the bugs
	bugs    []string // by name. Those that have been fixed are passed over
}

var causes = []cause{
	{
		heading: "Documents that grow",
		advice: "A document keeps its claims until the next epoch, and some marks for good. " +
			"One that is very busy, or that many depots add to, gets slow and needs more memory. " +
			"To be rid of the marks, and of removed fields' names, delete it and put it again.",
		bugs: []string{
			"busy-document-must-fit-in-memory-after-a-restart",
			"lost-claims-and-claimed-members-slow-a-document",
			"removed-counters-and-claims-stay-for-ever",
			"removed-fields-names-stay-in-backups",
			"merged-document-needs-unbounded-memory",
			"crashes-leave-totals-in-counters",
		},
	},
	{
		heading: "Large returns and thin links",
		advice: "These cost bytes or time, and most can miss the 60 s to converge. " +
			"Nothing is lost. " +
			"An expired document's key also stays on disks and in new backups for up to six weeks.",
		bugs: []string{
			"backlog-of-claims-takes-over-60-s-to-converge",
			"deleted-documents-travel-though-nothing-changed",
			"expired-keys-travel-though-nothing-changed",
			"homecoming-stalls-when-a-stayer-is-cut-off",
			"many-small-shards-outlast-the-minute",
			"scattered-writes-take-three-floors-to-converge",
			"steady-writes-outrun-a-thin-uplink",
			"thin-link-slows-a-geostationary-swarm",
		},
	},
	{
		heading: "Deadlines that race",
		advice: "Each takes a key with a `ttl` that depots write while they are out of touch, and most need that key to be created twice. " +
			"A write is then quarantined needlessly, or without the rest of its batch. " +
			"Nothing is lost, but look at the entry before you retry it.",
		bugs: []string{
			"late-write-is-listed-once-its-epitaph-has-gone",
			"longer-deadline-gets-a-due-write-listed",
		},
	},
	{
		heading: "Claims and counters that race",
		advice: "Each takes an unusual order of writes to one key. " +
			"Nothing is lost. " +
			"If a document's version must move on when you release a field, write a value there, and do not remove it.",
		bugs: []string{
			"summed-increments-that-lose-are-on-no-depots-list",
		},
	},
	{
		heading: "Retries that race",
		advice: "Each takes a retry of a quarantine entry whose outcome then changes, or retries of one key at several depots. " +
			"Most leave a needless entry. " +
			"Nothing is lost: discard an empty entry, and look at any other before you retry it.",
		bugs: []string{
			"batch-falls-to-the-delete-of-an-unrelated-retry",
			"fold-changes-an-empty-documents-version",
		},
	},
	{
		heading: "Failing disks",
		advice:  "Each takes damage to every copy of a write at its depot, or a restart while the disk is full or takes no writes.",
		bugs: []string{
			"feed-cursor-from-a-failing-disk-dies-at-restart",
			"given-up-write-that-raced-nothing-is-quarantined",
			"lost-delete-lists-part-of-a-batch",
		},
	},
	{
		heading: "Few voters",
		advice: "In a small swarm, compaction can stop until an operator acts. " +
			"Nothing is lost. " +
			"Remove a lost depot at once, and see [the runbook](runbooks/no-quorum.md).",
		bugs: []string{
			"silent-newcomer-gets-a-seat",
			"sole-voter-on-a-copy-cannot-compact",
		},
	},
}

// These two sections take the bugs that no cause names, and every limit.
var (
	otherCauses = cause{heading: "Other causes", advice: "These have none of the causes above."}
	limits      = cause{heading: "Limits", advice: "No program can remove these. Each entry gives two histories that look the same and need opposite answers."}
)

func causeOf(b Bug) cause {
	if b.Limit {
		return limits
	}
	for _, c := range causes {
		if slices.Contains(c.bugs, b.Name) {
			return c
		}
	}
	return otherCauses
}

// byCause gives each bug a line, under the head of its cause.
func byCause(open []Bug, head func(cause) string, line func(Bug) string) string {
	lists := map[string]string{}
	for _, b := range open {
		lists[causeOf(b).heading] += line(b)
	}
	var sections []string
	for _, c := range slices.Concat(causes, []cause{otherCauses, limits}) {
		if list := lists[c.heading]; list != "" {
			sections = append(sections, head(c)+"\n\n"+list)
		}
	}
	return strings.Join(sections, "\n")
}

// knownIssues has the advice for each cause. Bugs of ranks 1 and 2 also say who is exposed.
func knownIssues(open []Bug) string {
	return byCause(open, func(c cause) string { return "## " + c.heading + "\n\n" + c.advice }, func(b Bug) string {
		link := fmt.Sprintf("- [%s](../journal/bugs/%s.md)", b.Title, b.Name)
		switch {
		case b.Rank < 3:
			return fmt.Sprintf("%s (**rank %d, %s**).\n  %s\n", link, b.Rank, b.Kind, b.Exposed)
		case b.Kind != "broken promise":
			return fmt.Sprintf("%s (%s).\n", link, b.Kind)
		default:
			return link + ".\n"
		}
	})
}

// inBrief is the README's list.
func inBrief(open []Bug) string {
	return byCause(open, func(c cause) string { return "### " + c.heading }, func(b Bug) string {
		kind := b.Kind
		if kind == "lost data" {
			kind = "**" + kind + "**"
		}
		return fmt.Sprintf("- [%s](journal/bugs/%s.md) (%s).\n", b.Title, b.Name, kind)
	})
}

func TestCausesNameOnlyBugsInTheJournal(t *testing.T) {
	all, err := Read(root)
	must(t, err)
	for _, c := range causes {
		for _, name := range c.bugs {
			if !has(all, name) {
				t.Errorf("%q names %s, which is not in the journal", c.heading, name)
			}
		}
	}
}

func TestABugThatNoCauseNamesIsListed(t *testing.T) {
	page := knownIssues([]Bug{{Name: "new", Title: "It breaks", Rank: 3, Kind: "wrong answer"}})
	if want := "- [It breaks](../journal/bugs/new.md) (wrong answer).\n"; !strings.HasSuffix(page, want) {
		t.Errorf("the list does not end with %q:\n%s", want, page)
	}
}
