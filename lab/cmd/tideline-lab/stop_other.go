//go:build !unix

package main

import "context"

func stopSignal() (context.Context, context.CancelFunc) {
	return context.WithCancel(context.Background())
}
