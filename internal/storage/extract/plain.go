package extract

import (
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
)

// Plain returns a part, followed by all that it unpacks to. It is for checks of what a leaf has been sent.
func Plain(part string) (string, error) {
	texts := []string{part}
	switch r := wire.NewReader(part); r.Byte() {
	case partNews:
		n, err := decodeNews(part)
		if err != nil {
			return "", err
		}
		for _, span := range n.spans {
			texts = append(texts, span.Rows)
		}
	case partBegin:
		epoch.ReadID(r)
		texts = append(texts, codec.ReadColumn(r, maxPartBytes))
	case partPiece:
		piece, err := openPiece(part)
		if err != nil {
			return "", err
		}
		for _, col := range piece.cols {
			texts = append(texts, col.Rest())
		}
	}
	return strings.Join(texts, "\n"), nil
}
