package ask

import "time"

// Outcome is how a call has ended.
type Outcome struct {
	Answer []byte
	Err    error
	// Unanswered counts the times that the request was sent, but for the one that this answers. Any of those may have arrived, or may yet.
	Unanswered int
}

// Call is [Ask.Ask] for a caller that must know whether its request may have been served unseen.
func (a *Ask) Call(depot string, request []byte, wait time.Duration, done func(Outcome)) {
	var c *call
	a.Ask(depot, request, wait, func(answer []byte, err error) {
		o := Outcome{answer, err, c.sends}
		if err == nil {
			o.Unanswered--
		}
		done(o)
	})
	c = a.calls[len(a.calls)-1]
}
