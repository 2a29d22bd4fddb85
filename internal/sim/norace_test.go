//go:build !race

package sim

const usualHistories = 300
