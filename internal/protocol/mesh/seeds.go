package mesh

import "time"

// A seed is an address to keep trying, whoever answered there before. A name may stand for several depots, and an address
// may pass from one to another. What is known of it decides only how often it is worth a dial.

// countSeeds adds the seeds that are worth dialling as addresses. If the directory has the
// same address under the name of a depot that may be dialled, that entry stands for the seed.
func (m *Mesh) countSeeds(c *census, now time.Time) {
	stranded := m.stranded(now)
	for _, seed := range m.directory.seeds {
		d := m.directory.behind(seed)
		isPeer := d != nil && !d.removed && d.name != m.cfg.Name
		if isPeer && d.addr == seed.addr {
			d.seeded = true
			continue
		}
		needless := d != nil && !stranded && (d.name == m.cfg.Name || d.links > 0)
		inTouch := isPeer && !stranded && d.present(now, m.horizon())
		if needless || now.Before(seed.nextDial) || (inTouch && now.Before(seed.restUntil)) {
			continue
		}
		c.missingHubs = append(c.missingHubs, seed)
		if !inTouch {
			c.missing = append(c.missing, seed)
			c.dialable = append(c.dialable, seed)
		}
	}
}

// noteAnswer records who answered a dial. A seed that keeps leading to nobody of use rests for longer and longer, since each try costs a handshake.
func (m *Mesh) noteAnswer(target *depot, name string, inVain bool, now time.Time) {
	if target.answersAs != name || target.inVainSince.IsZero() {
		target.answersAs, target.inVainSince = name, now
	}
	if !inVain {
		target.inVainSince = time.Time{}
	} else if isSeed := target.name == ""; isSeed {
		target.nextDial = now.Add(m.jitter(min(retryDial+now.Sub(target.inVainSince)/restDivisor, maxRest)))
	}
}
