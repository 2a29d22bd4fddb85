package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/quickjson"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
)

const (
	// importBatchBytes keeps each batch short enough not to hold up other writers.
	importBatchBytes = 256 << 10
	longestTTL       = time.Duration(math.MaxInt64)
	progressEvery    = 2 * time.Second
)

func exportCommand() *cobra.Command {
	var from string
	cmd := clientCommand(&cobra.Command{
		Use:   "export [PREFIX]",
		Short: `Print documents, one {"key", "doc"} a line`,
		Long: `Print documents, one {"key", "doc"} a line, as import and init --import read them.
One that has a deadline also has "expires", and one that a merge has taken past
the size limit has "oversized".
Conflicts and quarantine entries are left out, and writes made meanwhile may
or may not show. For an exact copy of a node, use backup.`,
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		scan := c.node.ScanPage
		if from != "" {
			backup, err := c.openBackup(ctx, from)
			if err != nil {
				return err
			}
			defer backup.Close()
			scan = backup.Scan
		}
		out := bufio.NewWriterSize(c.verbatim(), 256<<10)
		done := progress{call: c, verb: "exported", last: time.Now()}
		for doc, err := range allDocs(ctx, c, c.optional(0, ""), scan) {
			if err == nil {
				oversized := isOversized(doc.Doc)
				if oversized {
					c.notef("%q is past the size limit, so only init --import can load it as it is", doc.Key)
				}
				err = printExported(out, importer.Document{Oversized: oversized, Key: doc.Key, Doc: doc.Doc, Expires: doc.Expires})
			}
			if err != nil {
				return err
			}
			done.add(1)
		}
		return out.Flush()
	})
	cmd.Flags().StringVar(&from, "from", "", "read this backup `file`, and no node; it is unpacked in the temporary folder")
	return cmd
}

// printExported copies the document as the node sent it, which is compact. To encode it would be to read it all again.
func printExported(out *bufio.Writer, d importer.Document) error {
	if d.Oversized || d.Expires != nil {
		return printBulk(out, d)
	}
	key, err := quickjson.Marshal(d.Key)
	if err == nil {
		_, err = fmt.Fprintf(out, `{"key":%s,"doc":%s}`+"\n", key, []byte(d.Doc))
	}
	return err
}

func addFormFlags(cmd *cobra.Command, form *importer.Form) {
	cmd.Flags().StringVar(&form.Key, "key", "", "take each record, of JSON or CSV, as a document, with a key by this `pattern`, such as 'manifest/{id}'")
	cmd.Flags().StringVar(&form.Decimal, "decimal", "", "the `mark` that numbers have in CSV, . or ,")
	cmd.Flags().BoolVar(&form.AllRows, "all-rows", false, "take rows of CSV for records even if they look like totals, another table's header or a footer, or cut short")
	cmd.Flags().StringArrayVar(&form.Text, "text", nil, "keep this `column` of CSV as text, even where it looks like a number; may be repeated")
}

func importCommand() *cobra.Command {
	var form importer.Form
	cmd := clientCommand(&cobra.Command{
		Use:   "import [FILE]",
		Short: "Put documents from a file of JSON or CSV",
		Long: `Put documents from a file, or standard input, with one {"key", "doc"} a line.
They may also be pretty-printed or in one array, and the file may be gzipped.
With --key each record is itself a document, and the file may be CSV.
A document may have a "ttl", or "expires"; it is skipped if that time has passed
by the node's clock.
The whole file is checked first, in the temporary folder, so a bad line or a
repeated key writes nothing. The documents then go in batches, in key order;
after a failure it is safe to run the command again.
To load a new swarm, init --import is much faster.`,
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		if err := form.Check(); err != nil {
			return usageError{err}
		}
		in, err := openInput(c.optional(0, "-"), c.stdin)
		if err != nil {
			return err
		}
		defer in.Close()
		form.Unended = func(d importer.Document) {
			fmt.Fprintf(c.stderr, "The file stops in line %d, with no line end. If it was cut short, so is the last value of %q.\n", d.Line, d.Key)
		}
		file, err := checkedImport(ctx, form, in)
		if err != nil {
			return fmt.Errorf("nothing was imported: %w", err)
		}
		defer file.Close()
		done := progress{call: c, verb: "imported", last: time.Now()}
		var leftOut []string
		clock := nodesClock(ctx, c)
		urgent, err := urgentPrefixes(ctx, c)
		if err != nil {
			return fmt.Errorf("nothing was imported: %w", err)
		}
		expired, err := inBatches(withoutOversized(file.All, func(d importer.Document) error {
			settled, err := needsNoWrite(ctx, c, d, clock)
			if !settled {
				leftOut = append(leftOut, d.Key)
			}
			return err
		}), clock, urgent, func(edits []api.Edit) error {
			if _, err := c.node.Batch(ctx, edits); err != nil {
				return err
			}
			done.add(len(edits))
			return nil
		})
		if err != nil {
			return fmt.Errorf("import stopped after the first %d documents in key order: %w", done.count, err)
		}
		if expired > 0 {
			c.notef("skipped %d documents whose deadlines have passed", expired)
		}
		if len(leftOut) > 0 {
			return api.Errorf(api.CodeTooLarge, "imported %d documents, and left out %d that a merge had taken past the size limit: %.300q. "+
				"Shrink those and import them, or load a new swarm with init --import", done.count, len(leftOut), leftOut)
		}
		return c.result(map[string]int{"imported": done.count}, "imported %d documents", done.count)
	})
	addFormFlags(cmd, &form)
	cmd.ValidArgsFunction = nil // complete file names
	return cmd
}

