// Command promises runs a swarm of real nodes under load and faults, records what clients send and get,
// and judges the record against the numbered promises in list.md. See README.md.
package main

import (
	"flag"
	"fmt"
	"math/rand"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

var cleanUp = func() {}

// must ends the run with status 2, which says that the check itself could not go on.
func must(err error) {
	if err != nil {
		fmt.Println("cannot run the check:", err)
		cleanUp()
		os.Exit(2)
	}
}

func main() {
	seed := flag.Int64("seed", 1, "picks the requests, the faults and the latency, but not their interleaving")
	scenarioName := flag.String("scenario", "mixed", "one of --list, several with commas between them, or all")
	seconds := flag.Float64("seconds", 60, "how long the load lasts")
	brief := flag.Bool("brief", false, "in place of --seconds: a third of the load, for as long as the scenario needs to meet its fault")
	binary := flag.String("binary", "", "the tideline program")
	previous := flag.String("previous", "", "for the scenarios that upgrade: the program that the nodes begin with")
	skewed := flag.String("skewed", "", "for the scenarios with wrong clocks: the program from scripts/build-skewed, which they otherwise build")
	serve := flag.String("serve", "", "more flags for every node")
	out := flag.String("out", "", "a folder to keep the record and the nodes' logs in; by default they are kept only if a promise broke")
	judgeFile := flag.String("judge", "", "judge this record, and run nothing")
	story := flag.String("story", "", "with --judge: print the history of the keys with this prefix")
	selfTest := flag.Bool("self-test", false, "plant flaws in the record, one at a time, and require that each is caught")
	examples := flag.Int("examples", 2, "how many examples to print for each broken rule")
	list := flag.Bool("list", false, "list the scenarios")
	var urls []string
	flag.Func("url", "check a swarm of your own, which you harm yourself; give one for each node", func(url string) error { urls = append(urls, url); return nil })
	flag.Parse()
	if *list {
		for _, s := range scenarios {
			fmt.Printf("%-11s %s\n", s.name, s.about)
		}
		return
	}

	keep, path := *out != "", *judgeFile
	if path == "" {
		chosen := scenariosNamed(*scenarioName)
		if len(chosen) > 1 && urls == nil {
			if !playSeries(chosen, *seed, *out, os.Args[1:]) {
				os.Exit(1)
			}
			return
		}
		sc := chosen[0]
		if urls != nil {
			sc = givenScenario(urls)
		}
		if *brief {
			sc, *seconds = sc.briefly()
		}
		if sc.smallDisks || sc.images {
			rerunWithOwnMounts(sc.images)
		}
		var err error
		if !keep {
			*out, err = os.MkdirTemp("", "tideline-check-")
			must(err)
		}
		must(os.MkdirAll(*out, 0o700))
		path = filepath.Join(*out, "record.jsonl.gz")
		record(sc, *seed, *seconds, programs{*binary, *previous, *skewed}, strings.Fields(*serve), *out, path)
	}

	events, passed := load(path), true
	learnNames(events)
	switch {
	case *story != "":
		newJudge(events).tell(*story)
	case *selfTest:
		passed = plantFlaws(events)
	default:
		if passed = newJudge(events).judge().print(*examples); !passed {
			fmt.Fprintln(os.Stderr, "the record is", path)
		}
	}
	if !passed {
		os.Exit(1)
	}
	if !keep && *judgeFile == "" {
		os.RemoveAll(*out)
	}
}

func record(sc scenario, seed int64, seconds float64, with programs, flags []string, out, path string) {
	dir, err := os.MkdirTemp(out, "nodes-")
	must(err)
	if !sc.upgrades {
		with.previous = ""
	}
	if sc.nodes == 0 {
		sc.nodes = 5
	}
	if sc.epochEvery == 0 {
		sc.epochEvery = 8
	}
	if sc.pace == 0 {
		sc.pace = 1
	}
	flags = append(strings.Fields(sc.serve), flags...)
	delay := []time.Duration{0, 5, 20, 45, 45, 120, 300}[seed%7] * time.Millisecond
	r := &round{scenario: sc, seed: seed, Rand: rand.New(rand.NewSource(seed)),
		swarm: &swarm{recorder: newRecorder(path), programs: with, dir: dir, flags: flags, smallDisks: sc.smallDisks, images: sc.images,
			shape: shape{sc.nodes, sc.leaves, sc.partials, sc.hubs}, net: &network{delay: delay, hubs: sc.hubs, rate: sc.rate}}}
	cleanUp = func() {
		cleanUp = func() {}
		r.close()
		for i := range r.size() {
			r.kill(i)
			_ = os.Rename(r.data(i)+".log", filepath.Join(out, name(i)+".log"))
			if sc.smallDisks || sc.images {
				_ = syscall.Unmount(r.data(i), syscall.MNT_DETACH)
			}
		}
		if os.Getenv("CHECK_KEEP_DISKS") == "" {
			os.RemoveAll(dir)
		}
	}
	r.play(seconds)
	cleanUp()
}
