package extract

import (
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/codec/stream"
)

// Inspector is for checks of what a leaf has been sent. It must be given all of one source's parts, in order.
type Inspector struct {
	live stream.Decoder
	last news
}

// Plain returns a part, followed by all that it unpacks to.
func (in *Inspector) Plain(part string) (_ string, err error) {
	texts := []string{part}
	in.last = news{}
	if _, part, err = splitMeeting(part); err != nil {
		return "", err
	} else if len(part) > 2 && part[0] == partRows {
		part = part[2:]
	}
	switch r := wire.NewReader(part); r.Byte() {
	case partNews, partLive:
		if in.last, err = decodeLive(&in.live, part); err != nil {
			return "", err
		}
		for _, span := range in.last.spans {
			texts = append(texts, span.Rows)
		}
	case partBegin:
		epoch.ReadID(r)
		texts = append(texts, codec.ReadColumn(r, maxPartBytes))
	case partPiece, partSpare:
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
