package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
)

// dial fails a live link if another is in its handshake with that address. A dial is repeated every second,
// to find a healed path at once. But on a thin uplink, all those handshakes would crowd each other out for good.
func (t *Transport) dial(l *link, addr string, class host.Class) {
	defer t.retire(l)
	if _, busy := t.greeting.Load(addr); busy && l.class == host.Live {
		return
	}
	s, stream, err := t.connect(l.ctx, addr, l.class)
	if errors.Is(err, errProxyRefused) {
		t.warnProxy.Do(func() { t.log.Warn("cannot dial a peer through the proxy in ALL_PROXY", "addr", addr, "error", err) })
	}
	if err != nil {
		t.log.Debug("cannot reach a peer", "addr", addr, "error", err)
		return
	}
	s.dialled = addr
	if l.class == host.Live {
		if _, busy := t.greeting.LoadOrStore(addr, l); busy {
			s.close()
			return
		}
	}
	greeting, end := context.WithCancel(l.ctx)
	if l.class == host.Live && s.mayBeTunnelled() && s.segmentBytes != leastSegmentBytes {
		t.tasks.Go(func() { t.watchHandshake(greeting, s, class, end) })
	}
	conn, peer, err := t.handshake(greeting, s, stream, tls.Client, t.protocolsFor(class))
	end()
	if err != nil {
		t.refused(addr, err)
		if isRefusal(err) { // each further try would cost a whole handshake
			t.retire(l)
			sleep(t.ctx, refusedPause)
		}
	}
	if t.greeting.CompareAndDelete(addr, l); err != nil {
		return
	}
	peer.Addr = addr
	peer.Dialled = true
	l.run(conn, s, peer)
}

func (t *Transport) acceptAll() {
	var waiting strangers
	for t.ctx.Err() == nil {
		raw, err := t.listener.Accept()
		if err != nil {
			if sleep(t.ctx, acceptPause) {
				t.warnRefused.Do(func() { t.log.Warn("cannot accept peers", "error", err) })
			}
			continue
		}
		ctx, end := context.WithCancel(t.ctx)
		caller := &stranger{network: networkOf(raw.RemoteAddr()), evict: end}
		if !waiting.enter(caller) {
			end()
			_ = raw.Close() // left in the kernel's backlog, such callers would keep everyone else out
			t.refused(raw.RemoteAddr().String(), errors.New("too many handshakes are under way"))
			continue
		}
		t.tasks.Go(func() {
			s := &socket{TCPConn: raw.(*net.TCPConn), counters: &t.counters}
			conn, peer, err := t.handshake(ctx, s, &mayBeSounded{Conn: s}, tls.Server, t.protocolsFor(host.Live, host.Bulk, host.Leaf))
			end()
			waiting.leave(caller)
			if err == nil {
				err = t.admit(conn, s, peer)
			}
			if err != nil && !errors.Is(err, errSounded) {
				t.refused(raw.RemoteAddr().String(), err)
			}
		})
	}
}

// admit runs an accepted link to its end, if there is room for it.
func (t *Transport) admit(conn *tls.Conn, s *socket, peer host.Peer) error {
	t.mu.Lock()
	if t.accepted[peer.Class] >= maxAccepted {
		t.mu.Unlock()
		s.close()
		return fmt.Errorf("%d links are open already", maxAccepted)
	}
	t.accepted[peer.Class]++
	l := t.addLink(carriedAs(peer.Class))
	t.mu.Unlock()

	l.run(conn, s, peer)
	t.mu.Lock()
	t.accepted[peer.Class]--
	t.mu.Unlock()
	t.retire(l)
	return nil
}

// retire ends a link whose connection is closed, or never opened.
func (t *Transport) retire(l *link) {
	l.abort()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end(l)
}

// handshake proves both ends to each other, or closes s.
func (t *Transport) handshake(ctx context.Context, s *socket, stream net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, offer []protocol) (*tls.Conn, host.Peer, error) {
	peer := host.Peer{Addr: s.RemoteAddr().String()}
	names := alpnNames(offer)
	accepts := false // or else it dials, and no leaf may pass for its upstream
	otherVersion := false
	show := func() (*tls.Certificate, error) {
		cert := t.certificate()
		peer.OwnSerial = credential.IdentityOf(cert.Leaf).Serial
		return cert, nil
	}
	conn := side(stream, &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: names,
		// The default post-quantum hybrid adds over a kilobyte each way.
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			otherVersion = speaksOnlyOtherVersions(hello.SupportedProtos, names)
			return nil, nil
		},
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { accepts = true; return show() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return show() },
		// The standard check wants a host name and a right clock, and depots have
		// neither. VerifyConnection replaces it, on both sides.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			chosen := slices.Index(names, state.NegotiatedProtocol)
			if chosen < 0 || len(state.PeerCertificates) == 0 {
				return errors.New("it does not speak the peer protocol")
			}
			verify := t.credential.Verify
			if offer[chosen].class == host.Leaf && accepts {
				verify = t.credential.VerifyLeaf
			}
			id, err := verify(state.PeerCertificates[0])
			peer.Name, peer.Share = id.Name, id.Share
			peer.Serial = id.Serial
			peer.Class = offer[chosen].class
			peer.Version = offer[chosen].version
			return err
		},
	})
	ctx, cancel := context.WithTimeout(ctx, longestHandshake)
	defer cancel()
	t.tasks.Go(func() {
		if s.fallsSilent(ctx) {
			cancel()
		}
	})
	if err := conn.HandshakeContext(ctx); err != nil {
		if s.close(); otherVersion {
			err = errOtherVersion
		}
		return nil, host.Peer{}, fmt.Errorf("handshake: %w", err)
	}
	s.class, s.ofLeaf, s.version, s.upAt = carriedAs(peer.Class), peer.Class == host.Leaf, peer.Version, time.Now()
	return conn, peer, nil
}

// fallsSilent waits until nothing has come for too long, for a handshake on this path. It reports false if ctx ends first.
func (s *socket) fallsSilent(ctx context.Context) bool {
	heardAt := time.Now()
	for sleep(ctx, stallCheck) {
		if last := s.lastRead.Load(); last != nil {
			heardAt = *last
		}
		if time.Since(heardAt) > handshakeQuiet+handshakeTrips*s.roundTrip() {
			return true
		}
	}
	return false
}

// certificate looks at the file on every handshake, so renewal needs no restart.
func (t *Transport) certificate() *tls.Certificate {
	if err := t.credential.Reload(); err != nil {
		t.warnStale.Do(func() { t.log.Warn("keeping the credential already loaded", "error", err) })
	}
	return t.credential.Certificate()
}

// refused tells the operator of a failed handshake, unless the network caused it.
func (t *Transport) refused(addr string, err error) {
	t.counters.refused.Add(1)
	if isRefusal(err) {
		t.warnRefused.Do(func() {
			t.log.Warn("cannot link with a peer; check that both were enrolled in one swarm and run compatible versions", "addr", addr, "error", err)
		})
		return
	}
	t.log.Debug("cannot link with a peer", "addr", addr, "error", err)
}

// isRefusal reports that a handshake failed because one end would not have the other.
func isRefusal(err error) bool {
	var op *net.OpError
	return errors.As(err, &op) && op.Op == "remote error" || errors.Is(err, credential.ErrForeign) || errors.Is(err, errOtherVersion)
}
