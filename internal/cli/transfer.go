package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
)

const (
	// importBatchBytes keeps each batch short enough not to hold up other writers.
	importBatchBytes = 256 << 10
	progressEvery    = 2 * time.Second
)

func exportCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "export [PREFIX]",
		Short: `Print documents, one {"key", "doc"} a line`,
		Long: `Print documents, one {"key", "doc"} a line, as import and init --import read them.
Conflicts and quarantine entries are left out, and writes made meanwhile may
or may not show. For an exact copy of a node, use backup.`,
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		out := bufio.NewWriter(c.stdout)
		done := progress{call: c, verb: "exported", last: time.Now()}
		for doc, err := range c.node.Scan(ctx, c.optional(0, "")) {
			if err == nil {
				err = printJSON(out, importer.Document{Key: doc.Key, Doc: doc.Doc})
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
		err = inBatches(in, func(edits []api.Edit) error {
			if _, err := c.node.Batch(ctx, edits); err != nil {
				return err
			}
			done.add(len(edits))
			return nil
		})
		if err != nil {
			return fmt.Errorf("import stopped after %d documents: %w", done.count, err)
		}
		return c.result(map[string]int{"imported": done.count}, "imported %d documents", done.count)
	})
	cmd.ValidArgsFunction = nil // complete file names
	return cmd
}

// inBatches reads the lines of an export, and hands them on as batches of puts.
func inBatches(in io.Reader, send func([]api.Edit) error) error {
	var edits []api.Edit
	size := 0
	for d, err := range importer.Read(in) {
		if err != nil {
			return err
		}
		edits = append(edits, api.Edit{Op: api.Put, Key: d.Key, Doc: d.Doc})
		size += len(d.Key) + len(d.Doc)
		if size >= importBatchBytes || len(edits) == api.MaxBatchEdits {
			if err := send(edits); err != nil {
				return err
			}
			edits = edits[:0]
			size = 0
		}
	}
	if len(edits) == 0 {
		return nil
	}
	return send(edits)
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
