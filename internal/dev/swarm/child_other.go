//go:build !linux

package swarm

import "syscall"

// childAttributes leaves a node in our process group: with no way to tie its
// life to ours, a terminal's interrupt should at least reach it.
func childAttributes() *syscall.SysProcAttr { return nil }
