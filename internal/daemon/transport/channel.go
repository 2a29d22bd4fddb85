package transport

import (
	"bufio"
	"encoding/binary"
	"errors"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// A channel is a bulk link that travels inside a live link's connection, as a stream
// does in SSH or HTTP/2. Either end may open one, without a round trip. That is how a
// hub fetches a snapshot from a depot that it cannot dial.
//
// A channel's frames are cut into fragments, which are sent as frames of topicChannel.
// A fragment is the channel's number, a byte of flags, and part of the frame's body.
// Unlike HTTP/2, a channel has no flow control of its own: one consumer reads all of a
// node's links, so a channel cannot be left unread while the others are served.

// The low bits of a fragment's flags give the frame's topic, or one of these two.
const (
	fragmentClose = 0
	fragmentOpen  = topicChannel
	// fragmentMore is the bit that says that the frame goes on in the next fragment.
	fragmentMore = 1 << topicBits
)

var errBadFragment = errors.New("illegal fragment of a channel")

// OpenChannel is [host.Host.OpenChannel].
func (t *Transport) OpenChannel(live host.Link) host.Link {
	t.mu.Lock()
	defer t.mu.Unlock()
	carrier := t.links[live]
	usable := carrier != nil && !carrier.ended && carrier.class == host.Live && carrier.conn.socket != nil
	if !usable || len(carrier.conn.channels) >= maxChannels {
		stillborn := t.addConnection(host.Bulk)
		stillborn.abort()
		t.end(stillborn.main)
		return stillborn.main.id
	}
	// The end that dialled takes the odd numbers, and the other the even ones.
	c := carrier.conn
	c.opened++
	number := 2 * c.opened
	if c.peer.Dialled {
		number--
	}
	l := c.addChannel(number, true)
	_ = t.enqueue(l, host.Frame{Topic: fragmentOpen}) // an empty queue cannot have run away
	return l.id
}

// addChannel needs t.mu.
func (c *connection) addChannel(number uint64, openedHere bool) *link {
	l := c.t.addLink(c, host.Bulk)
	l.channel = number
	c.channels[number] = l
	peer := c.peer
	peer.Class = host.Bulk
	peer.Dialled = openedHere
	c.t.post(l, Event{Kind: Up, Peer: &peer})
	return l
}

// dropQueued forgets what a channel has yet to send. It needs t.mu.
func (c *connection) dropQueued(l *link) {
	l.outbox = nil
	for i, other := range c.bulkTurns {
		if other == l {
			c.bulkTurns = append(c.bulkTurns[:i], c.bulkTurns[i+1:]...)
			return
		}
	}
}

func writeFragment(w *bufio.Writer, f *bulkFrame) error {
	flags := byte(f.Topic)
	if f.more {
		flags |= fragmentMore
	}
	prefix := append(binary.AppendUvarint(nil, f.link.channel), flags)
	if err := writeHeader(w, topicChannel, len(prefix)+len(f.Body)); err != nil {
		return err
	}
	if _, err := w.Write(prefix); err != nil {
		return err
	}
	_, err := w.Write(f.Body)
	return err
}

// receiveFragment runs on the connection's reader. An error ends the connection.
func (c *connection) receiveFragment(body []byte) error {
	number, n := binary.Uvarint(body)
	if n <= 0 || n == len(body) || number == 0 || c.main.class != host.Live {
		return errBadFragment
	}
	flags, data := body[n], body[n+1:]
	switch flags {
	case fragmentOpen:
		return c.acceptChannel(number)
	case fragmentClose:
		c.endChannel(number)
		return nil
	}

	c.t.mu.Lock()
	l := c.channels[number]
	c.t.mu.Unlock()
	if l == nil {
		return nil // this end has closed it, and the other has yet to hear so
	}
	topic := host.Topic(flags &^ fragmentMore)
	if err := checkFrame(topic, len(l.partial)+len(data)); err != nil {
		return err
	}
	if l.partial != nil {
		data = append(l.partial, data...)
	}
	if flags&fragmentMore != 0 {
		l.partial = data
		return nil
	}
	l.partial = nil
	c.t.deliver(l, host.Frame{Topic: topic, Body: data})
	return nil
}

func (c *connection) acceptChannel(number uint64) error {
	c.t.mu.Lock()
	defer c.t.mu.Unlock()
	ours := (number%2 == 1) == c.peer.Dialled
	// Both ends may open their last channels at once, and some may be closing, hence the slack.
	if ours || c.channels[number] != nil || len(c.channels) >= 4*maxChannels {
		return errBadFragment
	}
	if !c.main.ended {
		c.addChannel(number, false)
	}
	return nil
}

func (c *connection) endChannel(number uint64) {
	c.t.mu.Lock()
	defer c.t.mu.Unlock()
	if l := c.channels[number]; l != nil {
		c.dropQueued(l)
		c.t.end(l)
	}
}
