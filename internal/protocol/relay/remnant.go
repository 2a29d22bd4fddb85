package relay

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/protocol/resume"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
)

// A run may need longer than its link ever lasts, and shows nothing until it is whole. So it outlasts any outage at both ends.
// Its holder keeps it for the neighbours that had begun on it, and each of those keeps the pieces that it has. Only a lack
// of memory, or an epoch, takes either away. Those pieces outlast a restart too. See journals 671 and 870.

// A run of up to fewPieces is not worth keeping for a neighbour: it comes in one round trip.
const fewPieces = 4

// remnant is what has come of a run that nobody offers any more. Unlike the run, it is offered to nobody and awaited by nothing.
type remnant struct {
	runName
	pieces    []transfer.Blob // empty where missing
	bytes     int
	suppliers []string
}

// putAside ends a download that has stopped, and keeps what has come.
func (in *receiver) putAside(u *run) {
	if u.unproven || u.bytes == 0 {
		in.abandon(u)
		return
	}
	in.keep(&remnant{u.runName, slices.Clone(u.pieces), u.bytes, u.suppliers})
	in.dropRun(u)
}

func (in *receiver) keep(r *remnant) {
	if r.bytes == r.size { // it waited in vain for an earlier run. Only a piece that is wanted can begin it again
		r.bytes -= len(r.pieces[0].Body)
		r.pieces[0] = transfer.Blob{}
	}
	in.remnants = append(in.remnants, r)
}

// unfinished is for the [resume.Disk].
func (in *receiver) unfinished() (all []resume.Unfinished) {
	add := func(name runName, pieces []transfer.Blob) {
		if len(pieces) > fewPieces {
			all = append(all, resume.Unfinished{Name: name.encode(), Parts: len(pieces), Part: func(i int) string { return pieces[i].Body }})
		}
	}
	for _, u := range slices.Concat(in.runs.all, in.cargo.runs) {
		isWaiting := u.state == downloading || u.state == downloaded
		if isWaiting && !u.unproven {
			add(u.runName, u.pieces)
		}
	}
	for _, r := range in.remnants {
		add(r.runName, r.pieces)
	}
	return all
}

// recoverRemnants takes over what the last process had of runs.
func (in *receiver) recoverRemnants() {
	for _, found := range in.transfer.Disk.Register(resume.Runs, in.unfinished) {
		name, err := decodeRunName(found.Name)
		if err != nil {
			continue
		}
		r := &remnant{runName: name, pieces: make([]transfer.Blob, name.pieceCount())}
		for i := range r.pieces {
			if body := found.Parts[i]; len(body) == min(name.pieceBytes, name.size-i*name.pieceBytes) {
				r.pieces[i], r.bytes = transfer.NewBlob(body), r.bytes+len(body)
			}
		}
		in.keep(r)
	}
}

func (in *receiver) remnantOf(name runName) *remnant {
	if i := slices.IndexFunc(in.remnants, func(r *remnant) bool { return r.runName == name }); i >= 0 {
		return in.remnants[i]
	}
	return nil
}

// wantMissing asks for the pieces of a run that has just been offered, but for those that have been kept.
func (in *receiver) wantMissing(u *run) {
	u.remnant = in.remnantOf(u.runName)
	for index := range u.pieceCount() {
		if u.remnant == nil || u.remnant.pieces[index].Body == "" {
			u.missing++
			u.set.Want(transfer.Piece{Index: index})
		}
	}
}

// resume takes over the run's remnant, now that a neighbour has more of it.
func (u *run) resume() {
	in, kept := u.in, u.remnant
	in.remnants = slices.DeleteFunc(in.remnants, func(r *remnant) bool { return r == kept })
	u.pieces, u.suppliers, u.remnant = kept.pieces, kept.suppliers, nil
	u.addBytes(kept.bytes)
	for index, piece := range u.pieces {
		if piece.Body != "" {
			u.set.Have(index)
		}
	}
	in.stats.ResumedRunBytes += uint64(kept.bytes)
	u.offerToAll()
}

// isNearerThan reports that a run has a remnant, and lacks less than a rival that has been begun.
func (u *run) isNearerThan(rival *run) bool {
	return u.remnant != nil && u.extends(u.writer.have) && u.size-u.remnant.bytes < rival.size-rival.bytes
}

// trimRemnants drops those that are of no more use, and the oldest if there are too many. The newest may be of any size.
func (in *receiver) trimRemnants() {
	bytes := 0
	for _, r := range in.remnants {
		bytes += r.bytes
	}
	newest := len(in.remnants) - 1
	i := -1
	in.remnants = slices.DeleteFunc(in.remnants, func(r *remnant) bool {
		i++
		w := in.byWriter[r.writer]
		isUseless := r.to <= in.cut[r.writer] || w != nil && r.to <= w.have || 0 < r.keysOf && r.keysOf < in.epoch.Number
		if !isUseless && (bytes <= in.workingBytes() || i == newest) {
			return false
		}
		if !isUseless {
			in.shun(r.runName)
		}
		bytes -= r.bytes
		in.stats.WastedRunBytes += uint64(r.bytes)
		return true
	})
}

// keepRunsFor notes the held runs that a neighbour was fetching when its link failed.
func (c *shared) keepRunsFor(p *peer) {
	for _, u := range c.runs.all {
		isBegun := u.state == held && !u.unread && len(u.pieces) > fewPieces
		if isBegun && u.extends(c.position(u.writer.on(p))) && !slices.Contains(u.keptFor, p.depot) {
			u.keptFor = append(u.keptFor, p.depot)
		}
	}
}

// isKept reports that one of those has yet to come back or to get the run, or that a straggler may need it.
func (u *run) isKept() bool {
	for _, p := range u.c.peers {
		if len(u.keptFor) > 0 && !u.extends(u.c.position(u.writer.on(p))) && p.clockEpoch >= u.c.epoch.Number {
			u.keptFor = slices.DeleteFunc(u.keptFor, func(depot string) bool { return depot == p.depot })
		}
	}
	return len(u.keptFor) > 0 || u.ofParent
}
