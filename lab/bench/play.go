package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const (
	// playLanes is how many requests Play has in flight. Each document keeps to
	// one lane, so its writes stay in order.
	playLanes = 8
	// batchBytes ends a batch early when its values are large.
	batchBytes = 1 << 20
)

// PlayConfig says how history is played.
type PlayConfig struct {
	Hours float64 `json:"hours"`
	// NetEffect sends only what each hour's writes leave behind. The documents
	// end up the same, for a small fraction of the work.
	NetEffect bool `json:"net_effect"`
	// Batch is the most writes that go in one request, and so in one change.
	Batch int `json:"batch"`
}

// Played is the record of a Play.
type Played struct {
	PlayConfig
	Writes  int64   `json:"writes"`
	Sent    int64   `json:"sent"` // fewer than Writes with NetEffect
	Seconds float64 `json:"seconds"`
}

// Play makes the depot's next hours of writes as fast as the node takes them.
// The bookmark stays true even if ctx ends.
func (d *Depot) Play(ctx context.Context, cfg PlayConfig) (*Part, error) {
	if cfg.Batch < 1 || cfg.Batch > api.MaxBatchEdits {
		return nil, fmt.Errorf("a batch has 1 to %d writes, not %d", api.MaxBatchEdits, cfg.Batch)
	}
	began, hour := time.Now(), d.work.WritesPerHour()
	part := d.newPart()
	part.Played = &Played{PlayConfig: cfg, Writes: int64(cfg.Hours * float64(hour))}
	for end := d.bookmark.Next + part.Played.Writes; d.bookmark.Next < end && ctx.Err() == nil; {
		from, to := d.bookmark.Next, min(end, d.bookmark.Next+hour)
		var writes []workload.Write
		if cfg.NetEffect {
			writes = d.work.NetEffect(d.bookmark.Depot, from, to)
		} else {
			for index := from; index < to; index++ {
				writes = append(writes, d.work.Write(d.bookmark.Depot, index))
			}
		}
		d.sendAll(ctx, writes, cfg.Batch, &part.Refused)
		d.bookmark.Next = to
		part.Played.Sent += int64(len(writes))
	}
	part.Played.Seconds = time.Since(began).Seconds()
	return part, ctx.Err()
}

func (d *Depot) sendAll(ctx context.Context, writes []workload.Write, batch int, refused *Faults) {
	var lanes [playLanes][]workload.Write
	for _, w := range writes {
		lane := w.Doc.Number % playLanes
		lanes[lane] = append(lanes[lane], w)
	}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, rest := range lanes {
		wg.Go(func() {
			for len(rest) > 0 {
				sent, err := d.sendBatch(ctx, rest[:min(batch, len(rest))])
				if err != nil {
					mu.Lock()
					refused.add(fmt.Errorf("batch: %w", err))
					d.bookmark.Doubtful = append(d.bookmark.Doubtful, rest[:sent]...)
					mu.Unlock()
				}
				rest = rest[sent:]
			}
		})
	}
	wg.Wait()
}

// sendBatch sends as many of writes as fit in one request.
func (d *Depot) sendBatch(ctx context.Context, writes []workload.Write) (sent int, err error) {
	var edits []api.Edit
	for size := 0; len(edits) < len(writes) && size < batchBytes; {
		edit := d.edit(writes[len(edits)])
		edits, size = append(edits, edit), size+len(edit.Doc)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err = d.node.Batch(ctx, edits)
	return len(edits), err
}
