//go:build !linux

package loop

func inBackground(job func()) { go job() }
