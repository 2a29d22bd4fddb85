package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/cli/revert"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

const (
	// revertRound is how many documents are saved with one sync, and revertWriters how many are then written at once.
	revertRound   = 256
	revertWriters = 32
	// skipped is the action of a document that changed between the plan and the write.
	skipped revert.Action = "skipped"
)

// reversion is one run of revert.
type reversion struct {
	*call
	mistake            revert.Mistake
	from, prefix, save string
	yes                bool

	out    *bufio.Writer
	saved  *os.File
	round  []plannedDoc
	counts map[revert.Action]int

	// here is the depot that is written to, now its clock, and began the epoch that it was first on.
	here  string
	now   func() (time.Time, error)
	began uint64
	// superseded and written are by key.
	superseded map[string][]api.OutcomeValue
	written    map[string]revert.Written
}

var errSkipped = errors.New("some documents changed meanwhile, or their home is away")

type plannedDoc struct {
	live    *api.Doc
	edit    api.Edit
	written revert.Written
}

func revertCommand() *cobra.Command {
	var r reversion
	cmd := clientCommand(&cobra.Command{
		Use:   "revert --from BACKUP --node NAME --since TIME --until TIME [--prefix P] [--yes]",
		Short: "Undo what still shows of one depot's writes in a stretch of time",
		Long: `Undo what still shows of one depot's writes in a stretch of time.
Its fields get their values from a backup, and documents that it created go.
What others, or later writes, have changed stays. What cannot be told, such as
who deleted a document, added to a counter or wrote in a zone, is reported and left alone.

It only prints its plan, unless given --yes. It then saves each document to a file,
in the form that import reads, before it changes it, and skips one that has changed meanwhile.
The backup is unpacked in the temporary folder. Only --url is dialled.`,
		Example: "  tideline revert --from nightly.backup --node oslo --since 2027-01-08T09:00:00Z --until 2027-01-08T09:20:00Z --prefix manifest/",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, c *call) error {
		r.call, r.out, r.counts = c, bufio.NewWriter(c.stdout), map[revert.Action]int{}
		r.now, r.written = nodesClock(ctx, c), map[string]revert.Written{}
		err := r.run(ctx)
		if r.saved != nil {
			err = errors.Join(err, r.saved.Close())
		}
		return errors.Join(err, r.out.Flush())
	})
	flags, layouts := cmd.Flags(), []string{time.RFC3339}
	flags.StringVar(&r.from, "from", "", "a backup `file` from before the mistake")
	flags.StringVar(&r.mistake.Node, "node", "", "the `name` of the depot or leaf that took the writes")
	flags.TimeVar(&r.mistake.Since, "since", time.Time{}, layouts, "the `time` of the first, by that depot's clock, such as 2027-01-08T09:00:00Z")
	flags.TimeVar(&r.mistake.Until, "until", time.Time{}, layouts, "the `time` of the last")
	flags.StringVar(&r.prefix, "prefix", "", "look only at keys that begin so")
	flags.BoolVar(&r.mistake.NoOthers, "assume-no-others", false, "where an epoch has forgotten, take it that nobody else removed a field or renewed a deadline")
	flags.StringSliceVar(&r.mistake.Zones, "zone", nil, "undo every write of that time in the zone of this `name`, whichever depot took it")
	flags.BoolVar(&r.mistake.Leaves, "leaves", false, "also undo what the depot may have written for partial leaves")
	flags.BoolVar(&r.yes, "yes", false, "carry the plan out")
	flags.StringVar(&r.save, "save", "", "a new `file` for what is overwritten (default reverted-TIME.jsonl)")
	require(cmd, "from", "node", "since", "until")
	return cmd
}

