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
		heading: "Stale depots",
		advice: "A depot that is cut off goes by what it has heard. " +
			"Run the sink beside a well-connected depot, and have a Redis client ask `TIDELINE.VIEW`.",
		bugs: []string{
			"sink-deletes-a-renewed-holds-row-in-a-short-outage",
			"sink-deletes-a-renewed-hold-at-a-stale-older-depot",
			"sink-deletes-a-row-for-a-move-that-loses",
			"redis-reply-does-not-name-its-view",
		},
	},
	{
		heading: "Revocations that are not heard",
		advice: "A depot that has been shut out can still get documents in through another node. " +
			"Stop the stolen machine if you can, and look at what it has written since.",
		bugs: []string{
			"cut-off-depot-passes-on-a-revoked-depots-writes",
			"revoked-depots-documents-get-in-through-a-leaf-that-edits-one",
		},
	},
	{
		heading: "Erased data that stays",
		advice:  "Deleted values, the names of removed fields or expired keys stay on disks and in new backups, though no read shows them.",
		bugs: []string{
			"deleted-document-stays-in-backups-after-a-retry",
			"overwritten-value-stays-in-backups-after-two-retries",
			"removed-fields-names-stay-in-backups",
			"expired-keys-travel-though-nothing-changed",
		},
	},
	{
		heading: "Documents that grow",
		advice: "A document keeps its claims until the next epoch, and some marks for good. " +
			"One that is very busy, or that many depots add to, gets slow and needs more memory. " +
			"To be rid of the marks, delete it and put it again.",
		bugs: []string{
			"spent-claims-stall-a-cut-off-depots-busy-totals",
			"busy-document-must-fit-in-memory-after-a-restart",
			"lost-claims-and-claimed-members-slow-a-document",
			"renewals-get-ever-slower-beside-increments-with-a-ttl",
			"removed-counters-and-claims-stay-for-ever",
			"merged-document-needs-unbounded-memory",
			"crashes-leave-totals-in-counters",
		},
	},
	{
		heading: "Large returns and thin links",
		advice:  "These cost bytes or time, and most can miss the 60 s to converge.",
		bugs: []string{
			"another-depots-backlog-keeps-a-new-disk-shut",
			"link-never-recovers-behind-a-576-byte-tunnel",
			"backlog-of-claims-takes-over-60-s-to-converge",
			"deleted-documents-travel-though-nothing-changed",
			"homecoming-stalls-when-a-stayer-is-cut-off",
			"many-small-shards-outlast-the-minute",
			"overloaded-swarm-does-not-compact",
			"scattered-writes-take-three-floors-to-converge",
			"steady-writes-outrun-a-thin-uplink",
			"return-waits-40-s-before-its-homecoming",
			"site-of-two-on-a-thin-uplink-holds-up-every-epoch",
			"thin-link-slows-a-geostationary-swarm",
		},
	},
	{
		heading: "Claims, deadlines and retries that race",
		advice: "Each takes writes to one key at depots that are out of touch. " +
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
			"fold-changes-an-empty-documents-version",
			"compaction-gives-an-empty-expired-entry-a-ttl",
			"move-to-format-10-drops-an-empty-expired-entry",
			"epoch-lists-an-empty-entry-for-a-retry-whose-twin-was-overwritten",
			"removed-increment-shows-in-place-of-a-slow-clocks-set",
			"set-misses-an-increment-that-a-racing-put-took-from-a-deleted-document",
			"epoch-brings-back-a-removed-increment-after-a-lost-delete",
			"epoch-brings-back-an-increment-that-a-retried-set-had-taken",
			"withdrawal-takes-a-final-entry-off-the-list",
			"epoch-overrules-the-discard-of-a-lost-claim",
			"expired-hold-ousts-an-edit-after-a-lost-batch",
			"write-to-an-expired-key-revives-a-lost-batch",
		},
	},
	{
		heading: "Late grants after a take-over",
		advice:  "The quarantine entry does not say all that the old home did. Compare it with the document, and make the change by hand.",
		bugs: []string{
			"late-removal-of-a-field-is-in-no-list",
			"retry-of-a-late-increment-erases-the-successors-increments",
			"late-confirmation-of-a-hold-still-expires-after-its-retry",
		},
	},
	{
		heading: "Lapsed and superseded values",
		advice:  "Look at each entry before you retry it, and do not retry by filter.",
		bugs: []string{
			"cancelled-booking-is-listed-as-lapsed-once-its-key-is-reused",
			"restart-after-a-homecoming-leaves-overwritten-values-listed",
			"lapsed-counter-cannot-be-retried-until-an-epoch",
		},
	},
	{
		heading: "Repeats after a lost disk",
		advice:  "A replaced disk has forgotten its idempotency keys. Stop a depot's clients before you replace it.",
		bugs: []string{
			"client-counts-twice-at-a-new-disk-that-has-restarted",
			"go-client-on-a-used-connection-counts-twice-after-a-lost-disk",
		},
	},
	{
		heading: "The commands",
		advice:  "Keep the source file or folder until you have checked the result.",
		bugs: []string{
			"csv-import-stores-totals-after-its-own-advice",
			"csv-import-files-a-second-tables-cells-under-the-firsts-names",
			"export-through-a-pipe-commands-the-terminal",
			"verify-passes-a-missing-permit",
			"verify-passes-a-missing-spool",
			"refound-beyond-tells-a-later-survivor-that-it-has-forked",
			"carry-over-doubles-a-lapsed-counter-that-both-sides-retried",
		},
	},
	{
		heading: "Wrong clocks",
		advice: "A document can expire early. " +
			"Its values are then listed as lapsed. " +
			"Keep every depot's clock set.",
		bugs: []string{
			"clock-error-below-a-round-trip-shortens-a-ttl",
		},
	},
	{
		heading: "Leaves",
		advice:  "Each takes a leaf with urgent prefixes, or with only some of the keys.",
		bugs: []string{
			"wider-feed-ends-without-an-earlier-urgent-write",
			"partial-leaf-refuses-its-edit-of-a-dead-upstreams-document",
			"token-list-at-a-partial-leaf-is-empty",
		},
	},
	{
		heading: "Failing disks",
		advice:  "Each takes damage to every copy of a write at its depot, or a restart while the disk is full or takes no writes.",
		bugs: []string{
			"feed-cursor-from-a-failing-disk-dies-at-restart",
			"given-up-write-that-raced-nothing-is-quarantined",
			"lost-delete-lists-part-of-a-batch",
			"alarm-does-not-count-writes-that-damage-took",
		},
	},
	{
		heading: "Few voters",
		advice: "In a small swarm, compaction can stop until an operator acts. " +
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
