package busy

import (
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/flood"
)

// floodEdits is the size of a flood's batches.
const floodEdits = 10

// newClient dials from another address than a flood does, so that the node can tell the two apart.
func (m Machine) newClient() *client.Client {
	if m.Flood == 0 {
		return client.New("http://" + m.APIAddr)
	}
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	transport := &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 1000}
	return client.New("http://"+m.APIAddr, client.WithHTTPClient(&http.Client{Transport: transport}))
}

// overload floods the node for the measured seconds.
func (r *wholeRun) overload() {
	f := flood.New(r.APIAddr, floodEdits)
	defer f.Close()
	tally := f.At(float64(r.Flood), time.Duration(r.Measured)*time.Second)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Flood = tally
}

func floodReport(t flood.Tally) string {
	if t.Took == 0 {
		return ""
	}
	return fmt.Sprintf("of the flood, %.0f a second were made, %d went unanswered, and %d were refused: typical %d ms, slowest 1%% %d ms\n",
		t.PerSecond(), t.Lost, len(t.Refusals), t.Refusal(0.5).Milliseconds(), t.Refusal(0.99).Milliseconds())
}
