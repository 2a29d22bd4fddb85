package client

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
)

// ErrCleartextToken marks a request that was not sent, because others on the network could have read its token.
var ErrCleartextToken = errors.New("a token is not sent beyond this machine without TLS")

// WithToken sends a bearer token with every request. The node's URL must be https, or on loopback.
func WithToken(secret string) Option { return func(c *Client) { c.token.secret = secret } }

// WithCleartextToken lets the token go to any http URL. It is for a network that is private by other means, such as a VPN.
func WithCleartextToken() Option { return func(c *Client) { c.token.cleartext = true } }

type token struct {
	secret    string
	cleartext bool
}

func (t token) addTo(r *http.Request) error {
	if t.isExposedAt(r.URL) {
		return fmt.Errorf("%s: %w", r.URL.Host, ErrCleartextToken)
	}
	if t.secret != "" {
		r.Header.Set("Authorization", "Bearer "+t.secret)
	}
	return nil
}

func (t token) isExposedAt(u *url.URL) bool {
	isLoopback := u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback()
	return t.secret != "" && !t.cleartext && u.Scheme != "https" && !isLoopback
}