// checkedImport reads a whole file, and refuses what the node would.
func checkedImport(ctx context.Context, form importer.Form, in io.Reader) (*importer.File, error) {
	dir, err := os.MkdirTemp("", "tideline-import-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir) // the sorted files have no names
	scratch, unlock, err := vfs.OS(dir)
	if err != nil {
		return nil, err
	}
	defer unlock.Close()
	file, err := form.Sort(ctx, scratch, in)
	if err != nil {
		return nil, err
	}
	for d, err := range file.All {
		if err == nil {
			if _, bad := crdt.ParseEdit(crdt.Put, d.Doc); bad != nil && !(d.Oversized && errors.Is(bad, crdt.ErrTooLarge)) {
				err = importer.BadLine(d.Line, fmt.Errorf("%q: %w", d.Key, bad))
			}
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			file.Close()
			return nil, err
		}
	}
	return file, nil
}

// nodesClock tells the time as the node does, since this machine's may be wrong. It asks once, when first used.
func nodesClock(ctx context.Context, c *call) func() (time.Time, error) {
	ahead := sync.OnceValues(func() (time.Duration, error) {
		status, err := c.node.Status(ctx)
		if err == nil && status.Time.IsZero() {
			err = errors.New("the node does not know the time, so it cannot take deadlines; see its alarms")
		}
		return time.Until(status.Time), err
	})
	return func() (time.Time, error) {
		by, err := ahead()
		return time.Now().Add(by), err
	}
}

// withoutOversized sets aside the documents that no write can carry, so that they keep no others out.
func withoutOversized(all iter.Seq2[importer.Document, error], setAside func(importer.Document) error) iter.Seq2[importer.Document, error] {
	return func(yield func(importer.Document, error) bool) {
		for d, err := range all {
			if err == nil && d.Oversized && isOversized(d.Doc) { // an operator may have shrunk it
				if err = setAside(d); err == nil {
					continue
				}
			}
			if !yield(d, err) {
				return
			}
		}
	}
}

func isOversized(doc []byte) bool {
	// Each field has a colon, and the names above it are shorter than the document. So most documents need no parsing.
	if len(doc) <= crdt.SparePrefixBytes/max(1, bytes.Count(doc, []byte(":"))) {
		return false
	}
	_, err := crdt.ParseEdit(crdt.Put, doc)
	return errors.Is(err, crdt.ErrTooLarge)
}

// needsNoWrite reports that a document has expired, or that the node has it just as it is.
func needsNoWrite(ctx context.Context, c *call, d importer.Document, clock func() (time.Time, error)) (bool, error) {
	if d.Expires != nil {
		if now, err := clock(); err != nil || !d.Expires.After(now) {
			return true, err
		}
	}
	has, _, err := c.node.Get(ctx, d.Key)
	if api.CodeOf(err) == api.CodeNotFound {
		return false, nil
	}
	sameDeadline := has.Expires == d.Expires || has.Expires != nil && d.Expires != nil && has.Expires.Equal(*d.Expires)
	return sameDeadline && d.TTL == "" && bytes.Equal(has.Doc, d.Doc), err
}

func urgentPrefixes(ctx context.Context, c *call) (share.Prefixes, error) {
	status, err := c.node.Status(ctx)
	if err != nil || status.Leaf == nil || status.Leaf.Urgent == nil {
		return nil, err
	}
	return status.Leaf.Urgent.Prefixes, nil
}

// inBatches hands on the lines of an export as batches of puts.
// It counts those that it leaves out, because they have expired.
func inBatches(lines iter.Seq2[importer.Document, error], clock func() (time.Time, error), urgent share.Prefixes, send func([]api.Edit) error) (expired int, err error) {
	var docs []importer.Document
	size := 0
	flush := func() (err error) {
		var now time.Time
		if slices.ContainsFunc(docs, func(d importer.Document) bool { return d.Expires != nil }) {
			if now, err = clock(); err != nil { // only now, since reading may have taken long
				return err
			}
		}
		edits := putsOf(docs, now)
		expired += len(docs) - len(edits)
		docs, size = docs[:0], 0
		if len(edits) == 0 {
			return nil
		}
		return send(edits)
	}
	for d, err := range lines {
		if err != nil {
			return expired, err
		}
		// A batch has one home, and must be small enough to be forwarded there. At a leaf, all its keys are urgent or none is.
		zone := api.ZoneOf(d.Key)
		if len(docs) > 0 && (zone != api.ZoneOf(docs[0].Key) || zone != "" && len(d.Doc) > importBatchBytes || urgent.Has(d.Key) != urgent.Has(docs[0].Key)) {
			if err := flush(); err != nil {
				return expired, err
			}
		}
		docs = append(docs, d)
		size += len(d.Key) + len(d.Doc)
		if size >= importBatchBytes || len(docs) == api.MaxBatchEdits {
			if err := flush(); err != nil {
				return expired, err
			}
		}
	}
	err = flush()
	return expired, err
}

// putsOf gives each document that is still live the time that it has left.
func putsOf(docs []importer.Document, now time.Time) (edits []api.Edit) {
	for _, d := range docs {
		left, live := d.TimeLeft(now)
		if !live {
			continue
		}
		edit := api.Edit{Op: api.Put, Key: d.Key, Doc: d.Doc}
		if left > 0 {
			edit.TTL = api.TTL(fmt.Sprint(min(left, longestTTL.Milliseconds()), "ms"))
		}
		edits = append(edits, edit)
	}
	return edits
}

// progress counts documents, and now and then says how many.
type progress struct {
	call  *call
	verb  string
	count int
	last  time.Time
}

func (p *progress) add(n int) {
	p.count += n
	if time.Since(p.last) >= progressEvery {
		p.last = time.Now()
		p.call.notef("%s %d documents so far", p.verb, p.count)
	}
}
