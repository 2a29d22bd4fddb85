package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// A frame's header is one varint, length<<topicBits | topic: a single byte for
// a body under 16 bytes, and two under 2 KiB.
const (
	topicBits = 3
	topics    = 1 << topicBits
	// topicChannel is the transport's own: its frames are fragments of channels.
	topicChannel = topics - 1
)

// checkFrame says whether a protocol may send, or be given, such a frame.
func checkFrame(topic host.Topic, length int) error {
	if topic == 0 || topic >= topicChannel || length > host.MaxFrameBytes {
		return fmt.Errorf("illegal frame of %d bytes on topic %d", length, topic)
	}
	return nil
}

func writeHeader(w *bufio.Writer, topic host.Topic, length int) error {
	_, err := w.Write(binary.AppendUvarint(w.AvailableBuffer(), uint64(length)<<topicBits|uint64(topic)))
	return err
}

func writeFrame(w *bufio.Writer, frame host.Frame) error {
	if err := writeHeader(w, frame.Topic, len(frame.Body)); err != nil {
		return err
	}
	_, err := w.Write(frame.Body)
	return err
}

// readFrame returns a body that belongs to the caller.
func readFrame(r *bufio.Reader) (host.Frame, error) {
	header, err := binary.ReadUvarint(r)
	if err != nil {
		return host.Frame{}, err
	}
	topic, length := host.Topic(header%topics), header>>topicBits
	if topic == 0 || length > host.MaxFrameBytes {
		return host.Frame{}, fmt.Errorf("illegal frame of %d bytes on topic %d", length, topic)
	}
	frame := host.Frame{Topic: topic, Body: make([]byte, length)}
	_, err = io.ReadFull(r, frame.Body)
	return frame, err
}
