package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Exit codes are a contract with scripts; docs/cli.md lists them.
const (
	exitOK          = 0
	exitFailed      = 1
	exitUsage       = 2
	exitNotFound    = 3
	exitCondition   = 4
	exitUnavailable = 5
	exitDenied      = 6
	exitDamaged     = 7
	exitInterrupted = 130
)

// usageError is a mistake in the command line, the settings or the input.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// explain returns an error's exit code, and what to do about it.
func explain(ctx context.Context, cmd *cobra.Command, err error) (code int, advice string) {
	if _, ok := errors.AsType[usageError](err); ok {
		return exitUsage, fmt.Sprintf("See `%s --help`.", cmd.CommandPath())
	}
	if ctx.Err() != nil {
		return exitInterrupted, ""
	}
	switch api.CodeOf(err) {
	case api.CodeBadRequest, api.CodeBadKey, api.CodeBadDocument, api.CodeTooLarge, api.CodeTwoHomes:
		return exitUsage, ""
	case api.CodeNotFound:
		return exitNotFound, ""
	case api.CodeCursorGone:
		return exitNotFound, "Run it again without --since, and replace your copy with what it prints."
	case api.CodePreconditionFailed:
		return exitCondition, "Nothing was written. Read the document again, and decide afresh."
	case api.CodeRuleBroken:
		return exitCondition, "That write was not made. `tideline rule list` shows the rules."
	case api.CodeUnauthorized, api.CodeForbidden:
		return exitDenied, "Set TIDELINE_TOKEN to a token made by `tideline token new`, with a role that allows this."
	case api.CodeOutsideShare:
		return exitDenied, "`tideline status` shows the leaf's prefixes. Use a depot, or enroll the leaf again with others."
	case api.CodeJoining, api.CodeRepairing, api.CodeKeysLost:
		return exitUnavailable, "`tideline status --wait` returns once the node has caught up."
	case api.CodeNoQuorum:
		return exitUnavailable, "Writes go on meanwhile. `tideline members` shows which voters are out of touch, and `tideline status` says if one needs a vouch."
	case api.CodeHomeUnreachable, api.CodeHomeClosed:
		return exitUnavailable, "The zone took no part of that last request. `tideline home list` shows each zone's home."
	case api.CodeOutcomeUnknown:
		return exitUnavailable, "Run it again with the same --idempotency-key. If it had none, look with `tideline get --at-home`."
	case api.CodeUnavailable:
		return exitUnavailable, ""
	case api.CodeDiskFull, api.CodeDiskFailed:
		return exitFailed, "Reads go on meanwhile. Look at the node's disk and its log."
	}
	switch {
	case errors.Is(err, errSkipped):
		return exitCondition, "Run the command again for those."
	case errors.Is(err, client.ErrCleartextToken):
		return exitUsage, "Use an https:// URL. If the network is private, as behind a VPN, allow this with --" + cleartextFlag + "."
	case errors.Is(err, importer.ErrBadLine):
		return exitUsage, ""
	case errors.Is(err, commitlog.ErrNoSuperblock):
		return exitDamaged, "Nothing was deleted. To keep those changes, copy the file `superblock` from a current depot's folder into this one, and serve.\n" +
			"If they are only what an interrupted restore left, empty the folder."
	case errors.Is(err, vfs.ErrDamaged):
		return exitDamaged, "Do not wipe the folder: a node repairs itself from its peers, and keeps its own writes. See docs/runbooks/lost-disk.md."
	case errors.Is(err, backup.ErrDamaged), errors.Is(err, snapshot.ErrMismatch):
		return exitDamaged, "Use another copy, or take a new backup."
	case errors.Is(err, commitlog.ErrFirstFormat):
		return exitUsage, "Start that build on it again, run `tideline export`, and give the result to `tideline init --import` with an empty folder.\n" +
			"See \"From a build before 0.2.0\" in docs/runbooks/upgrade.md."
	case errors.Is(err, vfs.ErrVersion):
		return exitFailed, "An earlier or later release of tideline wrote this. Use that release, or see CHANGELOG.md."
	case errors.Is(err, vfs.ErrLocked):
		return exitFailed, "Stop the node first."
	case errors.Is(err, store.ErrNotEmpty):
		return exitFailed, "It may hold writes that no other depot has. Move it aside, or name an empty folder."
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return exitFailed, "If the node's certificate is from a private authority, name that with --ca."
	}
	if errors.Is(err, client.ErrOnlyHere) {
		return exitUnavailable, "It spreads once this depot is in touch, unless this depot is closed or removed first. To be sure, run the command at another depot too."
	}
	if errors.Is(err, client.ErrUnreachable) {
		return exitUnavailable, "Is `tideline serve` running? Name its API with --url or TIDELINE_URL."
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return exitUnavailable, ""
	}
	return exitFailed, ""
}
