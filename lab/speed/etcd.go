package speed

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"

	"google.golang.org/protobuf/encoding/protowire"
)

// inEtcd measures something on a new, empty server.
func (r *run) inEtcd(measure func(*server) (Figure, error)) peer {
	return peer{"etcd", "etcd", func() (Figure, error) {
		addr, _ := r.freeAddr()
		peers, _ := r.freeAddr()
		c := dialEtcd(&server{addr: addr})
		defer c.Close()
		defer os.RemoveAll(r.path("etcd"))
		s, err := r.serve(addr, func(ctx context.Context) error { return c.put(ctx, "ready", nil) }, pinned(r.Core,
			"etcd", "--data-dir", r.path("etcd"), "--listen-client-urls", "http://"+addr, "--advertise-client-urls", "http://"+addr,
			"--listen-peer-urls", "http://"+peers, "--initial-advertise-peer-urls", "http://"+peers, "--initial-cluster", "default=http://"+peers)...)
		if err != nil {
			return Figure{}, err
		}
		defer s.Close()
		return measure(s)
	}}
}

// etcdConn is one connection that speaks gRPC, as etcd's own client does. That library would be far larger than these two calls.
type etcdConn struct {
	addr      string
	transport *http.Transport
}

func dialEtcd(s *server) etcdConn {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return etcdConn{addr: s.addr, transport: &http.Transport{Protocols: &protocols}}
}

func (c etcdConn) Close() error {
	c.transport.CloseIdleConnections()
	return nil
}

// fields is a message whose fields 1, 2 and so on are all bytes.
func fields(values ...[]byte) (message []byte) {
	for i, value := range values {
		message = protowire.AppendBytes(protowire.AppendTag(message, protowire.Number(i+1), protowire.BytesType), value)
	}
	return message
}

// call sends one message, and returns the stream of answers.
func (c etcdConn) call(ctx context.Context, method string, message []byte) (io.ReadCloser, error) {
	framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.addr+"/etcdserverpb."+method, bytes.NewReader(framed))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/grpc")
	answer, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	return answer.Body, nil
}

func readMessage(stream io.Reader) ([]byte, error) {
	var head [5]byte
	if _, err := io.ReadFull(stream, head[:]); err != nil {
		return nil, fmt.Errorf("etcd gave no answer: %w", err)
	}
	message := make([]byte, binary.BigEndian.Uint32(head[1:]))
	_, err := io.ReadFull(stream, message)
	return message, err
}

func (c etcdConn) put(ctx context.Context, key string, value []byte) error {
	stream, err := c.call(ctx, "KV/Put", fields([]byte(key), value))
	if err != nil {
		return err
	}
	defer stream.Close()
	if _, err = readMessage(stream); err == nil {
		_, err = io.Copy(io.Discard, stream)
	}
	return err
}

// watch returns once the watch has been made.
func (c etcdConn) watch(ctx context.Context, prefix string) (stream, error) {
	events, err := c.call(ctx, "Watch/Watch", fields(fields([]byte(prefix), []byte(prefix+"\xff"))))
	if err != nil {
		return stream{}, err
	}
	s := stream{
		next:   func() ([]byte, error) { return readMessage(events) },
		Closer: closer(func() error { defer c.Close(); return events.Close() }),
	}
	_, err = s.next()
	return s, err
}
