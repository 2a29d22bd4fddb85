package sink

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidewater-freight/tideline/api"
)

// The columns that a table's owner has added are packed as a JSON object of texts and nulls, which keeps every type exactly.
// In SQLite each value has its own type, so its text begins with that and a colon.

type column struct {
	name, sqlType, byDefault string
	updatable                bool // an identity may only be inserted
}

func (c column) quoted() string { return pgx.Identifier{c.name}.Sanitize() }

var (
	sqliteName    = regexp.MustCompile(`^[^\x00-@\[-^\x60{-\x7f][\w$\x{80}-\x{10ffff}]*$`)
	sqliteKeyword = regexp.MustCompile(`(?i)^(null|true|false|current_(time|date|timestamp))$`)
	sqliteQuoted  = regexp.MustCompile(`^("([^"]|"")*"|\x60([^\x60]|\x60\x60)*\x60|\[[^]]*])$`)
)

// sqliteDefault makes an expression of a column's default. SQLite takes a name there for its text, though nowhere else.
func sqliteDefault(text string) string {
	if sqliteQuoted.MatchString(text) {
		quote := text[len(text)-1:]
		text = strings.ReplaceAll(text[1:len(text)-1], quote+quote, quote)
	} else if !sqliteName.MatchString(text) || sqliteKeyword.MatchString(text) {
		return "(" + text + "\n)" // it may end in a comment
	}
	return "'" + strings.ReplaceAll(text, "'", "''") + "'"
}

// ownersColumns leaves out those that are generated, or that the sink has no right to read and put back.
func (s *Sink) ownersColumns(ctx context.Context, tx *sql.Tx) ([]column, error) {
	ask := `SELECT name, type, coalesce(dflt_value, 'NULL'), TRUE FROM pragma_table_info($1) WHERE name NOT IN ('key', 'doc', 'pass')`
	if s.postgres {
		ask = `SELECT attname, format_type(atttypid, atttypmod), 'DEFAULT', attidentity <> 'a' AND has_column_privilege(attrelid, attnum, 'UPDATE')
			FROM pg_attribute WHERE attrelid = to_regclass(quote_ident($1)) AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
			AND attname NOT IN ('key', 'doc', 'pass') AND has_column_privilege(attrelid, attnum, 'SELECT') AND has_column_privilege(attrelid, attnum, 'INSERT')`
	}
	columns, err := readAll(ctx, tx, func(c *column) []any { return []any{&c.name, &c.sqlType, &c.byDefault, &c.updatable} }, ask, s.cfg.Table)
	for i := 0; i < len(columns) && !s.postgres; i++ {
		columns[i].byDefault = sqliteDefault(columns[i].byDefault)
	}
	return columns, err
}

// packColumns is an expression on a row of the table. A function such as json_object would take too few arguments.
func (s *Sink) packColumns() string {
	value := `json_quote(typeof(%[1]s) || ':' || CASE typeof(%[1]s) WHEN 'blob' THEN hex(%[1]s) WHEN 'real' THEN quote(%[1]s) ELSE %[1]s END)`
	if s.postgres {
		value = `coalesce(CAST(to_json(CAST(%s AS TEXT)) AS TEXT), 'null') COLLATE "C"`
	}
	var members []string
	for _, c := range s.kept.columns {
		name, _ := json.Marshal(c.name) // a string always can be
		members = append(members, strings.ReplaceAll(string(name), `'`, `''`)+`:' || `+fmt.Sprintf(value, c.quoted())+` || '`)
	}
	return `'{` + strings.Join(members, ",") + `}'`
}

// unpack returns the expression for a packed value, with a verb for its argument's number, and that argument.
func (s *Sink) unpack(c column, packed *string) (string, *string) {
	if s.postgres {
		return `CAST(CAST($%d AS TEXT) AS ` + strings.ReplaceAll(c.sqlType, "%", "%%") + `)`, packed
	}
	if packed == nil {
		return `$%d`, nil
	}
	kind, text, _ := strings.Cut(*packed, ":")
	switch kind {
	case "blob":
		return `unhex($%d)`, &text
	case "integer", "real":
		return `CAST($%d AS ` + kind + `)`, &text
	}
	return `$%d`, &text
}

// writeWithColumns leaves alone a column that has been added since they were packed. It returns the names that the table now lacks.
func (s *Sink) writeWithColumns(ctx context.Context, tx *sql.Tx, doc api.Change, pass int64, packed string) ([]string, error) {
	var values map[string]*string
	if err := json.Unmarshal([]byte(packed), &values); err != nil {
		return nil, fmt.Errorf("read the columns of %q in tideline_kept: %w", doc.Key, err)
	}
	rows, err := s.count(ctx, tx, `key = $1`, doc.Key) // a later document may have had the key meanwhile
	if err != nil {
		return nil, err
	}
	names, places, args := `doc, pass`, `CAST($2 AS `+s.docType()+`), CAST($3 AS BIGINT)`, []any{doc.Key, string(doc.Doc), mark(doc, pass)}
	for _, c := range s.kept.columns {
		if value, found := values[c.name]; found && (rows == 0 || c.updatable) {
			place, arg := s.unpack(c, value)
			args = append(args, arg)
			names, places = names+", "+c.quoted(), places+", "+fmt.Sprintf(place, len(args))
		}
		delete(values, c.name)
	}
	statement := `INSERT INTO %s (key, %s) VALUES ($1, %s)`
	if rows > 0 {
		statement = `UPDATE %s SET (%s) = (%s) WHERE key = $1`
	} else if s.postgres {
		statement = `INSERT INTO %s (key, %s) OVERRIDING SYSTEM VALUE VALUES ($1, %s)`
	}
	_, err = tx.ExecContext(ctx, fmt.Sprintf(statement, s.table(), names, places), args...)
	return slices.Sorted(maps.Keys(values)), err
}

func (s *Sink) resetColumns(ctx context.Context, tx *sql.Tx, rows []api.Change) error {
	set := `pass = pass`
	for _, c := range s.kept.columns {
		if c.updatable {
			set += `, ` + c.quoted() + ` = ` + c.byDefault
		}
	}
	list, args := s.keyList(rows)
	_, err := tx.ExecContext(ctx, `UPDATE `+s.table()+` SET `+set+` WHERE key IN `+list, args...)
	return err
}
