package resp

import (
	"math"
	"strings"

	"github.com/tidewater-freight/tideline/internal/server/token"
)

// command is one row of the table. It has either plan or run.
type command struct {
	need     token.Role
	min, max int // arguments, after the name
	// plan adds the command's steps to a request. Only these commands may be in a MULTI.
	plan func(r *request, args []string) error
	// run answers the command, after every earlier one has been.
	run func(s *session, args []string) error
	// steers marks the commands that run even inside a MULTI.
	steers bool
}

const many = math.MaxInt

var commands = map[string]command{
	"hget":       {need: token.Read, min: 2, max: 2, plan: reading(hget)},
	"hmget":      {need: token.Read, min: 2, max: many, plan: reading(hmget)},
	"hgetall":    {need: token.Read, min: 1, max: 1, plan: reading(hgetall)},
	"hexists":    {need: token.Read, min: 2, max: 2, plan: reading(hexists)},
	"hkeys":      {need: token.Read, min: 1, max: 1, plan: reading(hkeys)},
	"hvals":      {need: token.Read, min: 1, max: 1, plan: reading(hvals)},
	"hlen":       {need: token.Read, min: 1, max: 1, plan: reading(hlen)},
	"hstrlen":    {need: token.Read, min: 2, max: 2, plan: reading(hstrlen)},
	"hscan":      {need: token.Read, min: 2, max: many, plan: hscan},
	"hrandfield": {need: token.Read, min: 1, max: many, plan: hrandfield},
	"type":       {need: token.Read, min: 1, max: 1, plan: reading(typeOf)},
	"exists":     {need: token.Read, min: 1, max: many, plan: exists},
	"hset":       {need: token.Write, min: 3, max: many, plan: hset},
	"hmset":      {need: token.Write, min: 3, max: many, plan: hmset},
	"hsetnx":     {need: token.Write, min: 3, max: 3, plan: hsetnx},
	"hdel":       {need: token.Write, min: 2, max: many, plan: hdel},
	"hincrby":    {need: token.Write, min: 3, max: 3, plan: hincrby},
	"del":        {need: token.Write, min: 1, max: many, plan: del},
	"unlink":     {need: token.Write, min: 1, max: many, plan: del},

	"expire":      {need: token.Write, min: 2, max: many, plan: inSeconds.expire},
	"pexpire":     {need: token.Write, min: 2, max: many, plan: inMillis.expire},
	"expireat":    {need: token.Write, min: 2, max: many, plan: atSeconds.expire},
	"pexpireat":   {need: token.Write, min: 2, max: many, plan: atMillis.expire},
	"persist":     {need: token.Write, min: 1, max: 1, plan: persist},
	"ttl":         {need: token.Read, min: 1, max: 1, plan: inSeconds.ttl},
	"pttl":        {need: token.Read, min: 1, max: 1, plan: inMillis.ttl},
	"expiretime":  {need: token.Read, min: 1, max: 1, plan: atSeconds.ttl},
	"pexpiretime": {need: token.Read, min: 1, max: 1, plan: atMillis.ttl},

	"hincrbyfloat": {need: token.Write, min: 3, max: 3, run: (*session).hincrbyfloat},
	"wait":         {need: token.Read, min: 2, max: 2, run: (*session).wait},

	"multi":   {need: token.Read, run: (*session).begin, steers: true},
	"exec":    {need: token.Read, run: (*session).exec, steers: true},
	"discard": {need: token.Read, run: (*session).discard, steers: true},

	"scan":          {need: token.Read, min: 1, max: many, run: (*session).scan},
	"tideline.view": {need: token.Read, run: (*session).lastView},
	"info":          {need: token.Read, max: many, run: (*session).info},
	"ping":          {need: token.Read, max: 1, run: (*session).ping},
	"echo":          {need: token.Read, min: 1, max: 1, run: (*session).ping},
	"select":        {need: token.Read, min: 1, max: 1, run: (*session).selectDB},
	"client":        {need: token.Read, min: 1, max: many, run: (*session).client},
	"auth":          {min: 1, max: 2, run: (*session).auth},
	"hello":         {max: many, run: (*session).hello},
	"quit":          {run: (*session).quit, steers: true},
}

const errNoAuth = refusal("NOAUTH Authentication required.")

// dispatch runs one command, or queues it.
func (s *session) dispatch(words [][]byte) {
	args := make([]string, len(words)-1)
	for i, word := range words[1:] {
		args[i] = string(word)
	}
	c, err := s.admit(strings.ToLower(string(words[0])), len(args))
	switch {
	case s.multi != nil && !c.steers:
		err = s.enqueue(c, args, err)
	case err != nil:
	case c.plan != nil:
		r := s.newRequest()
		err = r.plan(c, args)
		if err == nil {
			s.submit(r)
		}
	default:
		s.commit()
		err = c.run(s, args)
	}
	if err != nil {
		s.refuse(err)
	}
}

// admit finds a command, and checks that this client may give it so.
func (s *session) admit(name string, args int) (command, error) {
	c, known := commands[name]
	switch role := s.role(); {
	case !known:
		return c, refusef("ERR unknown command '%.64s': docs/redis.md lists those that Tideline serves", name)
	case role < c.need && role == token.None:
		return c, errNoAuth
	case role < c.need:
		return c, refusef("NOPERM '%s' needs the %s role, and the token has %s", name, c.need, role)
	case args < c.min || args > c.max:
		return c, wrongArguments(name)
	}
	return c, nil
}

func wrongArguments(name string) error {
	return refusef("ERR wrong number of arguments for '%s' command", name)
}
