package simnet

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// port is an uplink or a downlink. It carries one segment at a time, for each
// waiting pipe in turn, and serves bulk pipes only when no live one waits.
type port struct {
	world       *World
	bytesPerSec *int64
	begin       func(*pipe) (bytes int)
	end         func(*pipe)

	waiting [host.Leaf + 1]fifo[*pipe]
	serving *pipe
	finish  func() // bound once, to spare an allocation per segment
}

func (o *port) init(w *World, bytesPerSec *int64, begin func(*pipe) int, end func(*pipe)) {
	*o = port{world: w, bytesPerSec: bytesPerSec, begin: begin, end: end}
	o.finish = func() {
		o.end(o.serving)
		o.serving = nil
		o.serve()
	}
}

func (o *port) join(p *pipe) {
	o.waiting[p.class].push(p)
	if o.serving == nil {
		o.serve()
	}
}

func (o *port) serve() {
	for class := range o.waiting {
		if line := &o.waiting[class]; line.len() > 0 {
			o.serving = line.pop()
			bytes, d := o.begin(o.serving), time.Duration(0)
			if rate := *o.bytesPerSec; rate > 0 {
				d = time.Duration(bytes) * time.Second / time.Duration(rate)
			}
			o.world.After(d, o.finish)
			return
		}
	}
}
