// Which writes survived? Every document that any replica wrote is read from all
// of them and compared with what the writes alone say that it should hold.
import { isDeepStrictEqual } from 'node:util'

const READERS = 16
const COUNTER = 'moves'

export function* editsOf(batches) {
  for (const batch of batches) yield* JSON.parse(batch).edits
}

/** Returns, by key, what the sides' batches leave: the increments' sum, each side's last values, and any delete. */
export function expectations(batchesBySide) {
  const expected = new Map()
  for (const [side, batches] of Object.entries(batchesBySide)) {
    for (const { op, key, doc } of editsOf(batches)) {
      if (!expected.has(key)) expected.set(key, { added: 0, fields: {}, deleted: false })
      const want = expected.get(key)
      if (op === 'delete') want.deleted = true
      else if (op === 'increment') want.added += doc[COUNTER]
      else for (const field in doc) (want.fields[field] ??= {})[side] = doc[field]
    }
  }
  return expected
}

/**
 * Counts values as `shown` by a read, `listed` among the conflicts at some replica, or `gone`.
 * `contested` is about the losers, where the sides left different values. Among sides that were in touch, a loser may simply have been replaced.
 */
export async function audit(expected, clientKeys, replicas) {
  const fates = () => ({ shown: 0, listed: 0, gone: 0 })
  const found = { increments: fates(), fields: fates(), contested: fates(), wrong: 0, diverged: 0 }

  function judge(want, reads) {
    const [got] = reads
    if (want.deleted || !got) {
      if (want.deleted === Boolean(got)) found.wrong++
      return
    }
    const listed = field => reads.flatMap(read => read?.conflicts?.[`/${field}`] ?? []).map(({ value }) => value)
    const fate = (field, value) => got.doc[field] === value ? 'shown' : listed(field).includes(value) ? 'listed' : 'gone'

    const shown = got.doc[COUNTER], kept = Math.max(shown, ...listed(COUNTER))
    if (kept > want.added) found.wrong++
    found.increments.shown += shown
    found.increments.listed += kept - shown
    found.increments.gone += want.added - kept

    for (const [field, bySide] of Object.entries(want.fields)) {
      const values = [...new Set(Object.values(bySide))], losers = values.filter(value => value !== got.doc[field])
      if (values.length === 1) found.fields[fate(field, values[0])]++
      else if (losers.length < values.length) losers.forEach(loser => found.contested[fate(field, loser)]++)
      else found.wrong++
    }
  }

  const keys = [...expected.keys(), ...clientKeys].values()
  await Promise.all(Array.from({ length: READERS }, async () => {
    for (const key of keys) {
      const reads = await Promise.all(replicas.map(replica => replica.read(key)))
      if (!reads.every(read => isDeepStrictEqual(read?.doc, reads[0]?.doc))) found.diverged++
      if (expected.has(key)) judge(expected.get(key), reads)
      else if (!reads[0]) found.wrong++
    }
  }))
  return found
}
