package resp

import (
	"bytes"
	"math"
	"strconv"
)

// arrival follows a command that comes in many reads. The parser can only begin at the
// beginning, so to call it after each read would cost the square of the command's length.
type arrival struct {
	at       int // where the first argument that has not all come begins; zero before the count has
	argsLeft int
}

// maxLengthLine has room for any 64-bit number. If such a line could go on, it would be searched for its end after every read.
const maxLengthLine = 32

// next is [nextCommand], but parses nothing while more is sure to come.
func (a *arrival) next(data []byte) (args [][]byte, rest []byte, err error) {
	if more, err := a.awaitsMore(data); more || err != nil {
		return nil, data, err
	}
	return nextCommand(data)
}

// awaitsMore reports whether data is surely only a part of a command. Data must begin as it
// did last time, if that said so. Whatever is not plainly well formed is left to the parser.
func (a *arrival) awaitsMore(data []byte) (bool, error) {
	if a.at == 0 {
		if isOverlong(data, '*') {
			return false, errBadLength
		}
		a.argsLeft, a.at = lengthLine(data, '*')
	}
	for a.argsLeft > 0 {
		rest := data[a.at:]
		if isOverlong(rest, '$') {
			return false, errBadLength
		}
		length, lineBytes := lengthLine(rest, '$')
		if lineBytes == 0 && len(rest) > 0 && (rest[0] != '$' || bytes.IndexByte(rest, '\n') >= 0) {
			break
		}
		if lineBytes == 0 || length > len(rest)-lineBytes-len("\r\n") {
			return true, nil
		}
		a.at += lineBytes + length + len("\r\n")
		a.argsLeft--
	}
	*a = arrival{}
	return false, nil
}

func isOverlong(data []byte, mark byte) bool {
	return len(data) >= maxLengthLine && data[0] == mark && bytes.IndexByte(data[:maxLengthLine], '\n') < 0
}

// lengthLine reads a line such as "$12\r\n". It returns zeros if data does not begin with one.
// It must take every spelling that the parser does, or a sender could choose one to be parsed again and again.
func lengthLine(data []byte, mark byte) (length, lineBytes int) {
	line, _, whole := bytes.Cut(data, []byte("\r\n"))
	if !whole || len(line) == 0 || line[0] != mark {
		return 0, 0
	}
	n, err := strconv.Atoi(string(line[1:]))
	if err != nil || n < 0 || n > math.MaxInt-len("\r\n") {
		return 0, 0
	}
	return n, len(line) + len("\r\n")
}
