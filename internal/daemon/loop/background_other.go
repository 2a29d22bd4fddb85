//go:build !linux

package loop

// FavourRequests does nothing: only Linux lets a thread ask for short turns.
func FavourRequests() {}

type threads struct{}

var background, urgent threads

func (threads) start(job func()) { go job() }
