package resp

import (
	"bytes"

	"github.com/tidwall/redcon"
)

const (
	errInline    = refusal("ERR Protocol error: send each command as an array; inline commands are not supported")
	errBadLength = refusal("ERR Protocol error: invalid bulk length")
)

// nextCommand splits the first command from data, which its arguments point
// into. It returns none if the command is empty, or has not all come.
//
// Inline commands are refused, and that is what keeps web pages out. A page can
// post any body to a loopback port, but what comes first is a line of HTTP or a
// TLS greeting, and the connection ends there.
func nextCommand(data []byte) (args [][]byte, rest []byte, err error) {
	data = bytes.TrimLeft(data, "\r\n") // redis-cli --pipe sends a blank line
	if len(data) > 0 && data[0] != '*' {
		return nil, nil, errInline
	}
	// redcon indexes by a length without checking that it is sane. The call has no
	// side effects, so its panic means only that the bytes were bad.
	defer func() {
		if recover() != nil {
			args, rest, err = nil, nil, errBadLength
		}
	}()
	_, args, _, rest, err = redcon.ReadNextCommand(data, nil)
	if err != nil {
		return nil, nil, refusef("ERR %v", err)
	}
	return args, rest, nil
}
