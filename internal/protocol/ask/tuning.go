package ask

import "time"

// These change how soon an answer comes and what it costs, never what it is. See journal 86 and 185.
const (
	// retryAfter is how long a request or a search goes unanswered before a new search
	// starts. An answer that is merely slow still counts when it comes.
	retryAfter = 3 * time.Second
	// apartPatience is that for the requests of [Config.Apart], whose answers wait behind all else.
	apartPatience = 10 * time.Second
	// answerGrace lets the answer to a slow request come, though a search's reply has overtaken it. See [Ask.CallPast].
	answerGrace = time.Second
	// A node searches freely while it hears up to easySearches a second from others, averaged over searchMemory. For
	// each more it leaves pausePerSearch between its own. So 600 nodes that all want to search make about 25 a second between them.
	easySearches   = 5
	searchMemory   = 10 * time.Second
	pausePerSearch = time.Second
	// passageLife is how long the way back is remembered. It outlasts any caller's wait.
	passageLife = time.Minute
	// maxPassages bounds what a node remembers for others.
	maxPassages = 1 << 16
	// A request or an answer of over shortBytes is long. So is one of over shortBulkBytes, if no client waits for it.
	shortBytes, shortBulkBytes = 16 << 10, 2 << 10
	// Up to maxOutboxBytes of long ones wait for their turns. Up to maxPressingBytes enter a link's queue without one.
	maxOutboxBytes, maxPressingBytes = 32 << 20, 64 << 10
	// maxServing and maxServingBytes bound the requests that a [desk] works on at once. A parsed batch takes a hundred times its bytes.
	maxServing, maxServingBytes = 256, 1 << 20
	// maxWaitingBytes bounds those that wait for that, each of which counts for arrivalBytes beside its own.
	maxWaitingBytes, arrivalBytes = 8 << 20, 1 << 10
)
