package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// These drills are about who gets nothing.

// An outsider is a further node, which only its drill talks to. It dials the first node directly, so it is used only while no link is cut.
type outsider struct {
	api, redis string
	cmd        *exec.Cmd
}

func (r *round) startOutsider(depot, credential string, flags ...string) *outsider {
	return r.startBeside(depot, credential, append(flags, "--no-vote", "--compact-every", "0", "--listen", fmt.Sprintf("%s.250:%d", r.subnet, peerPort+r.outsiders), "--peer", r.peer(0))...)
}

func (r *round) startBeside(depot, credential string, flags ...string) *outsider {
	r.outsiders++
	address := func(port int) string { return fmt.Sprintf("%s.250:%d", r.subnet, port+r.outsiders) }
	o := &outsider{api: address(apiPort), redis: address(redisPort)}
	o.cmd = exec.Command(r.binary, append([]string{"serve", "--data", filepath.Join(r.dir, depot), "--credential", credential, "--api", o.api, "--redis", o.redis}, flags...)...)
	o.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(o.cmd.Start())
	r.poll("^200", func() *Event { return o.ask("", "GET", "/healthz", "") })
	return o
}

func (o *outsider) stop() {
	_ = o.cmd.Process.Kill()
	_ = o.cmd.Wait()
}

func (o *outsider) ask(token, method, path, body string, head ...string) *Event {
	if token != "" {
		head = append(head, "Authorization", "Bearer "+token)
	}
	e := &Event{Node: -1, Method: method, Path: path, Body: body}
	e.exchange(&http.Client{Timeout: 30 * time.Second}, o.api, head)
	return e
}

func (o *outsider) askRedis(commands string) *Event {
	e := &Event{Node: -1, Method: "redis", Path: commands}
	if conn, err := net.Dial("tcp", o.redis); err == nil {
		defer conn.Close()
		reply, err := converse(conn, commands)
		e.Err = fmt.Sprint(reply, err)
	}
	return e
}

// strangers tries the ways in that need no token: as a node of another authority or swarm, with no certificate, and from a web page.
func strangers(r *round) {
	secret, planted := r.drillKey("secret"), r.drillKey("planted")
	r.edit(0, "put", secret, doc{"v": 1})
	foreign, apart := fmt.Sprint("foreign", r.ops.Add(1)), fmt.Sprint("apart", r.ops.Add(1))
	authority := filepath.Join(r.dir, foreign+".ca")
	r.command(r.binary, "swarm", "new", authority)
	r.command(r.binary, "swarm", "enroll", authority, foreign)
	r.enroll(apart)
	r.command(r.binary, "init", "--data", filepath.Join(r.dir, apart), "--credential", r.credential(apart))
	ofAuthority, ofSwarm := r.startOutsider(foreign, filepath.Join(authority, foreign+".pem")), r.startOutsider(apart, r.credential(apart))
	defer ofAuthority.stop()
	defer ofSwarm.stop()
	r.demand(ofSwarm.ask("", "PUT", "/v1/docs/"+planted, "{}"), "^200", P(16), "a sound write was refused")
	sleep(4)
	r.demand(ofAuthority.ask("", "GET", "/v1/docs/"+secret, ""), `^503 .*"joining"`, P(76), "a node of another authority joined")
	r.demand(ofSwarm.ask("", "GET", "/v1/docs/"+secret, ""), "^404", P(76), "a node of another swarm got a document")
	r.demand(r.at(0).get(planted), "^404", P(76), "a node of another swarm planted a document")
	r.demand(knock(r.peer(r.any())), "^0 .*certificate", P(76), "a peer with no certificate was not refused")

	for _, head := range [][]string{{"Host", "evil.example"}, {"Origin", "https://evil.example"}} {
		r.demand(r.at(r.any()).call("GET", "/v1/docs/"+secret, "", head...), "^403", P(77), "a node without tokens served a foreign Host or Origin")
	}
	open := r.tideline("serve", "--data", filepath.Join(r.dir, "never"), "--credential", r.credential(apart), "--api", "0.0.0.0:0", "--listen", "127.0.0.1:0")
	r.demand(open, "^2 (?s:.*)token", P(77), "a node without tokens served beyond loopback")
}

// knock connects to a peer port with TLS and no certificate. The status is the number of bytes that it got.
func knock(address string) *Event {
	e := &Event{Node: -1, Method: "TLS", Path: address}
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 30 * time.Second}, "tcp", address, &tls.Config{InsecureSkipVerify: true})
	if err == nil {
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
		var got []byte
		got, err = io.ReadAll(conn)
		e.Status = len(got)
	}
	e.Err = fmt.Sprint(err)
	return e
}

