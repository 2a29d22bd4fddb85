package history

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

// An idle site may not report for an hour. So a depot that has been searched asks a few of the longest silent to, for the next search's sake.

const (
	maxPrompted = 16
	// A site has promptWithin to answer, and says when it may be asked again. That is unansweredRest if it does not, and thriftyRest for a leaf on a budget.
	promptWithin, unansweredRest, thriftyRest = 3 * time.Second, 15 * time.Second, 10 * time.Minute
)

type prompting struct {
	// searched is the outline of the last search since it prompted. Any goroutine may set it.
	searched   atomic.Pointer[outline]
	promptedAt time.Time
	restsUntil map[string]time.Time
}

func (s *Service) tendPrompting() {
	now := s.Host.Now()
	if s.Upstream != nil || s.searched.Load() == nil || now.Sub(s.promptedAt) < s.pause() {
		return
	}
	o := s.searched.Swap(nil)
	maps.DeleteFunc(s.restsUntil, func(_ string, until time.Time) bool { return now.After(until) })
	sites := slices.DeleteFunc(slices.Sorted(maps.Keys(o.Sites)), func(site string) bool {
		_, rests := s.restsUntil[site]
		return rests || o.Now-o.Sites[site][1] < s.pause().Milliseconds() || site != s.Files.Node && !s.InTouch(site)
	})
	slices.SortStableFunc(sites, func(a, b string) int { return cmp.Compare(o.Sites[a][1], o.Sites[b][1]) })
	for _, site := range sites[:min(len(sites), maxPrompted)] {
		if s.promptedAt = now; site == s.Files.Node {
			s.isPrompted = true
			continue
		}
		s.restsUntil[site] = now.Add(unansweredRest)
		s.Ask(site, request{kind: askToReport}.encode(), promptWithin, func(answer []byte, _ error) {
			if seconds, err := strconv.Atoi(string(answer)); err == nil {
				s.restsUntil[site] = now.Add(time.Duration(min(seconds, int(longestSilence.Seconds()))) * time.Second)
			}
		})
	}
}

func (s *Service) answerPrompt() []byte {
	rest := s.pause()
	if s.isPrompted = true; s.HasBudget {
		rest = thriftyRest
	}
	return strconv.AppendInt(nil, int64(rest.Seconds()), 10)
}
