package relay

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// Each script plays on nodes a to e, over links with a fixed delay and no loss, so that
// luck has no part in it. A line is a command, and "=> x" says what it must print.
//
//	link a b c     links a to b, and b to c
//	put a N        a makes N changes
//	backlog a N    a's store gains a long gap that packs to N kB, and is in nobody's tail
//	large a        a makes one change that is too large for a live frame
//	swap a b       they move to the next epoch
//	slow a         a's jobs take ten seconds from now on
//	kill a         a's links close; "pause a" leaves them open
//	hop            one link's delay passes, and a tick
//	deliver        time passes until nothing more is sent for a while
//	wait D         the duration D passes
//	state c a      prints how c is getting a's changes, and how many it has
//	counts         prints what all the nodes have done
var scripts = map[string]string{
	"a change makes a tree": `
		link a b c
		put a 1
		hop
		state b a => idle, has 0
		wait 30ms
		state b a => streaming via a, has 0
		deliver
		state c a => streaming via b, has 1
		put a 1
		hop
		hop
		state c a => streaming via b, has 2`,
	"a rollout keeps the tree and the tail": `
		link a b c
		put a 1
		deliver
		put a 1
		swap a b c
		deliver
		state c a => streaming via b, has 2
		counts => scans=0 packed=0 runs=0 stalls=0`,
	"a frame that crosses a swap is asked for again": `
		link a b
		put a 1
		deliver
		put a 1
		wait 30ms
		swap b
		deliver
		state b a => streaming via a, has 1
		swap a
		deliver
		state b a => streaming via a, has 2
		counts => scans=0 packed=0 runs=0 stalls=0`,
	"a long gap goes through every state": `
		link a b
		slow a
		slow b
		backlog a 100
		wait 1s
		state b a => awaiting a run via a, has 0
		wait 9300ms
		state b a => backfilling, has 0
		wait 1s
		state b a => unpacking, has 0
		wait 10s
		state b a => streaming via a, has 100000`,
	"a run is packed once, and passed on before it is applied": `
		link a b c d
		slow b
		backlog a 500
		wait 3s
		state b a => unpacking, has 0
		state d a => streaming via c, has 100000
		wait 10s
		put a 1
		deliver
		state d a => streaming via c, has 100001
		counts => scans=1 packed=1 runs=3 stalls=0`,
	"a run outlives its packer": `
		link a b
		backlog a 500
		deliver
		kill a
		link b c
		deliver
		state c a => streaming via b, has 100000
		counts => scans=1 packed=1 runs=2 stalls=0`,
	"a change too large to stream needs no scan": `
		link a b c
		put a 1
		deliver
		large a
		put a 1
		deliver
		state c a => streaming via b, has 3
		counts => scans=0 packed=1 runs=2 stalls=0`,
	"a source that goes silent is left for one that is ahead": `
		link a b d
		put a 1
		deliver
		link a c d
		deliver
		state d a => streaming via b, has 1
		pause b
		put a 1
		wait 4s
		state d a => streaming via c, has 2
		counts => scans=0 packed=0 runs=0 stalls=1`,
	"a packer that is slow is not given up while another is asked": `
		link a b
		backlog a 100
		deliver
		wait 2m
		slow a
		slow b
		link a c
		wait 1s
		link b c
		wait 6s
		state c a => awaiting a run via b, has 0
		wait 5s
		state c a => streaming via a, has 100000`,
}

const scriptDelay = 50 * time.Millisecond

func TestScripts(t *testing.T) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 5, simnet.Path{UplinkBytesPerSec: simnet.LEO.UplinkBytesPerSec, Delay: scriptDelay}, sizes{})
			for line := range strings.Lines(strings.TrimSpace(script)) {
				command, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
				if got := s.play(strings.Fields(command)); got != want {
					t.Fatalf("%s => %s, want %s", command, got, want)
				}
			}
		})
	}
}

func (s *swarm) play(words []string) (printed string) {
	var nodes []*node
	number := 0
	for _, word := range words[1:] {
		if len(word) == 1 && word >= "a" {
			nodes = append(nodes, s.nodes[word[0]-'a'])
		} else {
			number, _ = strconv.Atoi(word)
		}
	}
	switch words[0] {
	case "link":
		for i, n := range nodes[1:] {
			n.join(nodes[i])
		}
		s.Run(10 * scriptDelay)
	case "put":
		for range number {
			nodes[0].write()
		}
	case "backlog":
		s.seed(nodes, 1000*number, false)
	case "large":
		nodes[0].Publish([]crdt.Span{nodes[0].blob(1, 2*maxLiveBytes)})
	case "swap":
		for _, n := range nodes {
			n.swap(n.epoch.Number+1, nil)
		}
	case "slow":
		nodes[0].jobTime = 10 * time.Second
	case "kill":
		nodes[0].Kill()
	case "pause":
		nodes[0].Pause()
	case "hop":
		s.Run(scriptDelay + 21*time.Millisecond)
	case "deliver":
		for sent := ^uint64(0); sent != s.sum(bytesOut); s.Run(time.Second) {
			sent = s.sum(bytesOut)
		}
	case "wait":
		d, _ := time.ParseDuration(words[1])
		s.Run(d)
	case "state":
		return s.describe(nodes[0].byWriter[nodes[1].writer])
	case "counts":
		sum := s.sum
		return fmt.Sprintf("scans=%d packed=%d runs=%d stalls=%d", sum(scans), sum(func(s Stats) uint64 { return s.RunsPacked }),
			sum(func(s Stats) uint64 { return s.RunsIn }), sum(func(s Stats) uint64 { return s.Stalls }))
	default:
		s.t.Fatalf("unknown command %q", words[0])
	}
	return ""
}

func (s *swarm) describe(w *writerState) string {
	if w == nil {
		return "unknown"
	}
	via := ""
	if w.source != nil {
		i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.Name == w.source.peer.depot })
		via = fmt.Sprintf(" via %c", 'a'+i)
	}
	return fmt.Sprintf("%v%s, has %d", w.state, via, w.have)
}
