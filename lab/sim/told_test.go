package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// Each file in testdata/tales is a tale that once broke a rule, as [TestTales] printed it.
// To add one, paste it in, with a comment that says what went wrong.
func TestTalesThatOnceFailed(t *testing.T) {
	t.Parallel()
	files, _ := filepath.Glob("testdata/tales/*.txt") // the pattern is valid
	if len(files) == 0 {
		t.Fatal("there are no tales")
	}
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".txt"), func(t *testing.T) {
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			steps, err := parseTale(string(text))
			if err != nil {
				t.Fatal(err)
			}
			var story strings.Builder
			if err := steps.tell(&story); err != nil {
				t.Fatalf("\n%s%v", &story, err)
			}
		})
	}
}

func withoutComments(text string) string {
	return strings.TrimSpace(regexp.MustCompile(`(?m)^#.*\n`).ReplaceAllString(text, ""))
}

var (
	editLine = regexp.MustCompile(`^(\w): (\S+) (\w+)(!?\*?) (\S+)(?: for (\d+ ms|ever))? (\S*) =>`)
	syncLine = regexp.MustCompile(`^\w takes all that (\w) holds`)
	hearLine = regexp.MustCompile(`^\w takes 0*([a-d])(\d)-\d+ alone`)
	skewLine = regexp.MustCompile(`^\w has its clock off by (\S+)`)
)

func parseTale(text string) (steps tale, err error) {
	actor := func(name string) int { return int(name[0] - 'a') }
	restarts := map[int]int{}
	lastChange := ""
	for line := range strings.Lines(withoutComments(text)) {
		s := step{at: actor(line)}
		edit, sync := editLine.FindStringSubmatch(line), syncLine.FindStringSubmatch(line)
		hear, skew := hearLine.FindStringSubmatch(line), skewLine.FindStringSubmatch(line)
		switch {
		case edit != nil && edit[2] == lastChange: // the batch goes on
			batch := &steps[len(steps)-1]
			batch.edits = append(batch.edits, parseEdit(edit))
			continue
		case edit != nil:
			lastChange = edit[2]
			s.edits = []api.Edit{parseEdit(edit)}
			if op := s.edits[0].Op; op == opRetry || op == opDiscard {
				s.verb, s.entry = verbSettle, edit[7]
				s.edits[0].Doc = nil
			}
		case sync != nil:
			s.verb, s.other = verbSync, actor(sync[1])
		case hear != nil:
			start, _ := strconv.Atoi(hear[2]) // the pattern has checked it
			s.verb, s.other = verbHear, actor(hear[1])
			s.nth = restarts[s.other] - start
		case skew != nil:
			s.verb = verbSkew
			s.skew, err = time.ParseDuration(skew[1])
		case strings.Contains(line, "cannot check its clock"):
			s.verb = verbDoubt
		case strings.Contains(line, "folds all"):
			s.verb = verbCompact
		case strings.Contains(line, "closes its totals"):
			s.verb = verbClose
		case strings.Contains(line, "withdraws"):
			s.verb = verbWithdraw
		case strings.Contains(line, "restarts"):
			s.verb = verbRestart
			restarts[s.at]++
		case strings.Contains(line, "does nothing"):
			s.verb = verbLook
		default:
			err = fmt.Errorf("no such step: %s", line)
		}
		if err != nil {
			return nil, err
		}
		steps = append(steps, s)
	}
	return steps, nil
}

func parseEdit(match []string) api.Edit {
	e := api.Edit{Op: api.Op(match[3]), IfAbsent: match[4] == "!", Key: match[5]}
	if match[4] == "!*" {
		e.IfMatch = "*"
	}
	e.TTL = api.TTL(strings.ReplaceAll(match[6], " ", ""))
	if e.TTL == "ever" {
		e.TTL = api.Persist
	}
	if match[7] != "" {
		e.Doc = []byte(match[7])
	}
	return e
}