func (r *reversion) run(ctx context.Context) error {
	if r.mistake.Until.Before(r.mistake.Since) {
		return usagef("--until is before --since")
	}
	roster, err := r.node.Members(ctx)
	if err != nil {
		return err
	}
	leaves, err := r.node.Leaves(ctx)
	if err != nil && api.CodeOf(err) != api.CodeNotFound { // a release that cannot list them has none
		return err
	}
	r.mistake.IsLeaf = slices.ContainsFunc(leaves, func(l api.Leaf) bool { return l.Name == r.mistake.Node })
	if !r.mistake.IsLeaf && !slices.ContainsFunc(roster, func(m api.Member) bool { return m.Name == r.mistake.Node }) {
		return usagef("--node: the swarm has no depot or leaf %q", r.mistake.Node)
	}
	backup, err := r.openBackup(ctx, r.from)
	if err != nil {
		return err
	}
	defer backup.Close()
	r.mistake.Unmarked = len(leaves) > 0 && backup.Format() < epoch.Format10
	if err := cmp.Or(r.checkSwarm(ctx, backup), r.checkZones(ctx, backup)); err != nil {
		return err
	}
	if err := r.lookAround(ctx, roster); err != nil {
		return err
	}
	r.notef("A value from the backup may be older than the one that the mistake replaced, which nothing remembers.")
	err = r.pass(ctx, backup)
	// What has been written can beat good writes, however the pass has ended.
	if failure := r.giveWay(context.WithoutCancel(ctx)); failure != nil {
		err = errors.Join(err, fmt.Errorf("look for writes that lost to the revert: %w; run the command again to list them", failure))
	}
	if err != nil {
		return err
	}
	return r.summarise()
}

func (r *reversion) pass(ctx context.Context, backup *node.Backup) error {
	var epoch uint64 // of the latest page
	scan := func(ctx context.Context, q api.Query) (api.Page, error) {
		if err := r.endRound(ctx); err != nil { // no condition tells of a put that changes nothing, so a plan must not grow old
			return api.Page{}, err
		}
		page, err := r.node.ScanPage(ctx, q)
		epoch = page.Epoch.Number
		return page, err
	}
	err := inStep(r.withAuthors(ctx, backup.Scan), r.withAuthors(ctx, scan), func(was, is *api.Doc) error {
		if is == nil {
			return r.take(ctx, was, r.mistake.Plan(was, nil))
		}
		live, err := r.live(is)
		if err == nil && was != nil && was.Expires != nil {
			live.Now, err = r.now()
		}
		if err != nil {
			return err
		}
		live.OnBackupsEpoch = epoch == backup.Epoch().Number
		return r.take(ctx, is, r.mistake.Plan(was, live))
	})
	if err != nil {
		return err
	}
	return r.endRound(ctx)
}

func (r *reversion) live(doc *api.Doc) (live *revert.Live, err error) {
	live = &revert.Live{Doc: doc, Superseded: r.superseded[doc.Key], Node: r.here}
	if doc.Expires != nil {
		live.Now, err = r.now()
	}
	return live, err
}

// checkZones refuses a zone that has been opened since the backup. That writes every document afresh, as a mistake might have.
func (r *reversion) checkZones(ctx context.Context, backup *node.Backup) error {
	if len(r.mistake.Zones) == 0 {
		return nil
	}
	zones, err := r.node.Homes(ctx)
	for _, name := range r.mistake.Zones {
		then, failure := backup.Zone(name)
		if err = cmp.Or(err, failure); err == nil && !slices.ContainsFunc(zones, func(z api.Zone) bool { return z.Name == name && z.Term == then.Term.Number() }) {
			return usagef("--zone: there is no zone %q, or it has been opened or taken over since the backup. To put documents back, see `tideline export --from`", name)
		}
	}
	return err
}

// checkSwarm refuses a backup that is known not to be this swarm's.
func (r *reversion) checkSwarm(ctx context.Context, backup *node.Backup) error {
	history, err := r.node.Epochs(ctx)
	its := view.APIEpoch(backup.Epoch())
	if slices.ContainsFunc(history, func(e api.Epoch) bool { return e.Number == its.Number && e.Hash != its.Hash }) {
		return usagef("--from: this is a backup of another swarm, which has its own epoch %d", its.Number)
	}
	return err
}

func (r *reversion) withAuthors(ctx context.Context, scan func(context.Context, api.Query) (api.Page, error)) iter.Seq2[api.Doc, error] {
	return allDocs(ctx, r.call, r.prefix, func(ctx context.Context, q api.Query) (api.Page, error) {
		q.Authors = true
		return scan(ctx, q)
	})
}

