package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
)

const (
	// importBatchBytes keeps each batch short enough not to hold up other writers.
	importBatchBytes = 256 << 10
	longestTTL       = time.Duration(math.MaxInt64)
	progressEvery    = 2 * time.Second
)

func exportCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "export [PREFIX]",
		Short: `Print documents, one {"key", "doc"} a line`,
		Long: `Print documents, one {"key", "doc"} a line, as import and init --import read them.
One that has a deadline also has "expires".
Conflicts and quarantine entries are left out, and writes made meanwhile may
or may not show. For an exact copy of a node, use backup.`,
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		out := bufio.NewWriter(c.stdout)
		done := progress{call: c, verb: "exported", last: time.Now()}
		for doc, err := range c.node.Scan(ctx, c.optional(0, "")) {
			if err == nil {
				err = printJSON(out, importer.Document{Key: doc.Key, Doc: doc.Doc, Expires: doc.Expires})
			}
			if err != nil {
				return err
			}
			done.add(1)
		}
		return out.Flush()
	})
}

func importCommand() *cobra.Command {
	cmd := clientCommand(&cobra.Command{
		Use:   "import [FILE]",
		Short: `Put documents from a file with one {"key", "doc"} a line`,
		Long: `Put documents from a file, or standard input, with one {"key", "doc"} a line.
A line may have "expires", which the document then keeps; it is skipped if that
time has passed by the node's clock.
They go in batches; after a failure it is safe to run the command again.
To load a new swarm, init --import is much faster.`,
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		in, err := openInput(c.optional(0, "-"), c.stdin)
		if err != nil {
			return err
		}
		defer in.Close()
		done := progress{call: c, verb: "imported", last: time.Now()}
		expired, err := inBatches(in, nodesClock(ctx, c), func(edits []api.Edit) error {
			if _, err := c.node.Batch(ctx, edits); err != nil {
				return err
			}
			done.add(len(edits))
			return nil
		})
		if err != nil {
			return fmt.Errorf("import stopped after %d documents: %w", done.count, err)
		}
		if expired > 0 {
			c.notef("skipped %d documents whose deadlines have passed", expired)
		}
		return c.result(map[string]int{"imported": done.count}, "imported %d documents", done.count)
	})
	cmd.ValidArgsFunction = nil // complete file names
	return cmd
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

// inBatches reads the lines of an export, and hands them on as batches of puts.
// It counts those that it leaves out, because they have expired.
func inBatches(in io.Reader, clock func() (time.Time, error), send func([]api.Edit) error) (expired int, err error) {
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
	for d, err := range importer.Read(in) {
		if err != nil {
			return expired, err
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
