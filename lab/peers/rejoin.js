// One outage and one rejoin, the same for every system.
import fs from 'node:fs'
import { setTimeout as sleep } from 'node:timers/promises'
import { audit } from './audit.js'
import { Client } from './client.js'
import { freePort, Link } from './link.js'

const COMPACTIONS = 3
const SAMPLE_MS = 20
const WARM_UP_MS = 2000

const secondsSince = start => (performance.now() - start) / 1000
const each = (replicas, f) => Object.fromEntries(Object.entries(replicas).map(([name, replica]) => [name, f(replica)]))

export async function measure(system, work, { binary, dir, cpus }) {
  const link = new Link(), replicas = {}, sites = {}
  fs.mkdirSync(dir)
  try {
    for (const [name, other, cpu] of [['stayed', 'away', cpus[0]], ['away', 'stayed', cpus[1]]]) {
      const apiPort = await freePort(), peerPort = await freePort()
      sites[name] = { name, cpu, dir: `${dir}/${name}`, apiPort, peerPort, linkPort: await link.route(other, name, peerPort) }
    }
    await system.start({ binary, dir, documents: work.documents, sites }, replicas)
    link.cut()
    const outage = await playOutage(work, replicas)
    await Promise.all(Object.values(replicas).map(system.tidy))
    const diskBytes = each(replicas, replica => replica.diskBytes())

    await replicas.away.openConnections()
    const warmUp = new Client(replicas.away, work.busyKeys, 'before')
    await sleep(WARM_UP_MS)
    const waitsBefore = await warmUp.stop()
    await replicas.away.put('last/away', { done: true })

    const client = new Client(replicas.away, work.busyKeys, 'client')
    const rejoin = await timeRejoin(replicas, link, () => system.reconnect(replicas.away, sites.stayed.linkPort))
    const waits = await client.stop()
    await replicas.away.put('client/last', { done: true })
    await replicas.stayed.shows('client/last')
    const survival = await audit(work.expected, [...warmUp.written, ...client.written], replicas)
    return { ...rejoin, waits, waitsBefore, survival, outage, diskBytes }
  } finally {
    await Promise.all(Object.values(replicas).map(replica => replica.kill()))
    link.close()
  }
}

async function playOutage({ batches }, { stayed, away }) {
  const spent = { writeSeconds: 0, compactSeconds: 0 }
  const play = async (replica, some) => { for (const batch of some) await replica.write(batch) }
  const stay = async () => {
    const share = Math.ceil(batches.stayed.length / COMPACTIONS)
    for (let i = 0; i < COMPACTIONS; i++) {
      let start = performance.now()
      await play(stayed, batches.stayed.slice(i * share, (i + 1) * share))
      if (i === COMPACTIONS - 1) await stayed.put('last/stayed', { done: true })
      spent.writeSeconds += secondsSince(start)
      start = performance.now()
      await stayed.compact()
      spent.compactSeconds += secondsSince(start)
    }
  }
  await Promise.all([stay(), play(away, batches.away)])
  return spent
}

// The rejoin is over when each side shows the other's last write. All three send
// that one last: Tideline and PouchDB in order of writing, Yjs in order of depots.
async function timeRejoin(replicas, link, reconnect) {
  const cpuBefore = each(replicas, replica => replica.cpuSeconds())
  let memoryBytes = each(replicas, replica => replica.memoryBytes())
  const sample = () => { memoryBytes = each(replicas, replica => Math.max(memoryBytes[replica.name], replica.memoryBytes())) }
  const sampler = setInterval(sample, SAMPLE_MS)
  try {
    const healed = performance.now()
    link.heal()
    await reconnect()
    await Promise.all([replicas.stayed.shows('last/away'), replicas.away.shows('last/stayed')])
    sample()
    return {
      seconds: secondsSince(healed),
      redialSeconds: (link.contactAt - healed) / 1000,
      receivedBytes: { ...link.received },
      memoryBytes,
      cpuSeconds: each(replicas, replica => replica.cpuSeconds() - cpuBefore[replica.name]),
    }
  } finally {
    clearInterval(sampler)
  }
}
