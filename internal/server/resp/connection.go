package resp

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// redisVersion is the release whose replies ours follow. Some clients refuse a
// server that names none.
const redisVersion = "7.0.0"

// auth takes a token as the password. A user name means nothing.
func (s *session) auth(args []string) error {
	if err := s.logIn(args[len(args)-1]); err != nil {
		return err
	}
	s.out.status("OK")
	return nil
}

func (s *session) logIn(secret string) error {
	grant, err := s.gate.Grant(secret)
	if err != nil {
		return err
	}
	if grant.Role == token.None {
		return refusal("WRONGPASS the password is not one of this node's tokens")
	}
	s.secret = secret
	return nil
}

// hello is HELLO [protocol [AUTH user token] [SETNAME name]].
func (s *session) hello(args []string) error {
	resp3 := s.out.resp3
	if len(args) > 0 {
		if args[0] != "2" && args[0] != "3" {
			return refusal("NOPROTO unsupported protocol version")
		}
		resp3 = args[0] == "3"
		args = args[1:]
	}
	for len(args) > 0 {
		switch option := strings.ToLower(args[0]); {
		case option == "auth" && len(args) >= 3:
			if err := s.logIn(args[2]); err != nil {
				return err
			}
			args = args[3:]
		case option == "setname" && len(args) >= 2:
			args = args[2:]
		default:
			return errSyntax
		}
	}
	if s.role() == token.None {
		return errNoAuth
	}
	s.out.resp3 = resp3
	proto := int64(2)
	if resp3 {
		proto = 3
	}
	s.out.pairs(6)
	for _, word := range []string{"server", "tideline", "version", redisVersion, "mode", "standalone", "role", "master", "proto"} {
		s.out.text(word)
	}
	s.out.integer(proto)
	s.out.text("modules")
	s.out.array(0)
	return nil
}

func (s *session) ping(args []string) error {
	if len(args) == 0 {
		s.out.status("PONG")
	} else {
		s.out.text(args[0])
	}
	return nil
}

func (s *session) selectDB(args []string) error {
	if args[0] != "0" {
		return refusal("ERR DB index is out of range")
	}
	s.out.status("OK")
	return nil
}

// client accepts, and forgets, what libraries say of themselves on connecting.
func (s *session) client(args []string) error {
	if !strings.EqualFold(args[0], "setname") && !strings.EqualFold(args[0], "setinfo") {
		return refusef("ERR unknown subcommand '%.64s': CLIENT takes only SETNAME and SETINFO", args[0])
	}
	s.out.status("OK")
	return nil
}

func (s *session) quit([]string) error {
	s.out.status("OK")
	s.ended = true
	return nil
}

// wait is WAIT replicas milliseconds. It waits for all that this node has written,
// which includes the connection's own writes, and counts the other depots that have it on disk.
func (s *session) wait(args []string) error {
	replicas, replicasOK := parseInteger(args[0])
	timeout, timeoutOK := parseInteger(args[1])
	switch {
	case !replicasOK || !timeoutOK:
		return errNotInteger
	case timeout < 0:
		return refusal("ERR timeout is negative")
	case timeout == 0 || timeout > api.MaxWait.Milliseconds():
		timeout = api.MaxWait.Milliseconds()
	}
	s.flush() // the earlier replies need not wait
	want := 1 + int(min(max(replicas, 0), api.MaxCopies))
	ctx, stop := s.untilHangUp()
	defer stop()
	held, _ := s.backend.AwaitCopies(store.WithWritesSince(ctx, s.began), "", want, time.Duration(timeout)*time.Millisecond) // an error only ends the wait
	s.out.integer(int64(held - 1))
	return nil
}

// lastView is TIDELINE.VIEW. It describes the connection's last answer about
// documents rather than the node now, since a swap may have come in between.
func (s *session) lastView([]string) error {
	if s.view.Epoch.Number == 0 {
		s.out.null()
		return nil
	}
	s.out.pairs(3)
	s.out.text("epoch")
	s.out.integer(int64(s.view.Epoch.Number))
	s.out.text("hash")
	s.out.text(s.view.Epoch.Hash)
	s.out.text("stale")
	s.out.boolean(s.view.Stale)
	return nil
}

// info gives every section, whichever were asked for.
func (s *session) info([]string) error {
	status, err := s.backend.Status(s.ctx, false)
	if err != nil {
		return err
	}
	flag := map[bool]int{true: 1}
	s.out.text(strings.ReplaceAll(fmt.Sprintf(infoFormat, redisVersion, flag[status.Epoch.Number == 0],
		status.Node, status.State, status.Epoch.Number, status.Epoch.Hash, flag[status.Stale]), "\n", "\r\n"))
	return nil
}

const infoFormat = `# Server
redis_version:%s
redis_mode:standalone

# Persistence
loading:%d

# Replication
role:master

# Tideline
node:%s
state:%s
epoch:%d
epoch_hash:%s
stale:%d
`
