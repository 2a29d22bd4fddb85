// PouchDB on LevelDB. Each replica serves the CouchDB protocol through
// express-pouchdb, and the one that returns runs a live, two-way sync.
import { once } from 'node:events'
import fs from 'node:fs'
import http from 'node:http'
import expressPouchDB from 'express-pouchdb'
import PouchDB from 'pouchdb'
import { readLines } from '../lines.js'
import { PEER_PORT } from '../link.js'
import { isShare, shareOf, summed } from './counters.js'

const DATABASE = 'freight'
const IMPORT_BATCH = 1000
const SYNC_BATCH = Number(process.env.POUCHDB_BATCH_SIZE ?? 500)

export async function open({ name, dir, documents }) {
  fs.mkdirSync(dir)
  const Local = PouchDB.defaults({ prefix: `${dir}/` })
  const db = new Local(DATABASE)

  // Revision ids are hashes, so importing on both leaves them as a first sync would.
  const pending = []
  for await (const line of readLines(documents)) {
    const { key, doc } = JSON.parse(line)
    if (pending.push({ _id: key, ...doc }) === IMPORT_BATCH) await save(pending.splice(0))
  }
  await save(pending)
  const imported = (await db.info()).update_seq // where that sync's checkpoint would be
  const server = http.createServer({ keepAliveTimeout: 0 }, expressPouchDB(Local, { mode: 'minimumForPouchDB', inMemoryConfig: true }))
  await once(server.listen(PEER_PORT), 'listening')
  await fetch(`http://127.0.0.1:${PEER_PORT}/${DATABASE}`, { method: 'PUT' }) // it serves only what it has been told of

  async function save(docs) {
    const refusal = (await db.bulkDocs(docs)).find(result => !result.ok)
    if (refusal) throw new Error(`save ${refusal.id}: ${refusal.message}`)
  }

  const get = (key, options = {}) => db.get(key, options).catch(error => {
    if (error.status !== 404) throw error
  })

  function edited(old, { op, doc }) {
    const { _id, _rev } = old
    if (op === 'delete') return { _id, _rev, _deleted: true }
    if (op === 'put') return { _id, _rev, ...doc }
    if (op === 'patch') return Object.assign(old, doc)
    for (const [field, by] of Object.entries(doc)) old[shareOf(field, name)] = (old[shareOf(field, name)] ?? 0) + by
    return old
  }

  return {
    async read(key) {
      const winner = await get(key, { conflicts: true })
      if (!winner) return undefined
      const losers = await Promise.all((winner._conflicts ?? []).map(rev => db.get(key, { rev })))
      return { doc: summed(content(winner)), conflicts: recoverable(content(winner), losers.map(content)) }
    },
    // A batch's writes to one document share a revision.
    async write(edits) {
      const keys = [...new Set(edits.map(({ key }) => key))]
      const docs = new Map(await Promise.all(keys.map(async key => [key, await get(key) ?? { _id: key }])))
      for (const edit of edits) docs.set(edit.key, edited(docs.get(edit.key), edit))
      await save([...docs.values()])
    },
    compact: () => db.compact({ last_seq: imported }),
    // PouchDB's defaults would spend round trips on a new connection for each request, and on remote checkpoints.
    connect(address) {
      const agent = new http.Agent({ keepAlive: true, noDelay: true })
      const remote = new PouchDB(`http://${address}:${PEER_PORT}/${DATABASE}`, {
        skip_setup: true, fetch: (url, options) => PouchDB.fetch(url, { ...options, agent }),
      })
      const checkpoints = { push: { checkpoint: 'source' }, pull: { checkpoint: 'target' } }
      db.sync(remote, { live: true, retry: true, since: imported, batch_size: SYNC_BATCH, ...checkpoints })
        .on('paused', error => { if (error) console.error(error) })
        .on('error', error => { throw error })
    },
  }
}

const content = ({ _id, _rev, _conflicts, ...fields }) => fields

/** Lists, by field, what an application could get back from the losing revisions. */
function recoverable(winner, losers) {
  const shown = summed(winner), conflicts = {}
  for (const loser of losers) {
    const merged = { ...winner, ...loser }
    for (const share of Object.keys(winner).filter(isShare)) merged[share] = Math.max(merged[share], winner[share])
    for (const [field, value] of Object.entries(summed(merged))) {
      if (value !== shown[field]) (conflicts[`/${field}`] ??= []).push({ value })
    }
  }
  return conflicts
}
