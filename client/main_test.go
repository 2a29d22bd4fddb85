package client_test

import (
	"context"
	"io"
	"log"
	"os"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// nodeURL is a real node, for the examples.
var nodeURL string

func TestMain(m *testing.M) {
	var process wholeProcess
	nodeURL = nodetest.Found(&process).URL
	m.Run()
	for _, cleanup := range slices.Backward(process.cleanups) {
		cleanup()
	}
}

// wholeProcess stands in for a test, since examples have none.
type wholeProcess struct {
	testing.TB
	cleanups []func()
}

func (*wholeProcess) Helper()                  {}
func (*wholeProcess) Context() context.Context { return context.Background() }
func (*wholeProcess) Output() io.Writer        { return io.Discard }
func (*wholeProcess) Fatal(args ...any)        { log.Fatal(args...) }
func (p *wholeProcess) Cleanup(f func())       { p.cleanups = append(p.cleanups, f) }

func (p *wholeProcess) TempDir() string {
	dir, err := os.MkdirTemp("", "tideline-examples")
	if err != nil {
		log.Fatal(err)
	}
	p.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}
