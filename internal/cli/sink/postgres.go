package sink

import (
	"context"
	"database/sql"
	"fmt"
	"regexp"
	"strings"
)

// checkEncoding refuses a database that would garble some keys, or stop at them.
// A client in SQL_ASCII has its bytes taken as they come. A server in it cannot read an escaped letter.
func checkEncoding(ctx context.Context, tx *sql.Tx) error {
	for _, setting := range []string{"server_encoding", "client_encoding"} {
		var encoding string
		if err := tx.QueryRowContext(ctx, `SELECT current_setting($1)`, setting).Scan(&encoding); err != nil {
			return err
		}
		if encoding != "UTF8" && (encoding != "SQL_ASCII" || setting == "server_encoding") {
			return fmt.Errorf("%w: the database's %s is %s, and must be UTF8 to hold every document", ErrMisuse, setting, encoding)
		}
	}
	return nil
}

// letGoIfLost has the server probe the connection during this transaction. If the sink's
// machine lost power in it, the server would otherwise keep its locks from the next sink for hours.
func letGoIfLost(ctx context.Context, tx *sql.Tx) error {
	_, err := tx.ExecContext(ctx, `SELECT set_config('tcp_keepalives_idle', '10', TRUE), set_config('tcp_keepalives_interval', '5', TRUE),
		set_config('tcp_keepalives_count', '3', TRUE), set_config('tcp_user_timeout', '25000', TRUE)`)
	return err
}

// escapeKey stands in for the one character that PostgreSQL's text cannot hold. No two keys come out the same.
var escapeKey = strings.NewReplacer("\x00", "␀", "␀", "␛␀", "␛", "␛␛")

func (s *Sink) storableKey(key string) string {
	if s.postgres {
		return escapeKey.Replace(key)
	}
	return key
}

// escapes finds every escape in JSON. A surrogate pair is one.
var escapes = regexp.MustCompile(`(?i)\\(?:ud[89ab]..\\ud[c-f]..|u....|.)`)

// unreadable is the escapes for which ->> refuses a whole document: U+0000, and half of a surrogate pair.
var unreadable = regexp.MustCompile(`(?i)^\\u(?:0000|d[89a-f]..)$`)

func (s *Sink) storableDoc(doc []byte) string {
	text := string(doc)
	if !s.postgres || !strings.Contains(text, `\u`) {
		return text
	}
	return escapes.ReplaceAllStringFunc(text, func(escape string) string {
		if unreadable.MatchString(escape) {
			return `\ufffd`
		}
		return escape
	})
}
