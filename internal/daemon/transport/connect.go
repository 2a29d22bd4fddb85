package transport

import (
	"context"
	"net"

	"golang.org/x/net/proxy"
)

// connect opens a TCP connection to a peer. If ALL_PROXY names a SOCKS5 proxy
// it goes through that, except to the hosts listed in NO_PROXY.
func (t *Transport) connect(ctx context.Context, addr string) (*net.TCPConn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	hop := &firstHop{Dialer: net.Dialer{Control: t.tuneSocket}}
	if _, err := proxy.FromEnvironmentUsing(hop).(proxy.ContextDialer).DialContext(ctx, "tcp", addr); err != nil {
		return nil, err
	}
	return hop.conn, nil
}

// firstHop keeps the socket that it opens, which package proxy would hide.
type firstHop struct {
	net.Dialer
	conn *net.TCPConn
}

func (h *firstHop) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := h.Dialer.DialContext(ctx, network, addr)
	h.conn, _ = conn.(*net.TCPConn)
	return conn, err
}
