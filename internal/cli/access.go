package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/internal/server/resp"
	"github.com/tidewater-freight/tideline/internal/server/token"
)

// access decides who may reach a node's client listeners, and how.
type access struct {
	tokenFile, certFile, keyFile    string
	open, requireTokens, localPages bool
	cleartext                       bool

	tokens *token.Set // nil if clients need none
	cert   atomic.Pointer[tls.Certificate]
}

func (a *access) addFlags(flags *pflag.FlagSet) {
	// Either of these two limits each client to its role; their cost has not been measured. Off because a new node listens
	// only on loopback, and has no token yet. Turn one on before any other machine can reach the API. See
	// journal/85-copies-sessions-and-tokens.md.
	flags.StringVar(&a.tokenFile, "tokens", "", "require of clients a token from this `file`, or a swarm-wide one (see tideline token new)")
	flags.BoolVar(&a.requireTokens, "require-tokens", false, "require of clients a swarm-wide token, with no file")
	// Keeps tokens and documents from being read on the way; its cost has not been measured. Off because it needs a
	// certificate. Tokens need it beyond loopback. It has no journal entry: see docs/security.md.
	flags.StringVar(&a.certFile, "tls-cert", "", "serve clients over TLS, with the PEM certificate in this `file`")
	flags.StringVar(&a.keyFile, "tls-key", "", "the PEM `file` of that certificate's key")
	// Lets a web application in development call the API with no token. Off because any page served from this machine is
	// then an admin. Turn it on only on a developer's machine. It has no gain to measure, and no journal entry: see
	// docs/cli.md.
	flags.BoolVar(&a.localPages, "allow-local-pages", false, "without tokens, let web pages from any port of this machine call the API")
	// Saves making tokens. Off because it gives the data to whoever can connect. Turn it on only where the network or a
	// proxy keeps others out. It has no gain to measure, and no journal entry: see docs/security.md.
	flags.BoolVar(&a.open, "insecure-open-api", false, "allow an address beyond loopback without tokens: whoever reaches it is an admin")
	addCleartextFlag(flags, &a.cleartext)
}

const cleartextFlag = "insecure-cleartext-tokens"

// addCleartextFlag is for a node and for its clients alike, so that one setting serves both.
func addCleartextFlag(flags *pflag.FlagSet, allowed *bool) {
	// Saves a certificate. Off because whoever sees a token can use it. Turn it on only where a VPN, or a proxy on a
	// private network, keeps others from listening. It has no gain to measure: see journal/680-safe-defaults.md.
	flags.BoolVar(allowed, cleartextFlag, false, "allow tokens to cross the network without TLS")
}

// load reads the files that the flags name.
func (a *access) load() (err error) {
	if (a.certFile == "") != (a.keyFile == "") {
		return usagef("--tls-cert and --tls-key go together")
	}
	switch {
	case a.tokenFile != "":
		a.tokens, err = token.Load(a.tokenFile)
	case a.requireTokens:
		a.tokens = token.NoFile()
	}
	if err != nil {
		return err
	}
	return a.loadCertificate()
}

// reload reads them again. What fails to load stays as it was.
func (a *access) reload() (err error) {
	if a.tokens != nil {
		err = a.tokens.Reload()
	}
	return errors.Join(err, a.loadCertificate())
}

func (a *access) loadCertificate() error {
	if a.certFile == "" {
		return nil
	}
	cert, err := tls.LoadX509KeyPair(a.certFile, a.keyFile)
	if err != nil {
		return fmt.Errorf("load --tls-cert and --tls-key: %w", err)
	}
	a.cert.Store(&cert)
	return nil
}

// A certificate raises an alarm in the last quarter of its life, within these bounds.
// The longer is enough to reach every depot of a fleet, whose certificates all end together.
const leastCertificateWarning, certificateWarning = 7 * 24 * time.Hour, 60 * 24 * time.Hour

func (a *access) certificateEnds() time.Time { return a.cert.Load().Leaf.NotAfter }

func (a *access) alarms() []api.Alarm {
	if a.certFile == "" {
		return nil
	}
	cert := a.cert.Load().Leaf
	left, life := time.Until(cert.NotAfter), cert.NotAfter.Sub(cert.NotBefore)
	if left > min(certificateWarning, max(life/4, leastCertificateWarning)) {
		return nil
	}
	verb := "expires"
	if left <= 0 {
		verb = "expired"
	}
	return []api.Alarm{api.Alarmf(api.AlarmAPICertificate, "the API's certificate %s at %s, and clients refuse it from then on. Put a new one in %s, and reload", verb, timestamp(cert.NotAfter), a.certFile)}
}

// tlsConfig is nil if clients speak in the clear.
func (a *access) tlsConfig() *tls.Config {
	if a.certFile == "" {
		return nil
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return a.cert.Load(), nil }}
}

// listen opens the listener that a flag names, unless it would be open to the
// network by accident. It judges the address that was bound, not how it was spelt.
func (a *access) listen(flag, addr string, log *slog.Logger) (net.Listener, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flag, err)
	}
	switch {
	case l.Addr().(*net.TCPAddr).IP.IsLoopback():
	case a.tokens == nil && !a.open:
		l.Close()
		return nil, usagef("--%s %s reaches beyond this machine, and no tokens are set up: "+
			"make one with `tideline token new` and pass --tokens or --require-tokens, or waive them with --insecure-open-api", flag, addr)
	case a.tokens == nil:
		log.Warn("anyone who can reach this address is an admin", flag, addr)
	case a.certFile == "" && !a.cleartext:
		l.Close()
		return nil, usagef("--%s %s reaches beyond this machine, where tokens would cross the network in the clear: "+
			"pass --tls-cert and --tls-key, which `tideline swarm enroll --api-host` makes, or waive them with --%s", flag, addr, cleartextFlag)
	case a.certFile == "":
		log.Warn("tokens cross the network in the clear; set --tls-cert and --tls-key", flag, addr)
	}
	return l, nil
}

func (a *access) apiOptions(log *slog.Logger) httpapi.Options {
	return httpapi.Options{Tokens: a.tokens, AnyHost: a.open, LocalPages: a.localPages, TLS: a.tlsConfig(), Log: log}
}

func (a *access) redisOptions(log *slog.Logger) resp.Options {
	return resp.Options{Tokens: a.tokens, TLS: a.tlsConfig(), Log: log}
}
