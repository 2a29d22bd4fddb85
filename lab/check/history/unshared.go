package history

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// showLoggedWithin is how long a node may take to admit to a change that it has logged.
const showLoggedWithin = 3 * time.Second

// checkScrapes requires that the changes which a node did not count as unshared were on another node.
func (h *index) checkScrapes() {
	clocks := make([][]*exchange, len(h.Run.Nodes))
	for _, x := range h.exchanges {
		if x.answer.Applied != nil && x.life == 0 && x.Node >= 0 && x.Node < len(clocks) {
			clocks[x.Node] = append(clocks[x.Node], x)
		}
	}
	for _, s := range h.Scrapes {
		if s.Withheld > 0 {
			h.count("scrapes with changes waiting for their causes")
		}
		last := h.lastWrite(s)
		if last == nil {
			continue
		}
		own, _, _ := strings.Cut(last.result.answer.Change, ",") // the rest are changes that it rests on
		writer, number, _ := strings.Cut(own, "-")
		written, err := strconv.ParseInt(number, 10, 64)
		if err != nil {
			h.violate(WellFormed, "a change has no number: %v", last)
		}
		held, known := heldElsewhere(clocks, s, writer)
		if !known || held >= written {
			continue
		}
		h.count("scrapes with writes that no other node had")
		if s.Unshared < written-held {
			h.violate(UnsharedCounted, "node %d counted %d at %v, after %v, though %v later no other node had more than change %d",
				s.Node, s.Unshared, s.Start, last, showLoggedWithin, held)
		}
	}
}

// lastWrite returns the newest write that the scraped process had acknowledged, if any.
func (h *index) lastWrite(s *Scrape) *write {
	for _, w := range slices.Backward(h.writes) {
		if w.Node == s.Node && w.acked() && w.result.End <= s.Start {
			if h.restarted(s.Node, Span{w.Start, s.End}) {
				break
			}
			return w
		}
	}
	return nil
}

// heldElsewhere returns the last of writer's changes that any other node had admitted to soon after the scrape.
// It is known only if all of them were asked, on the disks that they had then.
func heldElsewhere(clocks [][]*exchange, s *Scrape, writer string) (held int64, known bool) {
	for node, answers := range clocks {
		if node == s.Node {
			continue
		}
		i := slices.IndexFunc(answers, func(x *exchange) bool { return x.Start >= s.End+showLoggedWithin })
		if i < 0 {
			return 0, false
		}
		held = max(held, answers[i].answer.Applied[writer])
	}
	return held, true
}
