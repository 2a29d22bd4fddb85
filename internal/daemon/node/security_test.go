package node_test

import (
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func (d *depot) credential() *credential.Credential {
	cred, err := credential.Load(d.cfg.CredentialFile)
	must(d.t, err)
	return cred
}

func (d *depot) dial(as *credential.Credential, protocol string) (*tls.Conn, error) {
	return tls.Dial("tcp", d.cfg.Listen, &tls.Config{
		Certificates: []tls.Certificate{*as.Certificate()}, NextProtos: []string{protocol}, InsecureSkipVerify: true,
	})
}

// askForSnapshot opens a bulk link, as someone who knows the epoch's hash. It
// returns nil if the node closes the link without sending a byte.
func (d *depot) askForSnapshot(as *credential.Credential) *tls.Conn {
	conn, err := d.dial(as, "tideline/11/bulk")
	if err != nil {
		return nil
	}
	d.t.Cleanup(func() { conn.Close() })
	e := d.status().Epoch
	id := epoch.ID{Number: e.Number}
	_, err = hex.Decode(id.Hash[:], []byte(e.Hash))
	must(d.t, err)
	const frameControl, join = 4, 1 // see docs/formats/transfer.md
	hello := wire.AppendString([]byte{frameControl, join}, id.Append(nil))
	hello = binary.LittleEndian.AppendUint32(hello, crc32.Checksum(hello, crc32.MakeTable(crc32.Castagnoli)))
	_, _ = conn.Write(append(binary.AppendUvarint(nil, uint64(len(hello))<<3|uint64(host.TopicRejoin)), hello...)) // the read tells
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		return nil
	}
	return conn
}

func (d *depot) linkedTo(name string) bool {
	return slices.ContainsFunc(d.status().Neighbours, func(p api.Neighbour) bool { return p.Name == name })
}

// awaitShutOut wants another credential to be served meanwhile, since a node that is full refuses everyone.
func (d *depot) awaitShutOut(cred *credential.Credential) {
	d.t.Helper()
	serves := func(as *credential.Credential) bool {
		conn := d.askForSnapshot(as)
		if conn != nil {
			conn.Close() // or it would keep its place
		}
		return conn != nil
	}
	sound := d.recruit("bystander").credential()
	nodetest.Eventually(d.t, cred.Name()+" is shut out", func() bool { return !serves(cred) && serves(sound) })
}

func TestRemovalIsSwarmWideAndKeepsTheWrites(t *testing.T) {
	s := newSwarm(t, 5)
	away, gone := s[3], s[4]
	gone.write(api.Put, "before", `{}`)
	converge(s...)
	open := s[1].askForSnapshot(gone.credential())
	if open == nil {
		t.Fatal("a member got no snapshot")
	}
	away.stop()
	must(t, s[0].RemoveMember(t.Context(), "e", false))
	// The source would end an idle link itself, but only after a minute.
	must(t, open.SetReadDeadline(time.Now().Add(45*time.Second)))
	if _, err := io.Copy(io.Discard, open); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("an open bulk link outlived the removal")
	}
	compact(s[:3]...)
	gone.stop()
	converge(away.start(), s[0])

	// A depot that knows of its removal refuses writes, but a stolen one need not be so polite.
	_, err := gone.start().Store().Write([]api.Edit{{Op: api.Put, Key: "after", Doc: []byte(`{}`)}}, "")
	must(t, err)
	s[0].write(api.Put, "secret", `{}`)
	compact(s[:4]...)
	for _, d := range s[:4] {
		d.awaitShutOut(gone.credential())
		d.has("before", `{}`)
		d.has("after", "")
		if d.linkedTo("e") || slices.Contains(d.status().Voters, "e") {
			t.Errorf("e is still in: %+v", d.status())
		}
	}
	gone.has("secret", "")
	must(t, credential.Enroll(gone.authority, "e"))
	s[0].awaitShutOut(gone.credential())
}

