package leaf

import (
	"errors"
	"fmt"

	"github.com/tidewater-freight/tideline/api"
)

// Refusal is a reason why a node will not be a leaf's upstream.
type Refusal uint8

// The reasons that have alarms of their own.
const (
	errOtherSwarm Refusal = 1 + iota
	ErrRemoved
	ErrRevoked
	ErrMember
)

var errShutOut = errors.New("it has been removed from the swarm, or its certificate revoked")

func (r Refusal) Error() string {
	switch r {
	case errOtherSwarm:
		return "it belongs to another swarm. If the swarm has been refounded, restart the leaf with --follow and the ticket. Otherwise check the addresses"
	case ErrRemoved:
		return "the leaf has been removed from the swarm. Its new writes reach nobody"
	case ErrRevoked:
		return "the leaf's certificate has been revoked. Its new writes reach nobody until it is enrolled again"
	case ErrMember:
		return "a member of the swarm cannot be a leaf. Remove it, enroll the leaf under a new name, and start this same data folder with that credential"
	}
	return fmt.Sprintf("it gives the reason %d, which this release does not know", uint8(r))
}

func goodbyeFor(err error) goodbye {
	if why, ok := errors.AsType[Refusal](err); ok {
		return goodbye{why: why}
	}
	return goodbye{detail: err.Error()}
}

func (g goodbye) alarm(from string) api.Alarm {
	if g.why != 0 {
		g.detail = g.why.Error()
	}
	text := fmt.Sprintf("%s will not be this leaf's upstream: %.500s", from, g.detail)
	switch g.why {
	case errOtherSwarm:
		return api.Alarm{Code: api.AlarmOtherSwarm, Text: text}
	case ErrRemoved:
		return api.Alarm{Code: api.AlarmRemoved, Text: text}
	case ErrRevoked:
		return api.Alarm{Code: api.AlarmCertificateRevoked, Text: text}
	case ErrMember:
		return api.Alarm{Code: api.AlarmDuplicateName, Text: text}
	}
	return api.Alarm{Code: api.AlarmUpstreamRefuses, Text: text}
}
