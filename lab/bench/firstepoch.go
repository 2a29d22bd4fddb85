package bench

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench/meeting"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// Depot 0 makes the credentials and the first epoch in one folder. Each machine
// passes that folder to the next as it arrives, and each depot then copies the
// data. That is much quicker than having every node join with an empty disk.

func (s *site) firstDir(name string) string {
	if s.ImportsDir != "" {
		return filepath.Join(s.ImportsDir, s.work.DataName(), name)
	}
	return filepath.Join(s.DataDir, "first", name)
}

// finishedFile is written last, and sorts last, so a folder that has it is whole. It says when the import was made, since
// two imports of the same documents differ.
const finishedFile = "finished"

// provideFirstEpoch leaves the folder on every machine, unless an earlier run has done so.
func (d *depot) provideFirstEpoch() {
	const mostTries = 4
	for try := 1; ; try++ {
		kept, _ := os.ReadFile(d.firstDir(finishedFile)) // if it cannot be read, the documents are imported again
		all := share(d, "compare the kept imports", string(kept))
		original, hasFounder := all[0]
		var lacking []int // machines, or the first depot of each
		for machine := range d.Hosts {
			if theirs, present := all[machine]; present && (theirs != original || theirs == "") {
				lacking = append(lacking, machine)
			}
		}
		if d.halted != nil || hasFounder && len(lacking) == 0 {
			return
		}
		d.step("clear the folder", func() error {
			switch {
			case !hasFounder:
				return errors.New("the first machine was lost before the swarm was founded")
			case try > mostTries && slices.Contains(lacking, d.index):
				return errors.New("the first epoch never arrived")
			case slices.Contains(lacking, d.index):
				return os.RemoveAll(d.firstDir(""))
			}
			return nil
		})
		if original == "" {
			d.say("importing %d documents", d.Spec.Depots*d.Spec.Docs)
			d.step("make the first epoch", func() error {
				if d.index != 0 {
					return nil
				}
				return d.makeFirstEpoch(d.ctx)
			})
		} else {
			d.passFirstEpoch(append([]int{0}, lacking...))
		}
	}
}

func (s *site) credentialFile(depot int) string {
	return filepath.Join(s.firstDir("authority"), nameOf(depot)+".pem")
}

// Import fills [Machine.ImportsDir] for later runs of a scenario, unless that has been done. On many machines only
// the first needs it, so the others need not be running yet.
func Import(ctx context.Context, scenario Scenario, machine Machine) error {
	work, err := workload.New(scenario.Spec)
	if err != nil {
		return err
	}
	s := &site{Scenario: scenario, Machine: machine, work: work}
	if s.ImportsDir == "" {
		return errors.New("an import needs a folder to be kept in: give --imports")
	}
	if _, err := os.Stat(s.firstDir(finishedFile)); err == nil {
		return nil
	}
	if err := os.RemoveAll(s.firstDir("")); err != nil {
		return err
	}
	return s.makeFirstEpoch(ctx)
}

func (s *site) makeFirstEpoch(ctx context.Context) error {
	data := s.work.Data()
	defer data.Close()
	enroll := []string{"swarm", "enroll", s.firstDir("authority")}
	for depot := range s.Spec.Depots {
		enroll = append(enroll, nameOf(depot))
	}
	if err := os.MkdirAll(s.firstDir(""), 0o700); err != nil {
		return err
	}
	if err := s.command(ctx, nil, "swarm", "new", s.firstDir("authority")); err != nil {
		return err
	}
	if err := s.command(ctx, nil, enroll...); err != nil {
		return err
	}
	if err := s.command(ctx, data, "init", "--data", s.firstDir("data"), "--credential", s.credentialFile(0), "--import", "-"); err != nil {
		return err
	}
	return writeFile(s.firstDir(finishedFile), strings.NewReader(time.Now().String()))
}

func (s *site) command(ctx context.Context, stdin io.Reader, args ...string) error {
	cmd := exec.CommandContext(ctx, s.Binary, args...)
	cmd.Stdin = stdin
	cmd.Env = environment()
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("tideline %s: %w: %s", args[0], err, out)
	}
	return nil
}

// passFirstEpoch sends the folder along a chain of machines. If one is lost, those after it are left to the next try.
func (d *depot) passFirstEpoch(chain []int) {
	place := slices.Index(chain, d.index)
	var listener net.Listener
	d.step("listen for the first epoch", func() (err error) {
		if place > 0 {
			listener, err = net.Listen("tcp4", d.listenAddr(meetingHosts+d.index))
		}
		return err
	})
	if listener != nil {
		defer listener.Close()
	}
	d.step("pass on the first epoch", func() error {
		if place < 0 {
			return nil
		}
		if err := d.relayFirstEpoch(listener, chain[place+1:]); err != nil {
			fmt.Fprintf(d.Progress, "%s: pass on the first epoch: %v\n", nameOf(d.index), err)
		}
		return d.ctx.Err()
	})
}

// relayFirstEpoch takes the folder from a listener, if it has one, and sends it to the first of some machines.
func (d *depot) relayFirstEpoch(from net.Listener, to []int) error {
	silence := 3 * d.Silence // each machine stops reading while it syncs a file
	onward := io.Discard
	if len(to) > 0 {
		dialer := net.Dialer{Timeout: silence}
		conn, err := dialer.DialContext(d.ctx, "tcp4", net.JoinHostPort(d.Hosts[to[0]], strconv.Itoa(d.Port+meetingHosts+to[0])))
		if err != nil {
			return err
		}
		defer conn.Close()
		onward = meeting.Impatient(conn, silence)
	}
	if from == nil {
		archive := tar.NewWriter(onward)
		return errors.Join(archive.AddFS(os.DirFS(d.firstDir(""))), archive.Close())
	}
	_ = from.(*net.TCPListener).SetDeadline(time.Now().Add(silence)) // if this fails, so does Accept
	conn, err := from.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	return unpack(d.firstDir(""), bufio.NewReaderSize(io.TeeReader(meeting.Impatient(conn, silence), onward), 1<<20))
}

func unpack(dir string, from io.Reader) error {
	archive := tar.NewReader(from)
	for {
		header, err := archive.Next()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		if !filepath.IsLocal(header.Name) {
			return fmt.Errorf("%q lies outside the folder", header.Name)
		}
		path := filepath.Join(dir, header.Name)
		if header.Typeflag == tar.TypeDir {
			err = os.MkdirAll(path, 0o700)
		} else {
			err = writeFile(path, archive)
		}
		if err != nil {
			return err
		}
	}
}

// writeFile syncs what it writes, so that writing it back cannot slow a measurement.
func writeFile(path string, from io.Reader) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, from)
	return errors.Join(err, file.Sync(), file.Close())
}

// copyFirstEpoch gives the depot its data folder.
func (d *depot) copyFirstEpoch() error {
	first := d.firstDir("data")
	if len(d.Hosts) == d.Spec.Depots && d.ImportsDir == "" {
		return os.Rename(first, d.dataDir()) // no other depot on this machine needs it
	}
	return fs.WalkDir(os.DirFS(first), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(d.dataDir(), name), 0o700)
		}
		if d.SharePacks && filepath.Ext(name) == ".pack" {
			return os.Link(filepath.Join(first, name), filepath.Join(d.dataDir(), name))
		}
		file, err := os.Open(filepath.Join(first, name))
		if err != nil {
			return err
		}
		defer file.Close()
		return writeFile(filepath.Join(d.dataDir(), name), file)
	})
}
