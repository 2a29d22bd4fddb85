// cr-sqlite's WebAssembly build, in memory. A document is a row, and each field a
// column. The library has no transport, so this is the documented loop: each side
// says which version of the other's it has, and is sent the later rows of crsql_changes.
// Every pair of replicas has a connection, so each sends only its own.
import { EventEmitter, once } from 'node:events'
import fs from 'node:fs'
import net from 'node:net'
import { setImmediate as letRequestsIn } from 'node:timers/promises'
import { SQLite3 } from '@vlcn.io/crsqlite-wasm'
import { Factory } from '@vlcn.io/wa-sqlite'
import { readLines } from '../lines.js'
import { PEER_PORT } from '../link.js'
import { shareOf, summed } from './counters.js'
import { frame, frames } from './frames.js'

const FIELDS = ['moves', 'status', 'slot', 'weight', 'bill', 'containers', 'customs', 'shipper', 'consignee', 'route', 'goods', 'notes']
const IMPORT_BATCH = 1000
const SYNC_BATCH = 1000 // changes in one message, and so in one transaction

const quoted = names => names.map(name => `"${name}"`).join()
const marks = count => Array(count).fill('?').join()

// The package's own start needs a browser's IndexedDB.
async function openInMemory() {
  const wasm = new URL(import.meta.resolve('@vlcn.io/crsqlite-wasm/crsqlite.wasm'))
  const { default: instantiate } = await import(new URL('crsqlite.mjs', wasm))
  return new SQLite3(Factory(await instantiate({ wasmBinary: fs.readFileSync(wasm) }))).open()
}

export async function open({ name, names: sites, documents }) {
  const db = await openInMemory()
  // The client's own small documents have a table of their own, or each would be sent as fourteen columns.
  const tables = { docs: [...FIELDS, ...sites.map(site => shareOf('moves', site))], marks: ['n', 'done'] }
  for (const [table, columns] of Object.entries(tables)) {
    await db.exec(`CREATE TABLE ${table} (key TEXT PRIMARY KEY NOT NULL, ${quoted(columns)}); SELECT crsql_as_crr('${table}')`)
  }
  const tableOf = key => key.startsWith('depot-') ? 'docs' : 'marks'

  const statements = new Map()
  async function query(tx, sql, ...args) {
    if (!statements.has(sql)) statements.set(sql, (await tx.prepare(sql)).raw(true))
    return statements.get(sql).all(tx, ...args)
  }

  function edit(tx, { op, key, doc }) {
    const table = tableOf(key), columns = tables[table]
    if (op === 'delete') return query(tx, `DELETE FROM ${table} WHERE key = ?`, key)
    if (op === 'put') {
      const values = columns.map(column => typeof doc[column] === 'boolean' ? Number(doc[column]) : doc[column] ?? null)
      return query(tx, `INSERT INTO ${table} VALUES (?, ${marks(columns.length)})`, key, ...values)
    }
    const assign = field => op === 'patch' ? `"${field}" = ?` : `"${shareOf(field, name)}" = coalesce("${shareOf(field, name)}", 0) + ?`
    return query(tx, `UPDATE ${table} SET ${Object.keys(doc).map(assign).join()} WHERE key = ?`, ...Object.values(doc), key)
  }

  const writes = new EventEmitter().setMaxListeners(sites.length + 1)
  let written = 0
  async function write(edits) {
    await db.tx(async tx => { for (const each of edits) await edit(tx, each) })
    written++
    writes.emit('write')
  }

  // All replicas import the same values, which leaves them as a first sync would.
  const pending = []
  for await (const line of readLines(documents)) {
    if (pending.push({ op: 'put', ...JSON.parse(line) }) === IMPORT_BATCH) await write(pending.splice(0))
  }
  await write(pending)
  const [[imported]] = await db.execA('SELECT crsql_db_version()')

  /** Sends this site's changes after a version, for ever. */
  async function push(socket, since) {
    const VERSIONS = 200 // transactions read at one time
    for (;;) {
      const seen = written, [[newest]] = await query(db, 'SELECT crsql_db_version()'), until = Math.min(newest, since + VERSIONS)
      const rows = await query(db, `SELECT "table", hex(pk), cid, val, col_version, db_version, cl, seq FROM crsql_changes
        WHERE db_version > ? AND db_version <= ? AND site_id = crsql_site_id()`, since, until)
      for (let at = 0; at < rows.length; at += SYNC_BATCH) { // other connections may have been given the same array
        const batch = rows.slice(at, at + SYNC_BATCH) // sent in columns, which compress better
        if (!socket.write(frame(JSON.stringify(batch[0].map((_, i) => batch.map(row => row[i])))))) await once(socket, 'drain')
      }
      since = until
      await (since === newest && seen === written ? once(writes, 'write') : letRequestsIn())
    }
  }

  async function sync(socket) {
    socket.setNoDelay().write(frame(JSON.stringify({ site: db.siteid, since: imported })))
    let site
    for await (const body of frames(socket)) {
      const message = JSON.parse(body)
      if (!site) {
        site = Buffer.from(message.site, 'hex')
        push(socket, message.since)
        continue
      }
      const [names, keys, ...rest] = message
      await db.tx(async tx => {
        for (const [i, table] of names.entries()) {
          await query(tx, `INSERT INTO crsql_changes ("table", pk, cid, val, col_version, db_version, cl, seq, site_id) VALUES (${marks(9)})`,
            table, Buffer.from(keys[i], 'hex'), ...rest.map(column => column[i]), site)
        }
      })
      await letRequestsIn()
    }
  }
  await once(net.createServer(sync).listen(PEER_PORT), 'listening')

  return {
    async read(key) {
      const columns = tables[tableOf(key)], [row] = await query(db, `SELECT ${quoted(columns)} FROM ${tableOf(key)} WHERE key = ?`, key)
      const fields = row?.map((value, i) => [columns[i], value]).filter(([, value]) => value !== null)
      return row && { doc: summed(Object.fromEntries(fields)), conflicts: {} }
    },
    write,
    // It keeps only the last change of each column, and can drop nothing more.
    compact() {},
    connect(address) { sync(net.connect(PEER_PORT, address)) },
  }
}
