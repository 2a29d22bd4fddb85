package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

func verifyCommand() *cobra.Command {
	return folderCommand(&cobra.Command{
		Use:   "verify {--data DIR | FILE}",
		Short: "Check a stopped node's data folder, or a backup",
		Long: `Read all of a stopped node's data folder, or of a backup, and change nothing.
The exit code is 7 if anything is damaged. A running node checks its own disk.`,
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *call, dataDir string) error {
		switch {
		case len(c.args) > 0: // wins, since a config file may always name the folder
			return c.withBackup(ctx, "sound:", backup.Check)
		case dataDir == "":
			return usagef("name a data folder with --data, or a backup")
		}
		return verifyFolder(ctx, c, dataDir)
	})
}

func verifyFolder(ctx context.Context, c *call, dataDir string) error {
	var faults []error
	id, err := node.Verify(ctx, dataDir, func(f store.Finding) {
		line, verdict := map[string]any{"part": f.Part, "ok": f.Err == nil}, "ok"
		if f.Err != nil {
			line["error"], verdict = f.Err.Error(), "FAILED"
			faults = append(faults, fmt.Errorf("%s: %w", f.Part, f.Err))
		}
		if err := c.result(line, "%-9s %s", f.Part, verdict); err != nil {
			faults = append(faults, err)
		}
	})
	if err := errors.Join(append(faults, err)...); err != nil {
		return err
	}
	c.notef("%s is sound, on epoch %s.", dataDir, epochName(view.APIEpoch(id)))
	return nil
}
