// A client of a real NATS server beside it. JetStream gives a stream one writing
// site and merges nothing, so the merge is ours. Each site has a stream that keeps
// one message for each key, as a key-value bucket does: the net effect of that
// site's own edits of the document. Each mirrors the other's stream, and a read
// puts the two together with the imported document.
import { setTimeout as sleep } from 'node:timers/promises'
import { jetstream, jetstreamManager } from '@nats-io/jetstream'
import { connect } from '@nats-io/transport-node'
import { readLines } from '../lines.js'

const IMPORTED = 'imported', SITES = ['stayed', 'away']
const IMPORT_BATCH = 1000
const timeout = 600_000 // a server that stalls should be measured, not cut off

export async function open({ name, documents }) {
  const connection = await connect({ servers: '127.0.0.1:4222', waitOnFirstConnect: true, reconnectTimeWait: 100, maxReconnectAttempts: -1 })
  const js = jetstream(connection, { timeout }), manager = await jetstreamManager(connection, { timeout })
  const other = SITES.find(site => site !== name)

  // Streams' names are this site's own, or the other's server would answer for them too.
  const streamOf = part => `${part}-at-${name}`
  const subjectOf = (part, key) => `${part === IMPORTED ? streamOf(part) : part}.${key.replaceAll('.', '_')}`
  const bucket = { max_msgs_per_subject: 1, allow_direct: true }
  for (const part of [IMPORTED, name]) await manager.streams.add({ name: streamOf(part), subjects: [subjectOf(part, '*')], ...bucket })
  await manager.streams.add({ name: streamOf(other), mirror: { name: `${other}-at-${other}`, domain: other }, ...bucket })

  const get = async (part, key) => (await manager.direct.getMessage(streamOf(part), { last_by_subj: subjectOf(part, key) }))?.json()
  const put = (part, key, value) => js.publish(subjectOf(part, key), JSON.stringify(value))

  const pending = []
  for await (const line of readLines(documents)) {
    const { key, doc } = JSON.parse(line)
    if (pending.push(put(IMPORTED, key, doc)) === IMPORT_BATCH) await Promise.all(pending.splice(0))
  }
  await Promise.all(pending)
  // Both mirrors must be running before the link is cut.
  await put(name, 'hello', {})
  while (!await get(other, 'hello')) await sleep(100)

  return {
    async read(key) {
      const [imported, ...effects] = await Promise.all([IMPORTED, ...SITES].map(part => get(part, key)))
      return merged(imported, effects.filter(Boolean))
    },
    // A batch's writes to one document share a message. Nobody else writes this stream.
    async write(edits) {
      const keys = [...new Set(edits.map(({ key }) => key))]
      const effects = new Map(await Promise.all(keys.map(async key => [key, await get(name, key) ?? {}])))
      for (const edit of edits) add(effects.get(edit.key), edit)
      await Promise.all(keys.map(key => put(name, key, effects.get(key))))
    },
    // A stream drops each key's older messages as it goes.
    compact() {},
  }
}

/** An effect has `set`, with a value and a time for each field; `added`, for each counter; and `deleted`. */
function add(effect, { op, doc }) {
  if (op === 'delete') effect.deleted = true
  for (const [field, value] of Object.entries(doc ?? {})) {
    if (op === 'increment') (effect.added ??= {})[field] = (effect.added[field] ?? 0) + value
    else (effect.set ??= {})[field] = [value, Date.now()]
  }
}

/** The later value of a field shows, and the other site's is listed. */
function merged(imported, effects) {
  if (!imported && effects.length === 0 || effects.some(effect => effect.deleted)) return undefined
  const doc = { ...imported }, conflicts = {}, seen = new Set()
  for (const [field, [value]] of effects.flatMap(({ set = {} }) => Object.entries(set)).sort((a, b) => a[1][1] - b[1][1])) {
    if (seen.has(field) && doc[field] !== value) conflicts[`/${field}`] = [{ value: doc[field] }]
    seen.add(field)
    doc[field] = value
  }
  for (const [field, by] of effects.flatMap(({ added = {} }) => Object.entries(added))) doc[field] = (doc[field] ?? 0) + by
  return { doc, conflicts }
}