func TestRenewingAndRevokingNeedNoRestart(t *testing.T) {
	s := newSwarm(t, 3)
	b := s[1]
	old := b.credential()
	must(t, credential.Enroll(b.authority, "b"))
	if s[2].askForSnapshot(old) == nil {
		t.Fatal("the old certificate should hold until it is revoked")
	}
	if err := s[0].Revoke(t.Context(), "b", "serial"); api.CodeOf(err) != api.CodeBadRequest {
		t.Errorf("a bad serial gave %v", err)
	}
	must(t, s[0].Revoke(t.Context(), "b", "00"+strings.ToUpper(old.Identity().Serial)))
	for _, d := range []*depot{s[0], s[2]} {
		d.awaitShutOut(old)
	}
	b.write(api.Put, "renewed", `{}`)
	converge(s...)
	compact(s...)
	s[2].stop()
	s[2].start().has("renewed", `{}`)
	if s[2].askForSnapshot(old) != nil || s[2].askForSnapshot(b.credential()) == nil {
		t.Error("after a compaction and a restart, only the new certificate should hold")
	}
}

func TestAnotherAuthorityGetsNothing(t *testing.T) {
	a := newSwarm(t, 1)[0]
	stranger := enroll(t, newAuthority(t), "b", a.cfg.Listen).start()
	nodetest.Eventually(t, "the stranger has tried", func() bool {
		_, links, err := stranger.Stats(t.Context())
		return err == nil && links.RefusedHandshakes > 1
	})
	if got := stranger.status(); got.Epoch.Number != 0 || len(got.Neighbours) > 0 || a.askForSnapshot(stranger.credential()) != nil {
		t.Errorf("the stranger got in: %+v", got)
	}
	// That stranger distrusts the node too. This one does not care who answers.
	conn, err := a.dial(stranger.credential(), "tideline/11/live")
	if err == nil {
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
	}
	if err == nil || !strings.Contains(err.Error(), "bad certificate") {
		t.Errorf("a live link gave %v", err)
	}
}

func TestAnotherSwarmGetsNothing(t *testing.T) {
	a := newSwarm(t, 1)[0]
	a.write(api.Put, "ours", `{}`)
	other := a.recruit("b").found("")
	other.write(api.Put, "theirs", `{}`)
	a.awaitAlarm("b belongs to another swarm")
	other.awaitAlarm("a belongs to another swarm")
	if a.askForSnapshot(other.credential()) != nil || a.linkedTo("b") {
		t.Error("the other swarm's node has a link")
	}
	a.has("theirs", "")
	other.has("ours", "")
}

func TestAnUnknownWireVersionIsRefused(t *testing.T) {
	a := newSwarm(t, 1)[0]
	_, err := a.dial(a.recruit("b").credential(), "tideline/1/live")
	if err == nil || !strings.Contains(err.Error(), "no application protocol") {
		t.Errorf("another version got %v", err)
	}
}

func TestACredentialIsShutOutBeforeItsDepotHasJoined(t *testing.T) {
	s := newSwarm(t, 2)
	stolen, misnamed, closed := s[0].recruit("new").credential(), s[0].recruit("other").credential(), s[0].recruit("closed").credential()
	must(t, s[0].Revoke(t.Context(), "new", stolen.Identity().Serial))
	must(t, s[0].Revoke(t.Context(), "ohter", misnamed.Identity().Serial))
	if err := s[0].RemoveMember(t.Context(), "closed", true); api.CodeOf(err) != api.CodeNotFound {
		t.Errorf("a removal of a name that may be a slip gave %v", err)
	}
	if err := s[0].BarName(t.Context(), "no\x00name"); api.CodeOf(err) != api.CodeBadRequest {
		t.Errorf("barring what cannot be a name gave %v", err)
	}
	must(t, s[0].BarName(t.Context(), "closed"))
	compact(s...)
	s[1].stop()
	converge(s[0], s[1].start())
	for _, d := range s {
		for _, cred := range []*credential.Credential{stolen, misnamed, closed} {
			d.awaitShutOut(cred)
		}
		members, err := d.Members(t.Context())
		must(t, err)
		if in := slices.DeleteFunc(members, func(m api.Member) bool { return m.Removed }); len(in) != len(s) {
			t.Errorf("a depot that has never joined counts as a member: %+v", in)
		}
	}

	// The depot itself joins with a new credential, and the old one stays out.
	renewed := s[0].recruit("new").start()
	converge(s[0], renewed)
	s[0].awaitShutOut(stolen)
}
