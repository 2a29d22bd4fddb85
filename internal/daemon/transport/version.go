package transport

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// protocol is what a TLS handshake agrees on by ALPN (RFC 7301): the version of all
// that will be said, and what the link is for. So neither costs a round trip.
type protocol struct {
	version host.Version
	class   host.Class
}

var classNames = [...]string{host.Live: "live", host.Bulk: "bulk", host.Leaf: "leaf"}

// carriedAs is the class by which a link is paced and counted.
func carriedAs(class host.Class) host.Class {
	if class == host.Leaf {
		return host.Live
	}
	return class
}

// String is the protocol's ALPN name, such as "tideline/6/live".
func (p protocol) String() string {
	return fmt.Sprintf("tideline/%d/%s", p.version, classNames[p.class])
}

// protocolsFor lists what a node offers for links of these classes, newest first.
// The listening end picks the first of its own that the dialling end has offered.
//
// The last for a live link is [host.NoVersion], which every release offers. With
// no name in common the handshake would fail before either end knew who the other was.
func (t *Transport) protocolsFor(wanted ...host.Class) []protocol {
	var offer []protocol
	for _, class := range wanted {
		for version := t.newestVersion; version >= t.oldestVersion; version-- {
			offer = append(offer, protocol{version, class})
		}
		if class == host.Live {
			offer = append(offer, protocol{host.NoVersion, class})
		}
	}
	return offer
}

// errOtherVersion is for a leaf, which does not offer [host.NoVersion], and so never proves its name.
var errOtherVersion = errors.New("it is a leaf that speaks another version of the peer protocol; upgrade the older of the two")

func speaksOnlyOtherVersions(theirs, ours []string) bool {
	isALeafs := func(name string) bool {
		return strings.HasPrefix(name, "tideline/") && strings.HasSuffix(name, "/leaf")
	}
	return slices.ContainsFunc(theirs, isALeafs) && !slices.ContainsFunc(theirs, func(name string) bool { return slices.Contains(ours, name) })
}

func alpnNames(offer []protocol) []string {
	names := make([]string, len(offer))
	for i, p := range offer {
		names[i] = p.String()
	}
	return names
}
