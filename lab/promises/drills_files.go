package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"time"
)

// upload is a file that a drill has made. Its text repeats a mark that nothing else has.
type upload struct{ key, mark, sum, name, change string }

// file sends a request for one. The outcome has the hash of any bytes that come, and not those.
func (r *round) file(node int, method, target, body string, after ...string) *Event {
	run, _ := r.life(node)
	e := &Event{Node: node, Method: method, Path: "/v1/files" + target}
	request, err := http.NewRequest(method, "http://"+r.api(node, run)+e.Path, strings.NewReader(body))
	must(err)
	if len(after) > 0 {
		request.Header.Set("Tideline-After", strings.Join(after, ","))
	}
	response, err := (&http.Client{Timeout: time.Minute}).Do(request)
	var text []byte
	if err == nil {
		text, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	if err != nil {
		e.Err = err.Error()
	} else if e.Status, e.Err = response.StatusCode, string(text); response.Header.Get("Tideline-Upload") != "" {
		e.Err = fmt.Sprintf("%x", sha256.Sum256(text))
	}
	return e
}

func (r *round) upload(node int, key string) upload {
	u := upload{key: key, mark: noise(24)}
	body := strings.Repeat(u.mark, 1+r.Intn(20_000))
	u.sum = fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
	e := r.poll("^[24]", func() *Event { return r.file(node, "POST", "/"+key, body) })
	r.demand(e, fmt.Sprintf(`^200 .*"sha256":"%s","size":%d`, u.sum, len(body)), P(106, 16), "a sound upload was refused")
	var receipt struct{ Upload, Change string }
	_ = decode([]byte(e.Err), &receipt) // that has been judged
	u.name, u.change = receipt.Upload, receipt.Change
	return u
}

// readsAt stops at a 404 or at any bytes, so neither can pass for a delay.
func (r *round) readsAt(node int, u upload, promise int) {
	e := r.poll("^(200|404)", func() *Event { return r.file(node, "GET", "/"+u.key+"?upload="+u.name, "", u.change) })
	r.demand(e, "^200 "+u.sum, P(promise), "a file did not come back as it went")
}

// leavesEveryDisk searches the data folders for an upload's bytes.
func (r *round) leavesEveryDisk(u upload) {
	for node := range r.size() {
		r.await(func() *Event {
			found, _ := exec.Command("grep", "-rlF", "-e", u.mark, r.data(node)).Output()
			return &Event{Node: node, Method: "grep", Err: string(found)}
		}, "^0 $", P(108), "the bytes of an erased file are still on a disk")
	}
}

// outliveOrigin has a site take files while it is cut off, and damages one. Once they are shared, that disk goes, and then another.
func outliveOrigin(r *round) {
	origin := r.any()
	r.cutOff([]int{origin})
	var made []upload
	for range 4 {
		made = append(made, r.upload(origin, r.drillKey("file")))
	}
	r.await(r.statusOf(origin), `"unshared":\{[^}]*"files":([4-9]|\d\d)`, P(106), "files that only one disk has are not counted as unshared")
	r.kill(origin)
	r.damageFile(origin, `^files/.*\.twin$`, r.Rand)
	r.start(origin)
	r.readsAt(origin, made[0], 106)
	r.drainAndWipe(origin)
	for node := range r.size() { // by the runbook, the next disk waits until all are whole again
		r.awaitShared(node)
	}
	r.drainAndWipe((origin + 1) % r.size())
	for node := range r.size() {
		for _, u := range made {
			r.readsAt(node, u, 106)
		}
	}
}

// raceUploads has a site that is cut off replace a file, while the others delete it and upload their own.
func raceUploads(r *round) {
	these, others := r.some(1)
	away, key := these[0], r.drillKey("raced")
	first := r.upload(away, key)
	for node := range r.size() { // so that every cache has it
		r.readsAt(node, first, 106)
	}
	asleep := others[1]
	r.kill(asleep)
	r.cutOff(these)
	unseen := r.upload(away, key)
	r.demand(r.file(others[0], "DELETE", "/"+key, ""), "^200", P(108, 16), "a sound delete was refused")
	rival := r.upload(others[0], key)
	r.mend()
	for node := range r.size() {
		r.readsAt(node, unseen, 107)
		r.readsAt(node, rival, 107)
		r.demand(r.file(node, "GET", "?prefix="+key, ""), `^200 .*"conflicts":\[\{[^{]*\}\]`, P(107), "the loser of two uploads is not listed")
	}
	r.leavesEveryDisk(first)
	r.demand(r.file(asleep, "DELETE", "/"+key, ""), "^200", P(108, 16), "a sound delete was refused")
	r.leavesEveryDisk(unseen)
	r.leavesEveryDisk(rival)
}
