package losses

import (
	"context"
	"time"
)

// A file that the disk would not read is tried again after a pause that doubles from a second, at most
// so many times. No write is given up before the first few tries, which take fifteen seconds.
const maxRereadDoublings, rereadsBeforeGivingUp = 9, 5

// Reread starts such a try, if one is due. It shares the chore of the losses, since it changes them.
func (ls *Losses) Reread() {
	if !ls.store.Repairs.HasUnread() {
		ls.rereads = 0
		return
	}
	pause := time.Second << min(ls.rereads, maxRereadDoublings) / 2
	if !ls.loss.Ready() || ls.host.Now().Sub(ls.rereadAt) < pause {
		return
	}
	var found bool
	ls.loss.Start("read again what the disk had refused", func(ctx context.Context) (err error) {
		found, err = ls.store.Repairs.Reread(ctx)
		return err
	}, func(error) {
		ls.rereads, ls.rereadAt = ls.rereads+1, ls.host.Now()
		if found {
			ls.node.Resync()
		}
	})
}

// awaitsReread reports that it is too soon to say that what the disk has refused is lost.
func (ls *Losses) awaitsReread() bool {
	return ls.store.Repairs.Refusing() && ls.rereads < rereadsBeforeGivingUp
}

// Rereads counts the tries since the disk last had nothing unread.
func (ls *Losses) Rereads() int { return ls.rereads }
