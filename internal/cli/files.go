package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func fileCommand() *cobra.Command {
	list := clientCommand(&cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List the files' descriptions, and fetch no bytes",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		return printList(c, c.node.Files(ctx, c.optional(0, "")), "KEY\tSIZE\tFROM\tTIME\tUPLOAD\tCONFLICTS", func(f api.File) []string {
			var conflicts []string
			for _, lost := range f.Conflicts {
				conflicts = append(conflicts, lost.Upload)
			}
			return []string{f.Key, byteCount(f.Size), f.Node, f.Time.Format(time.RFC3339), f.Upload, someNames(conflicts)}
		})
	})
	return parentCommand("file", "Store photos, scans and other files, which travel only to their keepers and readers", putFileCommand(), getFileCommand(), list, deleteFileCommand())
}

func putFileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "put KEY FILE",
		Short:   "Upload a file of up to 1 GiB; - is standard input",
		Example: "  tideline file put visit/7/photo.jpg photo.jpg --copies 2",
		Args:    cobra.ExactArgs(2),
	}
	terms := addWriteTerms(cmd.Flags())
	clientCommand(cmd, func(ctx context.Context, c *call) error {
		content := c.stdin
		if c.args[1] != "-" {
			file, err := os.Open(c.args[1])
			if err != nil {
				return usagef("%w", err)
			}
			defer file.Close()
			if info, err := file.Stat(); err == nil && info.IsDir() {
				return usagef("%s is a folder", c.args[1])
			}
			content = file
		}
		r, err := c.node.PutFile(ctx, c.args[0], content, terms.options()...)
		if err != nil {
			return err
		}
		return cmp.Or(c.result(r, "uploaded %s as %s, with SHA-256 %s", byteCount(r.Size), r.Upload, r.SHA256), terms.check(r.Copies))
	})
	cmd.ValidArgsFunction = nil // complete file names
	return cmd
}

func getFileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get KEY [FILE]",
		Short: "Download a file, by default to standard output",
		Long:  "Download a file, by default to standard output. It waits while the node fetches the bytes. FILE is replaced only once they are all there, and checked.",
		Args:  cobra.RangeArgs(1, 2),
	}
	upload := cmd.Flags().String("upload", "", "get this `upload`, such as one of the file's conflicts")
	clientCommand(cmd, func(ctx context.Context, c *call) error {
		var file api.File
		fill := func(w io.Writer) (err error) {
			file, err = c.node.GetUpload(ctx, c.args[0], *upload, w)
			return err
		}
		if c.optional(1, "-") == "-" {
			return fill(c.binary)
		} else if err := replaceFile(c.args[1], fill); err != nil {
			return err
		}
		return c.result(map[string]any{"upload": file.Upload, "sha256": file.SHA256, "size": file.Size}, "downloaded %s", byteCount(file.Size))
	})
	cmd.ValidArgsFunction = nil // complete file names
	return cmd
}

func deleteFileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete KEY",
		Short: "Erase a file from every keeper and cache",
		Args:  cobra.ExactArgs(1),
	}
	upload := cmd.Flags().String("upload", "", "erase only this `upload`, such as one of the file's conflicts")
	terms := addWriteTerms(cmd.Flags())
	return clientCommand(cmd, func(ctx context.Context, c *call) error {
		opts := terms.options()
		if cmd.Flags().Changed("upload") { // an unset shell variable must not select them all
			opts = append(opts, client.OnlyUpload(*upload))
		}
		r, err := c.node.DeleteFile(ctx, c.args[0], opts...)
		if err != nil {
			return err
		}
		return cmp.Or(printReceipt(c, r), terms.check(r.Copies))
	})
}

func describeFiles(f *api.FileStatus) string {
	text := fmt.Sprintf("%d held, and %d cached in %s", f.Held, f.Cached, byteCount(f.CachedBytes))
	if f.Awaited > 0 {
		text += fmt.Sprintf("; %d awaited", f.Awaited)
	}
	return text + "; the keepers are " + someNames(f.Keepers)
}
