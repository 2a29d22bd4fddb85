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
	kind    string   // if set, it has every bug of that kind
	bugs    []string // by name. Those that have been fixed are passed over
}

var causes = []cause{
	{
		heading: "Lost data",
		advice:  "Take backups, and bring an absent depot back before you give up its disk.",
		kind:    "lost data",
	},
	{
		heading: "Security",
		advice: "Stop a stolen machine if you can, and look at what it has written since. " +
			"Do not put what must be erased into keys or the names of fields.",
		kind: "security",
	},
	{
		heading: "Documents that grow",
		advice: "A document keeps its claims until the next epoch, and some marks for good. " +
			"One that is very busy, or that many depots add to, gets slow and needs more memory. " +
			"To be rid of the marks, delete it and put it again.",
		bugs: []string{
			"busy-document-must-fit-in-memory-after-a-restart",
			"lost-claims-and-claimed-members-slow-a-document",
			"renewals-get-ever-slower-beside-increments-with-a-ttl",
			"removed-counters-and-claims-stay-for-ever",
			"merged-document-needs-unbounded-memory",
			"crashes-leave-totals-in-counters",
			"restart-judges-every-undecided-claim-before-it-answers",
		},
	},
	{
		heading: "Large returns and thin links",
		advice:  "These cost bytes or time, and most can miss the 60 s to converge.",
		bugs: []string{
			"backlog-of-claims-takes-over-60-s-to-converge",
			"deleted-documents-travel-though-nothing-changed",
			"scattered-writes-take-three-floors-to-converge",
			"steady-writes-outrun-a-thin-uplink",
			"thin-link-slows-a-geostationary-swarm",
			"expired-keys-travel-though-nothing-changed",
			"healthy-depot-is-stale-beside-a-thin-uplink",
			"long-queues-on-every-link-make-a-large-swarm-stale",
			"runs-wait-for-a-slow-vote",
			"list-of-a-depot-whose-tally-differs-is-refused-for-minutes",
		},
	},
	{
		heading: "Claims, deadlines and retries that race",
		advice: "Most take writes to one key at depots that are out of touch. " +
			"A write is then quarantined needlessly, stands when it should fall, or is listed wrongly. " +
			"Read the document and the entry before you retry it.",
		bugs: []string{
			"unreleased-lease-ousts-every-later-hold",
			"late-write-is-listed-once-its-epitaph-has-gone",
			"longer-deadline-gets-a-due-write-listed",
			"hidden-write-that-raced-a-deadline-lapses",
			"batch-is-torn-by-a-delete-that-follows-a-lost-takeover",
			"batch-is-torn-by-a-deadline-that-outlives-the-document-it-takes-over",
			"third-batch-lists-seen-increments-as-expired-if-the-two-before-it-lose",
			"claim-outlasts-the-first-of-two-provisional-removals",
			"claim-outlasts-a-batch-that-lost-stood-and-lost-again",
			"batches-fall-with-an-earlier-delete-of-their-key",
			"summed-increments-that-lose-are-on-no-depots-list",
			"removed-increment-shows-in-place-of-a-slow-clocks-set",
			"set-misses-an-increment-that-a-racing-put-took-from-a-deleted-document",
			"withdrawal-takes-a-final-entry-off-the-list",
			"epoch-overrules-the-discard-of-a-lost-claim",
			"expired-hold-ousts-an-edit-after-a-lost-batch",
			"write-to-an-expired-key-revives-a-lost-batch",
			"lapsed-counter-cannot-be-retried-until-an-epoch",
			"two-depots-retries-by-filter-bring-back-a-removed-value",
			"claim-is-refused-once-a-defended-creation-has-lost",
			"compaction-drops-the-empty-entry-of-a-retry-that-fell-and-stood-again",
			"compaction-drops-the-expired-entry-of-a-write-that-took-a-deadline-away",
			"depot-does-not-show-its-own-claim-while-a-lost-batch-waits",
			"late-edit-of-a-released-claim-is-listed-as-deleted",
			"overwritten-value-still-shows-at-a-lagging-depot-if-six-depots-write-the-field",
			"retry-of-a-second-lost-put-brings-back-a-counters-object-empty",
			"withdrawn-member-stays-hidden-once-the-value-that-beat-it-is-replaced",
		},
	},
	{
		heading: "Wrong clocks",
		advice:  "A hold can end early or late, and one that ends early can be granted again. Keep every depot's clock set.",
		bugs: []string{
			"clock-error-below-a-round-trip-shortens-a-ttl",
			"hold-ends-early-when-a-third-depot-breaks-a-tie-with-a-slow-clock",
			"home-whose-clock-stood-still-grants-its-live-holds-again-when-its-link-returns",
			"others-grant-the-live-holds-of-a-depot-whose-clock-stood-still-as-it-returns",
			"new-holds-last-minutes-too-long-after-two-clock-errors-are-put-right",
			"put-over-a-shown-hold-loses-as-a-slow-clock-is-mended",
			"two-slow-boots-make-right-depots-show-expired-holds",
		},
	},
	{
		heading: "Failing disks",
		advice:  "Each takes a disk that is damaged or full.",
		bugs: []string{
			"feed-cursor-from-a-failing-disk-dies-at-restart",
			"given-up-write-that-raced-nothing-is-quarantined",
			"lost-delete-lists-part-of-a-batch",
			"damaged-depot-denies-a-zone-write-that-it-had-acknowledged",
			"digest-misses-an-orphan-whose-creation-is-given-up",
			"verify-misses-a-lost-file-after-a-crash",
			"verify-passes-a-missing-spool",
			"keeper-is-named-and-leaves-again-and-again",
		},
	},
	{
		heading: "Few voters",
		advice: "In a small swarm, compaction can stop until an operator acts. " +
			"Remove a lost depot at once, and see [the runbook](runbooks/no-quorum.md).",
		bugs: []string{
			"newcomer-lost-before-its-seat-stops-compaction",
			"merely-restarted-voter-and-lost-newcomers-stay-stale",
			"restarted-sole-voter-waits-for-a-member-with-no-vote",
		},
	},
	{
		heading: "Older releases",
		advice:  "Finish an upgrade before you use its new features.",
		bugs: []string{
			"unheard-batch-of-an-older-release-is-torn-by-a-zone",
			"rule-does-not-wait-for-a-site-that-went-back-a-release",
			"write-after-a-retry-is-refused-during-the-upgrade-from-format-8",
			"deleted-increment-comes-back-with-its-original-in-format-8",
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
		if c.kind == b.Kind || slices.Contains(c.bugs, b.Name) {
			return c
		}
	}
	return otherCauses
}

// byCause gives each bug a line, under its cause and the advice for that.
func byCause(open []Bug, line func(Bug) string) string {
	lists := map[string]string{}
	for _, b := range open {
		lists[causeOf(b).heading] += line(b)
	}
	var sections []string
	for _, c := range slices.Concat(causes, []cause{otherCauses, limits}) {
		if list := lists[c.heading]; list != "" {
			sections = append(sections, "## "+c.heading+"\n\n"+c.advice+"\n\n"+list)
		}
	}
	return strings.Join(sections, "\n")
}

// knownIssues has the advice for each cause. Bugs of ranks 1 and 2 also say who is exposed.
func knownIssues(open []Bug) string {
	return byCause(open, func(b Bug) string {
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

// inBrief is the README's list. It names the bugs that lose data or concern security, and counts the rest.
func inBrief(open []Bug) string {
	var list strings.Builder
	var others, wrong, limits int
	for _, b := range open {
		switch {
		case b.Kind == "lost data" || b.Kind == "security":
			fmt.Fprintf(&list, "- [%s](journal/bugs/%s.md) (**%s**).\n", b.Title, b.Name, b.Kind)
		case b.Limit:
			limits++
		case b.Kind == "wrong answer":
			wrong++
			fallthrough
		default:
			others++
		}
	}
	return fmt.Sprintf("%s\nAnother %d bugs are open, of which %d give wrong answers. %d more are limits that no program can remove.\n", &list, others, wrong, limits)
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
