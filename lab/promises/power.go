package main

import (
	"os"
	"syscall"
	"unsafe"
)

// mountImage gives a node an ext4 file system of its own, on a loop device. That needs root.
func (s *swarm) mountImage(i int) {
	image := s.data(i) + ".img"
	if _, err := os.Stat(image); err != nil {
		must(os.Mkdir(s.data(i), 0o700))
		s.command("truncate", "-s", "512M", image)
		s.command("mkfs.ext4", "-q", "-E", "root_owner", image)
	}
	s.command("mount", "-o", "loop,commit=60,noauto_da_alloc", image, s.data(i))
	_ = os.Remove(s.data(i) + "/lost+found")
	must(os.Chmod(s.data(i), 0o700))
}

// cutPower kills a node, and has its file system forget all that had not been synced.
func (s *swarm) cutPower(i int) {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	folder, err := os.Open(s.data(i))
	must(err)
	s.kill(i)
	s.fault("power cut", i, "")
	how := uint32(noLogFlush)
	if _, _, err := syscall.Syscall(syscall.SYS_IOCTL, folder.Fd(), shutdown, uintptr(unsafe.Pointer(&how))); err != 0 {
		must(err)
	}
	folder.Close()
	s.unmounted(i, func() {})
}

// unmounted does something to the image of a stopped node.
func (s *swarm) unmounted(i int, do func()) {
	for tries := 0; syscall.Unmount(s.data(i), 0) != nil; sleep(0.1) { // a child that is being started may still have the folder open
		if tries++; tries > 100 {
			must(syscall.EBUSY)
		}
	}
	do()
	s.mountImage(i)
}

// blackout cuts the power of one node, or of several at once, perhaps in a vote or a rejoin.
func blackout(r *round) {
	these, others := r.some([]int{1, 1, 2, 3, r.size()}[r.Intn(5)])
	switch r.Intn(3) {
	case 0:
		r.inVote()
	case 1:
		if 2*len(these) < r.size() {
			r.cutOff(these)
			r.compactTimes(1+r.Intn(2), others)
			r.heal()
			r.wait(0, 2)
		}
	}
	each(len(these), func(k int) { r.cutPower(these[k]) })
}
