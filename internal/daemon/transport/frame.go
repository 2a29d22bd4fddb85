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
)

func checkHeader(topic host.Topic, length uint64) error {
	if topic == 0 || topic >= topics || length > host.MaxFrameBytes {
		return fmt.Errorf("illegal frame of %d bytes on topic %d", length, topic)
	}
	return nil
}

func writeFrame(w *bufio.Writer, frame host.Frame) error {
	header := uint64(len(frame.Body))<<topicBits | uint64(frame.Topic)
	if _, err := w.Write(binary.AppendUvarint(w.AvailableBuffer(), header)); err != nil {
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
	if err := checkHeader(topic, length); err != nil {
		return host.Frame{}, err
	}
	frame := host.Frame{Topic: topic, Body: make([]byte, length)}
	_, err = io.ReadFull(r, frame.Body)
	return frame, err
}
