package snapshot

import "math"

// slot is where one entry's value lies in a record's body, and which field it belongs to.
type slot struct {
	incarnation int32 // counts those of the record
	listed      int32 // its path's position in the manifest's list, or 0 if that is spelt out
	path, value stretch
}

type stretch struct{ start, end int32 }

// slots reads just enough of a record to find its entries. That is several times faster than to decode it.
type slots []slot

// bodyReader passes over a body, or over records. It does not fail: past the end, everything is zero.
type bodyReader struct {
	body string
	at   int
}

func (r *bodyReader) number() (n int) {
	if r.at < len(r.body) && r.body[r.at] < 0x80 {
		r.at++
		return int(r.body[r.at-1])
	}
	for shift := 0; r.at < len(r.body); shift += 7 {
		c := r.body[r.at]
		r.at++
		if n |= int(uint32(c&0x7f) << shift & math.MaxInt32); c < 0x80 {
			break
		}
	}
	return n
}

func (r *bodyReader) skip(numbers int) {
	at := r.at
	for ; numbers > 0 && at < len(r.body); at++ {
		numbers -= int(^r.body[at] >> 7)
	}
	r.at = at
}

func (r *bodyReader) text() stretch {
	size := r.number()
	start := min(r.at, len(r.body))
	r.at = min(start+size, len(r.body))
	return stretch{int32(start), int32(r.at)}
}

// record passes over a whole record, as [record.read] does, and returns where its body is.
func (r *bodyReader) record() (body stretch) {
	r.text()
	r.skip(2)
	return r.text()
}

// keyAfter passes over so many records and one more, and returns the last one's key.
func (r *bodyReader) keyAfter(records int) string {
	for ; records > 0 && r.at < len(r.body); records-- {
		r.record()
	}
	key := r.text()
	r.skip(2)
	r.text()
	return r.body[key.start:key.end]
}

// read follows [document.decode]. Of a body that is malformed it gives nonsense that lies within it.
func (s *slots) read(body string) { s.readSome(body, nil) }

// readSome may leave out the slots of a listed path for which wanted has zero. It returns how many incarnations the record has.
func (s *slots) readSome(body string, wanted *[1 << labelPathBits]uint8) (incarnations int32) {
	const writerBytes = 8
	r, out := bodyReader{body: body}, (*s)[:0]
	r.skip(2)
	var e slot
	var lastListed int32
	for r.at < len(body) {
		// Most entries are a value that the document was created with, in the next path.
		for at := r.at; at+2 < len(body) && body[at]&^(kindMask|isLong) == nextPath && lastListed < maxPaths; r.at = at {
			size, start := int(body[at+1]), at+2
			if body[at]&isLong != 0 {
				if size&int(body[start]) >= 0x80 {
					break
				}
				start, size = start+size>>7, 0
			} else if size >= 0x80 {
				break
			}
			lastListed++
			if e.listed, at = lastListed, min(start+size, len(body)); wanted == nil || wanted[lastListed] != 0 {
				out = append(out, slot{e.incarnation, lastListed, stretch{}, stretch{int32(start), int32(at)}})
			}
		}
		if r.at == len(body) {
			break
		}
		head := r.number()
		if head&hasIncarnation != 0 {
			e.incarnation++
			r.at += writerBytes
			r.skip(3)
		}
		if head&otherPath != 0 {
			if e.listed = int32(min(r.number(), maxPaths)); e.listed == 0 {
				e.path = r.text()
			} else {
				lastListed = e.listed
			}
		} else if head&nextPath != 0 {
			lastListed = min(lastListed+1, maxPaths)
			e.listed = lastListed
		}
		if head&(isLater|hasWriter|isOlder|hasTag|hasContext) != 0 {
			r.at += int(flagIf(head&hasWriter != 0, writerBytes))
			r.skip(int(flagIf(head&isLater != 0, 3) + flagIf(head&isOlder != 0, 1) + flagIf(head&hasTag != 0, 1)))
			for dots := r.countIf(head&hasContext != 0); dots > 0 && r.at < len(body); dots-- {
				r.at += writerBytes
				r.skip(1)
			}
		}
		if e.value = (stretch{}); head&isLong == 0 {
			e.value = r.text()
		} else {
			r.skip(1)
		}
		out = append(out, e)
	}
	*s = out
	return e.incarnation
}

func (r *bodyReader) countIf(present bool) int {
	if !present {
		return 0
	}
	return r.number()
}

// main is the slots of the [mainIncarnation].
func (s slots) main() (most slots) {
	if len(s) == 0 || s[0].incarnation == s[len(s)-1].incarnation {
		return s
	}
	for start, end := 0, 0; start < len(s); start = end {
		for end < len(s) && s[end].incarnation == s[start].incarnation {
			end++
		}
		if end-start > len(most) {
			most = s[start:end]
		}
	}
	return most
}
