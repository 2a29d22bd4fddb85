package bench

import (
	"bufio"
	"io"
	"strconv"
	"strings"
)

// counters are a node's metrics that count bytes, by their names and labels, and what its link has carried.
type counters map[string]float64

// linkSent stands among them for the benchmark's own count of the node's packets.
const linkSent = "link_sent"

// readCounters returns nil if the node does not answer.
func (d *depot) readCounters() counters {
	c := counters{}
	err := d.get(d.until.writes, "/metrics?census=false&depots=false", func(body io.Reader) error {
		lines := bufio.NewScanner(body)
		for lines.Scan() {
			if name, value, _ := strings.Cut(lines.Text(), " "); strings.HasPrefix(name, "tideline_") && strings.Contains(name, "bytes_total") {
				c[name], _ = strconv.ParseFloat(value, 64)
			}
		}
		return lines.Err()
	})
	if err != nil {
		return nil
	}
	_, sent := d.port.Traffic()
	c[linkSent] = float64(sent)
	return c
}

// openAccount returns a function that records what the node has sent since, unless it has restarted.
func (d *depot) openAccount() (settle func()) {
	process, before := d.process.Load(), d.readCounters()
	return func() {
		if gained := d.readCounters(); before != nil && gained != nil && d.process.Load() == process {
			for name, was := range before {
				gained[name] -= was
			}
			d.note(func(r *Record) { r.Account = gained.account() })
		}
	}
}

// sum adds up the counters of one name that have all these labels' values.
func (c counters) sum(name string, values ...string) (total float64) {
	for full, count := range c {
		matches := strings.HasPrefix(full, "tideline_"+name+"_bytes_total")
		for _, value := range values {
			matches = matches && strings.Contains(full, `"`+value+`"`)
		}
		if matches {
			total += count
		}
	}
	return total
}

// An Item is one kind of the bytes that a depot sent.
type Item struct {
	Name  string  `json:"name"`
	Bytes float64 `json:"bytes"`
}

func (c counters) account() []Item {
	frames, resent := c.sum("frame", "out"), c.sum("link_resent")
	rejoin, relay, lists := c.sum("frame", "out", "rejoin"), c.sum("frame", "out", "relay"), c.sum("frame", "out", "copies")
	return []Item{
		{"differences", rejoin},
		{"runs", c.sum("sync_sent", "runs")},
		{"changes that follow a run", c.sum("sync_sent", "catching_up")},
		{"live changes", c.sum("sync_sent", "live")},
		{"clocks", c.sum("sync_sent", "clocks")},
		{"offers and requests", c.sum("sync_sent", "offers")},
		{"other sync", max(0, relay-c.sum("sync_sent"))},
		{"lists and questions", lists},
		{"gossip, proofs and the rest", frames - rejoin - relay - lists},
		{"sent again by TCP", resent},
		{"headers and acknowledgements", c.sum("link", "out") - frames - resent},
		{"all, by the link's count", c[linkSent]},
		{"runs applied: as tables", c.sum("sync_applied_run", "table")},
		{"runs applied: by row, their table failed", c.sum("sync_applied_run", "failed")},
		{"runs applied: by row, declined", c.sum("sync_applied_run", "declined")},
		{"runs applied: by row, too few", c.sum("sync_applied_run", "too_few")},
		{"received twice: differences", c.sum("rejoin_duplicate")},
		{"received twice: runs", c.sum("sync_duplicate", "runs")},
		{"received twice: changes", c.sum("sync_duplicate", "live")},
	}
}

// meanAccount is that of the depots that have one.
func meanAccount(records []*Record) (mean []Item) {
	count := 0.0
	for _, r := range records {
		if r.Account == nil {
			continue
		}
		if count++; mean == nil {
			mean = make([]Item, len(r.Account))
		}
		for i, item := range r.Account {
			mean[i] = Item{item.Name, mean[i].Bytes + (item.Bytes-mean[i].Bytes)/count}
		}
	}
	return mean
}

func (r *Result) reportAccounts(line lineWriter) {
	if len(r.Stayed.Account) == 0 || len(r.Returned.Account) == 0 {
		return
	}
	line("sent by a depot during the return (mean), kB\tstayed\treturned")
	for i, item := range r.Stayed.Account {
		line("%s\t%.0f\t%.0f", item.Name, item.Bytes/1e3, r.Returned.Account[i].Bytes/1e3)
	}
	line("")
}
