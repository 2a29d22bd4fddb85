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
// If the last such call to the depot had no answer, this one waits for a search to find it, and so is not left in doubt too.
func (a *Ask) Call(depot string, request []byte, wait time.Duration, done func(Outcome)) {
	a.CallPast(nil, depot, request, wait, done)
}

// CallPast is [Ask.Call] for a request that a depot judges afresh each time that it arrives.
// After a refusal it is not sent again, and that is the outcome only once every sending has been refused.
func (a *Ask) CallPast(isRefusal func(answer []byte) bool, depot string, request []byte, wait time.Duration, done func(Outcome)) {
	c := &call{depot: depot, request: request, deadline: a.host.Now().Add(wait), isRefusal: isRefusal}
	c.done = func(answer []byte, err error) {
		o := Outcome{answer, err, c.sends - c.refusals}
		if a.silent[depot] = true; err == nil {
			o.Unanswered--
			delete(a.silent, depot)
		}
		done(o)
	}
	if a.calls = append(a.calls, c); a.routes.isKnown(depot, a.host.Now()) && !a.silent[depot] {
		a.send(c)
	}
}
