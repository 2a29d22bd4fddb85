package cli

import (
	"fmt"
	"io"

	"github.com/spf13/pflag"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
)

// leafEnrolment is the flags of `swarm enroll` that are for leaves.
type leafEnrolment struct {
	leaf        bool
	read, write []string
}

func (e *leafEnrolment) addFlags(flags *pflag.FlagSet) {
	// These keep a stolen credential out of the mesh, and other keys from a site. Off because only the operator knows
	// which keys a site needs. Use them for any site that needs few, or is trusted with few. See journal/275-extracts.md.
	flags.BoolVar(&e.leaf, "leaf", false, "let the node be only a leaf, which needs serve --upstream")
	flags.StringArrayVar(&e.read, "read", nil, "with --leaf, give it only the keys under this `prefix`; may be repeated")
	flags.StringArrayVar(&e.write, "write", nil, "with --read, let it write the keys under this `prefix`; may be repeated. Without any it only reads")
}

func (e *leafEnrolment) enroll(dir string, names []string) error {
	switch keys, err := share.New(e.read, e.write); {
	case !e.leaf && len(e.read)+len(e.write) > 0:
		return usagef("--read and --write need --leaf: a depot has every key")
	case !e.leaf:
		return credential.Enroll(dir, names...)
	case err != nil:
		return usagef("%w", err)
	default:
		return credential.EnrollLeaves(dir, keys, names...)
	}
}

func printShare(table io.Writer, s api.Share) {
	if s.Read != nil {
		printRow(table, "reads", fmt.Sprintf("%q", s.Read))
		printRow(table, "writes", fmt.Sprintf("%q", s.Write))
	}
}
