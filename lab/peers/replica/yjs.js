// Yjs, in memory. Each depot's documents are one Y.Doc, a map of maps. A single
// Y.Doc for everything would block for the whole of a sync; this way requests get
// in between depots. The protocol is the documented one (swap state vectors,
// answer with the difference, then forward updates), in the V2 encoding, deflated.
// Every pair of replicas has a connection, so each sends only its own changes.
import { once } from 'node:events'
import net from 'node:net'
import { setImmediate as letRequestsIn } from 'node:timers/promises'
import * as decoding from 'lib0/decoding'
import * as encoding from 'lib0/encoding'
import * as Y from 'yjs'
import { readLines } from '../lines.js'
import { PEER_PORT } from '../link.js'
import { shareOf, summed } from './counters.js'
import { frame, frames } from './frames.js'

const VECTOR = 0, UPDATE = 1
const IMPORTER = 1

export async function open({ name, names, documents }) {
  const depots = new Map()
  const self = IMPORTER + 1 + names.indexOf(name)
  const peers = new Set(), edited = new Set() // sockets, and the depots that this replica has written to

  function depotNamed(depot) {
    if (!depots.has(depot)) {
      const ydoc = new Y.Doc()
      ydoc.clientID = self
      depots.set(depot, ydoc)
    }
    return depots.get(depot)
  }
  const split = key => key.split('/')

  function send(sockets, kind, depot, payload) {
    const encoder = encoding.createEncoder()
    encoding.writeVarUint(encoder, kind)
    encoding.writeVarString(encoder, depot)
    encoding.writeVarUint8Array(encoder, payload)
    const message = frame(encoding.toUint8Array(encoder))
    for (const socket of sockets) socket.write(message)
  }

  function ownSince(ydoc, theirs) {
    const vector = Y.decodeStateVector(Y.encodeStateVector(ydoc)).set(self, Y.decodeStateVector(theirs).get(self) ?? 0)
    return Y.encodeStateAsUpdateV2(ydoc, Y.encodeStateVector(vector))
  }

  async function sync(socket) {
    peers.add(socket.setNoDelay())
    const greeted = new Set() // the depots whose vector has been sent
    function greet(depot) {
      if (greeted.has(depot)) return
      greeted.add(depot)
      send([socket], VECTOR, depot, Y.encodeStateVector(depotNamed(depot)))
    }
    // Each side answers in the order it was asked, and the last writes must come last.
    for (const depot of [...depots.keys()].sort()) greet(depot)
    for await (const body of frames(socket)) {
      const decoder = decoding.createDecoder(body)
      const kind = decoding.readVarUint(decoder), depot = decoding.readVarString(decoder)
      const payload = decoding.readVarUint8Array(decoder)
      greet(depot) // it may be new to this replica
      if (kind === UPDATE) Y.applyUpdateV2(depotNamed(depot), payload)
      else if (edited.has(depot)) send([socket], UPDATE, depot, ownSince(depotNamed(depot), payload))
      await letRequestsIn()
    }
  }

  function edit(docs, { op, key, doc }) {
    const [, leaf] = split(key)
    if (op === 'delete') return docs.delete(leaf)
    if (op === 'put' || !docs.has(leaf)) docs.set(leaf, new Y.Map())
    const fields = docs.get(leaf)
    for (const [field, value] of Object.entries(doc)) {
      const share = shareOf(field, name)
      if (op === 'increment') fields.set(share, (fields.get(share) ?? 0) + value)
      else fields.set(field, value)
    }
  }

  // All replicas make the same edits under one id, which leaves them as a first sync would.
  for await (const line of readLines(documents)) {
    const { key, doc } = JSON.parse(line), [depot, leaf] = split(key)
    const ydoc = depotNamed(depot)
    ydoc.clientID = IMPORTER
    ydoc.getMap().set(leaf, new Y.Map(Object.entries(doc)))
    ydoc.clientID = self
  }
  await once(net.createServer(sync).listen(PEER_PORT), 'listening')

  return {
    read(key) {
      const [depot, leaf] = split(key), fields = depots.get(depot)?.getMap().get(leaf)
      return fields && { doc: summed(fields.toJSON()), conflicts: {} }
    },
    write(edits) {
      for (const depot of new Set(edits.map(({ key }) => split(key)[0]))) {
        const ydoc = depotNamed(depot), own = edits.filter(({ key }) => split(key)[0] === depot)
        edited.add(depot)
        if (peers.size > 0) ydoc.once('updateV2', update => send(peers, UPDATE, depot, update))
        ydoc.transact(() => own.forEach(each => edit(ydoc.getMap(), each)))
      }
    },
    // Yjs frees overwritten values as it goes, and can drop nothing more.
    compact() {},
    connect(address) { sync(net.connect(PEER_PORT, address)) },
  }
}
