package workload

import (
	"strconv"
	"strings"
)

// prose makes text that repeats itself about as much as shipping papers do:
// stock phrases, with figures and rarer words between them.
type prose struct {
	words, phrases []string
}

func newProse() *prose {
	syllables := strings.Fields(`con tain er port car go ship ment re fer dock seal in spect ed ing tion
		cus toms pal let steel load dis charge ves sel berth hold haz ard ous tem per a ture de liv ry
		mar ine freight al ex`)
	p := &prose{words: make([]string, 20_000), phrases: make([]string, 400)}
	var r dice
	for i := range p.words {
		for range 1 + r.intN(3) {
			p.words[i] += syllables[r.intN(len(syllables))]
		}
	}
	for i := range p.phrases {
		for range 4 + r.intN(6) {
			p.phrases[i] += favourite(&r, p.words) + " "
		}
	}
	return p
}

// append appends at least n bytes, none of which JSON needs to escape.
func (p *prose) append(b []byte, r *dice, n int) []byte {
	for end := len(b) + n; len(b) < end; {
		b = append(b, favourite(r, p.phrases)...)
		b = append(strconv.AppendInt(b, int64(r.intN(1_000_000)), 10), ' ')
		for range 4 {
			b = append(append(b, p.words[r.intN(len(p.words))]...), ' ')
		}
	}
	return b
}

// favourite draws from s, favouring the front.
func favourite(r *dice, s []string) string {
	u := r.float()
	return s[int(u*u*u*float64(len(s)))]
}
