package swarm

import "syscall"

// childAttributes ties a node's life to ours. Its own process group keeps a
// terminal's interrupt from reaching it, which would look like a crash.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