// guest lets in a depot that requires tokens, and tries its tokens. It then removes that depot, or revokes its certificate.
func guest(r *round) {
	depot, secret := fmt.Sprint("guest", r.ops.Add(1)), r.drillKey("secret")
	token := func(role string, prefixes ...string) string {
		wanted := doc{"name": depot + role, "role": role}
		if prefixes != nil {
			wanted["prefixes"] = prefixes
		}
		made := r.at(0).call("POST", "/v1/tokens", encode(wanted))
		r.demand(made, `^20.*"secret"`, P(77), "a token could not be made")
		return made.A().Secret
	}
	reader, writer, admin := token("read"), token("write", "drill/gate/"), token("admin")
	r.edit(0, "put", secret, doc{"v": 1})
	r.enroll(depot)
	o := r.startOutsider(depot, r.credential(depot), "--require-tokens")
	defer o.stop()
	if !r.await(func() *Event { return o.ask(reader, "GET", "/v1/docs/"+secret, "") }, "^200", P(71), "a depot that can only dial out did not join") {
		return
	}
	r.tryTokens(o, reader, writer, secret)
	r.demand(r.at(0).call("DELETE", "/v1/tokens/"+depot+"write", ""), "^20", P(77), "a token could not be revoked")
	r.await(func() *Event { return o.ask(writer, "GET", "/v1/docs/drill/gate/1", "") }, "^401", P(77), "a revoked token still works")
	r.demand(o.askRedis("AUTH "+writer+";HGET drill/gate/1 v"), "WRONGPASS", P(77, 70), "a revoked token still works")

	if r.Intn(2) == 0 {
		r.demand(r.at(0).call("POST", "/v1/members/"+depot+"/revoke?serial="+serialOf(r.credential(depot)), ""), "^20", P(76), "a certificate could not be revoked")
	} else {
		r.demand(r.at(0).call("DELETE", "/v1/members/"+depot, ""), "^20", P(76), "a depot could not be removed")
	}
	heard := r.edit(0, "put", secret, doc{"v": 2}) // a node's changes arrive in order
	each(r.size(), func(i int) { r.readAfter(i, secret, heard) })
	sleep(1)
	later, planted := r.drillKey("secret"), r.drillKey("planted")
	r.edit(r.any(), "put", later, doc{"v": 1})
	o.ask(admin, "PUT", "/v1/docs/"+planted, "{}")
	sleep(4)
	r.demand(o.ask(reader, "GET", "/v1/docs/"+later, ""), "^404", P(76), "a depot that was shut out got a document")
	r.demand(r.at(r.any()).get(planted), "^404", P(76), "a depot that was shut out planted a document")
}

// tryTokens has a reader of everything and a writer under drill/gate/ ask for what they may have, and for what they may not.
func (r *round) tryTokens(o *outsider, reader, writer, secret string) {
	for _, try := range []struct{ token, method, path, body, want string }{
		{"", "GET", "/v1/docs/" + secret, "", "401"},
		{"", "GET", "/v1/status", "", "401"},
		{"", "GET", "/metrics", "", "401"},
		{"", "GET", "/v1/docs/" + secret + "?token=" + reader, "", "40[01]"},
		{reader + "x", "GET", "/v1/docs/" + secret, "", "401"},
		{reader, "PUT", "/v1/docs/" + secret, "{}", "403"},
		{reader, "DELETE", "/v1/docs/" + secret, "", "403"},
		{reader, "POST", "/v1/increment/" + secret, `{"v":1}`, "403"},
		{reader, "POST", "/v1/quarantine/discard?all=true", "", "403"},
		{reader, "GET", "/v1/backup", "", "403"},
		{reader, "GET", "/debug/pprof/", "", "403"},
		{writer, "PUT", "/v1/docs/drill/gate/1", `{"v":1}`, "200"},
		{writer, "GET", "/v1/docs?prefix=drill/gate/", "", "200"},
		{writer, "GET", "/v1/docs/" + secret, "", "403"},
		{writer, "PUT", "/v1/docs/drill/gate", "{}", "403"},
		{writer, "POST", "/v1/batch", encode(doc{"edits": []edit{{Op: "delete", Key: "drill/gate/1"}, {Op: "delete", Key: secret}}}), "403"},
		{writer, "GET", "/v1/docs/drill/gate/1", "", "200"},
		{writer, "GET", "/v1/docs?prefix=drill/", "", "403"},
		{writer, "POST", "/v1/query", `{"prefix":"","where":{"v":1}}`, "403"},
		{writer, "GET", "/v1/changes?prefix=drill/", "", "403"},
		{writer, "GET", "/v1/watch?prefix=drill/", "", "403"},
		{writer, "GET", "/v1/conflicts", "", "403"},
		{writer, "GET", "/v1/quarantine?prefix=mix/", "", "403"},
		{writer, "GET", "/v1/quarantine/counts", "", "403"},
		{writer, "GET", "/v1/members/d0/writes?outcome=kept", "", "403"},
		{writer, "POST", "/v1/quarantine/retry?all=true", "", "403"},
		{writer, "POST", "/v1/epochs", "", "403"},
		{writer, "DELETE", "/v1/members/d0", "", "403"},
		{writer, "POST", "/v1/tokens", `{"name":"mine","role":"admin"}`, "403"},
	} {
		r.demand(o.ask(try.token, try.method, try.path, try.body), "^"+try.want, P(77), "a client did not get just what its token allows")
	}
	for _, try := range [][2]string{
		{"HGET " + secret + " v", "NOAUTH"},
		{"AUTH " + reader + ";HGET " + secret + " v", `\[1\]`},
		{"AUTH " + reader + ";DEL " + secret, "NOPERM"},
		{"AUTH " + writer + ";HGET " + secret + " v", "NOPERM"},
		{"AUTH " + writer + ";SCAN 0", "NOPERM"},
	} {
		r.demand(o.askRedis(try[0]), try[1], P(77, 70), "a Redis client did not get just what its token allows")
	}
}

// serialOf returns the serial number of the first certificate in a credential, which is the depot's own.
func serialOf(credential string) string {
	text, err := os.ReadFile(credential)
	must(err)
	block, rest := pem.Decode(text)
	for block.Type != "CERTIFICATE" {
		block, rest = pem.Decode(rest)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	must(err)
	return fmt.Sprintf("%X", certificate.SerialNumber.Bytes())
}
