package api

import "time"

const (
	// MaxFileBytes bounds a file.
	MaxFileBytes = 1 << 30
	// FileCopies is how many keepers each file goes to, and the most that an upload can wait for.
	FileCopies = 2

	// These come with a file's bytes, and say what the members of a [File] do.
	HeaderUpload, HeaderSHA256, HeaderSize = "Tideline-Upload", "Tideline-Sha256", "Tideline-Size"
)

// File describes one upload.
type File struct {
	Key string `json:"key"`
	// Upload tells it from every other upload to the key, even of the same bytes.
	Upload string `json:"upload"`
	SHA256 string `json:"sha256"`
	Size   int64  `json:"size"`
	// Node is the site that took it, and Time when.
	Node string    `json:"node"`
	Time time.Time `json:"time"`
	// Conflicts has the uploads that raced this one, and lost. They stay until the key is written or deleted by a node that has seen them.
	Conflicts []File `json:"conflicts,omitempty"`
}

// FilePage is some files, in the order of their keys.
type FilePage struct {
	Files []File  `json:"files"`
	Next  *string `json:"next"`
	View
}

// FileReceipt acknowledges an upload whose bytes and description are durable on the node's disk.
type FileReceipt struct {
	Upload string `json:"upload"`
	SHA256 string `json:"sha256"`
	Size   int64  `json:"size"`
	// Change and Copies are as in a [Receipt].
	Change string `json:"change"`
	Copies int    `json:"copies,omitempty"`
	View
}

// FileProgress answers for a file whose bytes are on their way.
type FileProgress struct {
	File
	// Fetched is how many of them this node has.
	Fetched int64 `json:"fetched"`
}

// FileStatus is a node's account of its files. It is left out until the swarm has some.
type FileStatus struct {
	Keepers []string `json:"keepers"`
	// Held counts those that this node has for good, or until two keepers do. Cached counts those that may go at any time.
	Held        int   `json:"held"`
	Cached      int   `json:"cached"`
	CachedBytes int64 `json:"cached_bytes"`
	// Short counts those that this keeper has, and that have lacked a second keeper for too long.
	Short int `json:"short"`
	// Awaited counts those that it should have and does not, and Lost those of them that no site has.
	Awaited int `json:"awaited"`
	Lost    int `json:"lost"`
	// These count from the node's start.
	SentBytes    int64 `json:"sent_bytes"`
	FetchedBytes int64 `json:"fetched_bytes"`
}
