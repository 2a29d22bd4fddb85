package bench

import (
	"context"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/client"
)

func TestARunThatIsOutOfFilesSaysSoAndIsStillUnsound(t *testing.T) {
	full := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return nil, os.NewSyscallError("socket", syscall.EMFILE)
	}}
	_, err := client.New(apiAddr, client.WithHTTPClient(&http.Client{Transport: full}), client.WithRetryFor(0)).Status(t.Context())

	var said strings.Builder
	d := &depot{site: &site{Machine: Machine{Progress: &said}}, record: newRecord(), phase: Rollout}
	d.refused(time.Now(), err)
	if d.record.Broken[KeepsServing].Count != 1 || !strings.Contains(said.String(), "the benchmark itself has run out of open files") {
		t.Errorf("it recorded %v, and said %q", d.record.Broken, said.String())
	}
}
