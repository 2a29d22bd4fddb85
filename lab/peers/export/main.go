// Export prints some depots' writes from the freight workload, so that other
// systems can be given exactly what Tideline is. Each line is the body of a
// POST /v1/batch. The depots take turns, a batch at a time.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const batchEdits = 100

func main() {
	spec := workload.Spec{Name: "freight"}
	flag.Uint64Var(&spec.Seed, "seed", 0, "picks the writes")
	flag.IntVar(&spec.Depots, "depots", 20, "how many depots there are")
	flag.IntVar(&spec.Docs, "docs", workload.FullDocs, "how many documents each depot owns")
	flag.IntVar(&spec.Rate, "rate", workload.FullRate, "each depot's writes a second, which sets how often its busy documents change")
	first := flag.Int("first", 0, "the first depot that writes")
	count := flag.Int("count", 1, "how many depots write")
	writes := flag.Int("writes", 50_000, "how many writes they make between them")
	flag.Parse()

	if err := export(os.Stdout, spec, *first, *count, *writes); err != nil {
		fmt.Fprintln(os.Stderr, "export:", err)
		os.Exit(1)
	}
}

func export(w io.Writer, spec workload.Spec, first, count, writes int) error {
	work, err := workload.New(spec)
	if err != nil {
		return err
	}
	if first < 0 || count < 1 || first+count > spec.Depots {
		return fmt.Errorf("there are not %d depots from number %d on", count, first)
	}
	out := bufio.NewWriter(w)
	lines := json.NewEncoder(out)
	for turn := 0; turn*batchEdits < writes; turn++ {
		depot, from := first+turn%count, turn/count*batchEdits
		edits := make([]api.Edit, min(batchEdits, writes-turn*batchEdits))
		for i := range edits {
			write := work.Write(depot, int64(from+i))
			edits[i] = api.Edit{Op: api.Op(write.Op), Key: work.Key(write.Doc), Doc: work.Body(write)}
		}
		if err := lines.Encode(map[string][]api.Edit{"edits": edits}); err != nil {
			return err
		}
	}
	return out.Flush()
}