// inStep visits each key of two sorted lists once, with nil for the list that lacks it.
func inStep(old, live iter.Seq2[api.Doc, error], visit func(was, is *api.Doc) error) error {
	nextOld, stop := iter.Pull2(old)
	defer stop()
	was, err, more := nextOld()
	for is, failure := range live {
		for err = cmp.Or(err, failure); err == nil && more && was.Key < is.Key; was, err, more = nextOld() {
			if err := visit(new(was), nil); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
		var same *api.Doc
		if more && was.Key == is.Key {
			same = new(was)
			was, err, more = nextOld()
		}
		if err := visit(same, &is); err != nil {
			return err
		}
	}
	for ; err == nil && more; was, err, more = nextOld() {
		if err := visit(new(was), nil); err != nil {
			return err
		}
	}
	return err
}

func (r *reversion) take(ctx context.Context, doc *api.Doc, plan revert.Plan) error {
	if err := r.print(doc.Key, plan.Steps...); err != nil || plan.Edit == nil || !r.yes {
		return err
	}
	if r.round = append(r.round, plannedDoc{doc, *plan.Edit, plan.Written}); len(r.round) < revertRound {
		return nil
	}
	return r.endRound(ctx)
}

func (r *reversion) print(key string, steps ...revert.Step) error {
	for _, step := range steps {
		if err := r.printStep(key, step); err != nil {
			return err
		}
	}
	return nil
}

func (r *reversion) printStep(key string, step revert.Step) error {
	r.counts[step.Action]++
	if r.json {
		return printJSON(r.out, struct {
			Key string `json:"key"`
			revert.Step
		}{key, step})
	}
	line := fmt.Sprintf("%-8s %s", step.Action, printable(key))
	for _, part := range [][2]string{{"", printable(step.Field)}, {"now ", brief(step.Now)}, {"backup ", brief(step.Backup)}, {"lost ", brief(step.Lost)}, {"because ", step.Why}} {
		if part[1] != "" {
			line += "  " + part[0] + part[1]
		}
	}
	_, err := fmt.Fprintln(r.out, line)
	return err
}

// endRound makes each edit by itself, since those of a batch would fall together.
func (r *reversion) endRound(ctx context.Context) error {
	round := r.round
	if r.round = nil; len(round) == 0 {
		return nil
	}
	if err := r.keep(round); err != nil {
		return fmt.Errorf("save what would be overwritten: %w", err)
	}
	outcomes := make([]error, len(round))
	var writers errgroup.Group
	writers.SetLimit(revertWriters)
	for i, p := range round {
		writers.Go(func() error {
			_, outcomes[i] = r.node.Batch(ctx, []api.Edit{p.edit})
			return nil
		})
	}
	_ = writers.Wait() // none fails
	var failure error
	for i, err := range outcomes {
		key := round[i].edit.Key
		if concernsOneDocument(err) {
			err = r.print(key, revert.Step{Action: skipped, Why: err.Error()})
		} else if round[i].written.Any() && api.ZoneOf(key) == "" { // one that failed may have been made. Nothing races a grant
			r.written[key] = round[i].written
		}
		if err != nil && failure == nil {
			failure = fmt.Errorf("revert %q: %w; it is safe to run the command again", key, err)
		}
	}
	return failure
}

// concernsOneDocument reports whether a write was refused for a reason that need not stop the others.
func concernsOneDocument(err error) bool {
	return slices.Contains([]api.Code{
		api.CodePreconditionFailed, api.CodeConflict, api.CodeTooLarge, api.CodeRuleBroken, api.CodeHomeUnreachable, api.CodeHomeClosed,
	}, api.CodeOf(err))
}

func (r *reversion) keep(round []plannedDoc) (err error) {
	if r.saved == nil {
		r.save = cmp.Or(r.save, time.Now().UTC().Format("reverted-20060102T150405.000Z.jsonl"))
		if r.saved, err = os.OpenFile(r.save, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		dir, err := os.Open(filepath.Dir(r.save))
		if err != nil {
			return err
		}
		if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
			return err
		}
	}
	for _, p := range round {
		if err := printJSON(r.saved, importer.Document{Key: p.live.Key, Doc: p.live.Doc, Expires: p.live.Expires}); err != nil {
			return err
		}
	}
	return r.saved.Sync()
}

func (r *reversion) summarise() error {
	if err := r.out.Flush(); err != nil {
		return err
	}
	n := r.counts
	r.notef("%d to restore, %d to remove and %d to delete; %d kept, and %d that cannot be told.", n[revert.Restore], n[revert.Remove], n[revert.Delete], n[revert.Keep], n[revert.Unsure])
	switch {
	case !r.yes:
		r.notef("Nothing was changed. To carry this out, add --yes.")
	case r.saved != nil:
		r.notef("Done. The documents as they were are in %s.", r.save)
	}
	if n[skipped] > 0 {
		return fmt.Errorf("%w: %d were skipped, and the others were reverted", errSkipped, n[skipped])
	}
	return nil
}
