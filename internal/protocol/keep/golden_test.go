package keep

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenRequests(t *testing.T) {
	var file golden.File
	file.Add("question", question.encode())
	file.Add("its states", []byte{lacks, cached, holds, keeps, taking, unsure})
	file.Add("for a piece", forPiece.encode())
	file.Add("its first bytes", []byte{pieceHere, pieceLacking, pieceLater})
	file.CheckProtocol(t, "requests", host.Version12)
}
