package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"

	"golang.org/x/net/proxy"
)

// errProxyRefused marks a proxy's answer that an operator should see, since dialling again will not change it.
var errProxyRefused = errors.New("the proxy refused")

// proxySetting is ALL_PROXY and NO_PROXY.
type proxySetting struct {
	url    *url.URL // nil if there is none
	except string
}

func proxyFromEnvironment() (proxySetting, error) {
	name := cmp.Or(os.Getenv("ALL_PROXY"), os.Getenv("all_proxy"))
	if name == "" {
		return proxySetting{}, nil
	}
	if !strings.Contains(name, "://") {
		name = "http://" + name // as curl takes it
	}
	u, err := url.Parse(name)
	if err == nil {
		_, err = dialerFor(u, new(firstHop))
	}
	if err != nil || u.Hostname() == "" { // the error might show a password
		return proxySetting{}, errors.New("ALL_PROXY must be socks5://HOST:PORT, http://HOST:PORT or https://HOST:PORT, with USER:PASSWORD@ before the host if the proxy needs that. Unset it to dial peers directly")
	}
	return proxySetting{u, cmp.Or(os.Getenv("NO_PROXY"), os.Getenv("no_proxy"))}, nil
}

func dialerFor(u *url.URL, hop *firstHop) (proxy.Dialer, error) {
	if u.Scheme == "http" || u.Scheme == "https" {
		return httpProxy{u, hop}, nil
	}
	return proxy.FromURL(u, hop)
}

func (p proxySetting) dial(ctx context.Context, hop *firstHop, addr string) (net.Conn, error) {
	if p.url == nil {
		return hop.DialContext(ctx, "tcp", addr)
	}
	through, err := dialerFor(p.url, hop)
	if err != nil {
		return nil, err
	}
	dialer := proxy.NewPerHost(through, hop)
	dialer.AddFromString(p.except)
	return dialer.DialContext(ctx, "tcp", addr)
}

// httpProxy dials by HTTP's CONNECT method, which package proxy lacks.
type httpProxy struct {
	url *url.URL
	hop *firstHop
}

func (p httpProxy) Dial(network, addr string) (net.Conn, error) {
	return p.DialContext(context.Background(), network, addr)
}

func (p httpProxy) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	raw, err := p.hop.DialContext(ctx, network, net.JoinHostPort(p.url.Hostname(), cmp.Or(p.url.Port(), p.url.Scheme)))
	if err != nil {
		return nil, err
	}
	conn := raw
	if p.url.Scheme == "https" {
		conn = tls.Client(raw, &tls.Config{ServerName: p.url.Hostname()})
	}
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	err = p.open(conn, addr)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

// open asks for a tunnel. The peer says nothing until this end has, so the buffer takes none of its bytes.
func (p httpProxy) open(conn net.Conn, addr string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: addr}, Host: addr, Header: http.Header{}}
	if user := p.url.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return fmt.Errorf("%w: %w", errProxyRefused, err) // as when its certificate is not trusted
	}
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, http.DefaultMaxHeaderBytes)), request) //nolint:bodyclose // its body is the tunnel
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", errProxyRefused, err)
	case answer.StatusCode >= http.StatusInternalServerError: // it is the peer that is down
		return fmt.Errorf("the proxy says %s", answer.Status)
	case answer.StatusCode >= http.StatusMultipleChoices:
		return fmt.Errorf("%w: %s", errProxyRefused, answer.Status)
	}
	return nil
}
