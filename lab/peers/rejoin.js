// One outage and one rejoin, the same for every system.
import fs from 'node:fs'
import { setTimeout as sleep } from 'node:timers/promises'
import { audit } from './audit.js'
import { Client } from './client.js'
import { Link } from './link.js'

const COMPACTIONS = 3
const SAMPLE_MS = 20
const WARM_UP_MS = 2000
// A real outage lasts hours. After this long, each system has given up its old connection.
const LEAST_OUTAGE_MS = 40_000
// The heal comes at a random moment, so as not to fall in step with a system's redialling.
const HEAL_SPREAD_MS = 10_000
const PROBES = 100

const secondsSince = start => (performance.now() - start) / 1000
const each = (replicas, f) => Object.fromEntries(Object.entries(replicas).map(([name, replica]) => [name, f(replica)]))

export async function measure(system, work, { programs, linkName, dir, cpus }) {
  const link = await Link.open(programs.sky, linkName), replicas = {}
  const sites = Object.fromEntries(['stayed', 'away'].map((name, i) => [name, { name, cpu: cpus[i], dir: `${dir}/${name}`, ...link.ends[name] }]))
  fs.mkdirSync(dir)
  try {
    await system.start({ programs, dir, documents: work.documents, sites, shape: link.shape }, replicas)
    await link.cut()
    const [outage] = await Promise.all([playOutage(work, replicas), sleep(LEAST_OUTAGE_MS)])
    await sleep(Math.random() * HEAL_SPREAD_MS)
    await Promise.all(Object.values(replicas).map(system.tidy))
    const diskBytes = each(replicas, replica => replica.diskBytes())

    await replicas.away.openConnections()
    const warmUp = new Client(replicas.away, work.busyKeys, 'before')
    await sleep(WARM_UP_MS)
    const waitsBefore = await warmUp.stop()
    await replicas.away.put('last/away', { done: true })

    const client = new Client(replicas.away, work.busyKeys, 'client')
    const rejoin = await timeRejoin(work, replicas, link, () => system.reconnect(replicas.away, sites.stayed.address))
    const waits = await client.stop()
    await replicas.away.put('client/last', { done: true })
    await replicas.stayed.shows('client/last')
    // A document that both sides changed moves to the end of PouchDB's feed, behind last/stayed.
    await replicas.stayed.put('last/reply', { done: true })
    await replicas.away.shows('last/reply')
    const survival = await audit(work.expected, [...warmUp.written, ...client.written], replicas)
    return { ...rejoin, waits, waitsBefore, survival, outage, diskBytes }
  } finally {
    await Promise.all(Object.values(replicas).map(replica => replica.stop()))
    link.close()
  }
}

// The replica that stays compacts after each of three hours, and the heal comes half an hour later.
async function playOutage({ batches }, { stayed, away }) {
  const spent = { writeSeconds: 0, compactSeconds: 0 }
  const timed = async (name, f) => {
    const start = performance.now()
    await f()
    spent[name] += secondsSince(start)
  }
  const play = async (replica, some) => { for (const batch of some) await replica.write(batch) }
  const stay = async () => {
    const hour = Math.round(batches.stayed.length / (COMPACTIONS + 0.5))
    for (let i = 0; i < COMPACTIONS; i++) {
      await timed('writeSeconds', () => play(stayed, batches.stayed.slice(i * hour, (i + 1) * hour)))
      await timed('compactSeconds', () => stayed.compact())
    }
    await timed('writeSeconds', () => play(stayed, batches.stayed.slice(COMPACTIONS * hour)))
    await stayed.put('last/stayed', { done: true })
  }
  await Promise.all([stay(), play(away, batches.away)])
  return spent
}

// The rejoin is over when each side shows the other's last write. No system need
// send that one last, so a sample of the other writes must have arrived too.
async function timeRejoin({ expected }, replicas, link, reconnect) {
  const step = Math.ceil(expected.size / PROBES), probes = new Map([...expected].filter((_, i) => i % step === 0))
  const cpuBefore = each(replicas, replica => replica.cpuSeconds())
  let memoryBytes = each(replicas, replica => replica.memoryBytes())
  const sample = () => { memoryBytes = each(replicas, replica => Math.max(memoryBytes[replica.name], replica.memoryBytes())) }
  const sampler = setInterval(sample, SAMPLE_MS)
  try {
    const healed = performance.now(), before = await link.heal()
    await reconnect()
    const counts = []
    await replicas.away.until(async () => {
      counts.push({ ...await link.received(), seconds: secondsSince(healed) })
      return await replicas.stayed.read('last/away') && replicas.away.read('last/stayed')
    })
    let result
    await replicas.away.until(async () => {
      const seconds = secondsSince(healed), received = await link.received()
      sample()
      result = {
        seconds, memoryBytes,
        firstPacketSeconds: counts.find(({ stayed }) => stayed > before.stayed)?.seconds ?? seconds,
        firstTenthSeconds: counts.find(({ away }) => away - before.away > (received.away - before.away) / 10)?.seconds ?? seconds,
        receivedBytes: each(replicas, ({ name }) => received[name] - before[name]),
        cpuSeconds: each(replicas, replica => replica.cpuSeconds() - cpuBefore[replica.name]),
      }
      return (await audit(probes, [], replicas)).diverged === 0
    })
    return result
  } finally {
    clearInterval(sampler)
  }
}
