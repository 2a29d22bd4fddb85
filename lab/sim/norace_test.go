//go:build !race

package sim

const usualHistories = 200
