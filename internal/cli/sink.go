package cli

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/internal/cli/sink"
)

func sinkCommand() *cobra.Command {
	var cfg sink.Config
	var once bool
	cmd := clientCommand(&cobra.Command{
		Use:   "sink [PREFIX]",
		Short: "Keep a table in SQLite or PostgreSQL equal to the documents under a prefix",
		Long: `Keep a table in SQLite or PostgreSQL equal to the documents under a prefix, until interrupted.
The table is made if absent. After a crash of either side, the sink carries on from where it was.`,
		Example: "  tideline sink booking/ --database office.db --table bookings\n  tideline sink booking/ --database postgres://office.example/freight --table bookings",
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, c *call) error {
		cfg.Node = c.node
		cfg.Prefix = c.optional(0, "")
		cfg.Log = slog.New(slog.NewTextHandler(c.stderr, nil))
		err := runSink(ctx, cfg, once)
		if errors.Is(err, sink.ErrMisuse) {
			return usageError{err}
		}
		return err
	})
	cmd.Flags().StringVar(&cfg.Database, "database", "tideline.db", "a SQLite `file`, or a postgres:// URL or libpq's keywords; TIDELINE_DATABASE keeps a password out of the process list")
	cmd.Flags().StringVar(&cfg.Table, "table", "docs", "the table's `name`")
	cmd.Flags().DurationVar(&cfg.Every, "every", 500*time.Millisecond, "how often to ask for changes, once the table is level")
	cmd.Flags().BoolVar(&once, "once", false, "stop as soon as the table is level")
	return cmd
}

func runSink(ctx context.Context, cfg sink.Config, once bool) error {
	syscall.Umask(0o077) // SQLite would let every user read a file that it makes
	s, err := sink.Open(cfg)
	if err != nil {
		return err
	}
	run := s.Run
	if once {
		run = s.CatchUp
	}
	return errors.Join(run(ctx), s.Close())
}
