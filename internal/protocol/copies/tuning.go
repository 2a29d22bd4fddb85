package copies

import "time"

// These change how soon an answer comes and what it costs, never whether it is right. See journal 85.
const (
	// spareAsked is added to the first round's budget, which then asks two depots more
	// than are needed. One that is slow or cut off costs no second round.
	spareAsked = 1
	// maxBudget is enough to ask every depot of a swarm of the intended size.
	maxBudget = 2048
	// roundEvery is how long a search waits before it widens. Late answers still count.
	roundEvery = time.Second
	// idleRounds is how many rounds all searches together start in that time, while none is answered.
	idleRounds = 8
	// questionLife allows for several hops of geostationary links, each way.
	questionLife = 10 * time.Second
	// maxQuestions bounds what a node remembers for others.
	// A question with many changes is taken only while there are that many times fewer.
	maxQuestions, dotsPerQuestion = 1 << 16, 8
)
