package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

func backupCommand() *cobra.Command {
	cmd := clientCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a running node to a file",
		Long: `Copy a running node, as it is at one moment, to a file; - is standard output.
The copy has conflicts, the quarantine, and writes that have reached no other depot.
The node also fetches every other depot's superseded values for it. A depot
fetches every file too, so a keeper is the quickest. A leaf adds only those that it has.
FILE is replaced only once the new copy is checked and durable.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, c *call) error {
		if c.args[0] == "-" {
			summary, err := download(ctx, c, c.binary)
			c.warnOfLacks(summary)
			return err
		}
		var summary backup.Summary
		err := replaceFile(c.args[0], func(file io.Writer) (err error) {
			summary, err = download(ctx, c, file)
			return err
		})
		if err != nil {
			return err
		}
		return c.summarise("backed up", summary)
	})
	cmd.ValidArgsFunction = nil // complete file names
	return cmd
}

// download copies a backup to out, and checks it on the way.
func download(ctx context.Context, c *call, out io.Writer) (backup.Summary, error) {
	in, pipe := io.Pipe()
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		pipe.CloseWithError(c.node.Backup(ctx, pipe))
	}()
	summary, err := backup.Check(io.TeeReader(c.meter(ctx, in), out))
	cancel()
	in.Close()
	<-done
	return summary, err
}

// replaceFile gives a private file its name only once it is whole and durable.
func replaceFile(name string, fill func(io.Writer) error) error {
	dir, err := os.Open(filepath.Dir(name))
	if err != nil {
		return err
	}
	defer dir.Close()
	if info, err := os.Stat(name); err == nil && !info.Mode().IsRegular() {
		return usagef("%s is not a plain file; to write to a device or a pipe, give - and redirect it", name)
	}
	file, err := os.CreateTemp(dir.Name(), filepath.Base(name)+".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(fill(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), name); err != nil {
		return err
	}
	return dir.Sync()
}

func restoreCommand() *cobra.Command {
	cmd := folderCommand(&cobra.Command{
		Use:   "restore --data DIR FILE",
		Short: "Fill an empty data folder from a backup",
		Long: `Fill an empty data folder from a backup; - is standard input. Any depot of the
swarm may start on it, new or old, and fetches only what has changed since.
It answers no client until it has caught up, unless given --join-without-majority.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, c *call, dataDir string) error {
		return c.withBackup(ctx, "restored", func(in io.Reader) (backup.Summary, error) { return node.Restore(ctx, dataDir, in) })
	})
	require(cmd, "data")
	return cmd
}

// openBackup unpacks the backup in a file, or on standard input.
func (c *call) openBackup(ctx context.Context, name string) (*node.Backup, error) {
	in, err := openInput(name, c.stdin)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	signal.Ignore(syscall.SIGPIPE) // which would end the process before it could remove the unpacked files
	return node.OpenBackup(ctx, c.meter(ctx, in))
}

// withBackup runs use on the backup that the argument names.
func (c *call) withBackup(ctx context.Context, done string, use func(io.Reader) (backup.Summary, error)) error {
	in, err := openInput(c.args[0], c.stdin)
	if err != nil {
		return err
	}
	defer in.Close()
	summary, err := use(c.meter(ctx, in))
	if err != nil {
		return err
	}
	return c.summarise(done, summary)
}

func (c *call) summarise(done string, s backup.Summary) error {
	c.warnOfLacks(s)
	e := view.APIEpoch(s.Epoch)
	result, files := map[string]any{"epoch": e, "changes": s.Changes, "lacks": append([]string{}, s.Lacks...)}, ""
	if s.Files+s.FilesLacking > 0 {
		result["files"], result["lacks_files"], files = s.Files, s.FilesLacking, fmt.Sprintf(", with %d files", s.Files)
	}
	return c.result(result, "%s epoch %s and %d later changes%s", done, epochName(e), s.Changes, files)
}

func (c *call) warnOfLacks(s backup.Summary) {
	if s.FilesLacking > 0 {
		c.notef("warning: the backup lacks the bytes of %d files. No site in touch had them, or they were still on their way, or this is a leaf, which fetches none", s.FilesLacking)
	}
	if len(s.Lacks) > 0 {
		c.notef("warning: the backup lacks superseded values of %s, or lapsed ones: no depot that has them was in touch, or they had yet to be listed", someNames(s.Lacks))
	}
}

// folderCommand is command, with the flag for a stopped node's folder.
func folderCommand(cmd *cobra.Command, run func(ctx context.Context, c *call, dataDir string) error) *cobra.Command {
	dataDir := cmd.Flags().String("data", "", "the node's data `folder`")
	return command(cmd, func(ctx context.Context, c *call) error { return run(ctx, c, *dataDir) })
}

// meteredReader says now and then how much it has read, and can be interrupted.
type meteredReader struct {
	ctx   context.Context
	in    io.Reader
	call  *call
	bytes int64
	last  time.Time
}

func (c *call) meter(ctx context.Context, in io.Reader) io.Reader {
	return &meteredReader{ctx: ctx, in: in, call: c, last: time.Now()}
}

func (m *meteredReader) Read(p []byte) (int, error) {
	if err := m.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := m.in.Read(p)
	m.bytes += int64(n)
	if time.Since(m.last) >= progressEvery {
		m.last = time.Now()
		m.call.notef("%.0f MB so far", float64(m.bytes)/1e6)
	}
	return n, err
}
