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
const all = (replicas, f) => Promise.all(replicas.map(f))
const markOf = (kind, { name }) => `${kind}/${name}`

/** A figure for each side: that of its replica which has most. */
const bySide = (sides, f) => ({ stayed: Math.max(...sides.stayed.map(f)), away: Math.max(...sides.away.map(f)) })

export async function measure(system, work, { programs, linkName, dir, cpus }) {
  const link = await Link.open(programs.sky, linkName, work.sides), replicas = {}
  const sites = Object.fromEntries(Object.entries(link.ends).map(([name, end], i) => [name, { name, cpu: cpus[i], dir: `${dir}/${name}`, ...end }]))
  fs.mkdirSync(dir)
  try {
    // Connections among those that stay must be made on the links as they will be.
    const shapeLinks = async () => work.sides.stayed.length > 1 && link.heal()
    await system.start({ programs, dir, documents: work.documents, sites, shape: link.shape, shapeLinks }, replicas)
    const everyone = Object.values(replicas), [stayed, away] = ['stayed', 'away'].map(side => work.sides[side].map(name => replicas[name]))
    const sides = { stayed, away }
    // Each dials all that come before it.
    const connect = some => all(some, replica => all(everyone.slice(0, everyone.indexOf(replica)), ({ name }) => system.connect(replica, sites[name].address)))
    await connect(stayed)
    await link.cut()
    const [outage] = await Promise.all([playOutage(work, sides), sleep(LEAST_OUTAGE_MS)])
    await sleep(Math.random() * HEAL_SPREAD_MS)
    await all(everyone, system.tidy)
    const diskBytes = bySide(sides, replica => replica.diskBytes())

    await all(away, replica => replica.openConnections())
    const startClients = prefix => away.map(replica => new Client(replica, work.busyKeys[replica.name], `${prefix}${replica.name.slice('away'.length)}`))
    const warmUps = startClients('before')
    await sleep(WARM_UP_MS)
    const waitsBefore = await stop(warmUps)
    await mark('last', away)

    const clients = startClients('client')
    const rejoin = await timeRejoin(work, sides, link, () => connect(away))
    const waits = await stop(clients)
    // A document that both sides changed moves to the end of PouchDB's feed, behind last/stayed. So they mark in turn.
    for (const side of [away, stayed]) {
      await mark('later', side)
      await awaitMarks('later', side, everyone)
    }
    const survival = await audit(work.expected, [...warmUps, ...clients].flatMap(client => client.written), everyone)
    return { ...rejoin, waits, waitsBefore, survival, outage, diskBytes }
  } finally {
    await all(Object.values(replicas), replica => replica.stop())
    link.close()
  }
}

const mark = (kind, writers) => all(writers, writer => writer.put(markOf(kind, writer), { done: true }))

const awaitMarks = (kind, writers, readers) => all(readers, async reader => {
  for (const writer of writers) await reader.shows(markOf(kind, writer))
})

/** Returns the waits of the client that waited longest. */
async function stop(clients) {
  const longest = ({ read, write }) => Math.max(read.longest, write.longest)
  return (await all(clients, client => client.stop())).sort((a, b) => longest(b) - longest(a))[0]
}

// Those that stay compact after each of three hours, and the heal comes half an hour later.
async function playOutage({ batches }, { stayed, away }) {
  const spent = { writeSeconds: 0, compactSeconds: 0 }
  const timed = async (name, f) => {
    const start = performance.now()
    await f()
    spent[name] += secondsSince(start)
  }
  const play = (replicas, from, to) => all(replicas, async replica => {
    for (const batch of batches[replica.name].slice(from, to)) await replica.write(batch)
  })
  const stay = async () => {
    const hour = Math.round(batches.stayed.length / (COMPACTIONS + 0.5))
    for (let i = 0; i < COMPACTIONS; i++) {
      await timed('writeSeconds', () => play(stayed, i * hour, (i + 1) * hour))
      await mark(`hour${i}`, stayed.slice(1)) // or the epoch would lack the others' writes
      await awaitMarks(`hour${i}`, stayed.slice(1), [stayed[0]])
      await timed('compactSeconds', () => stayed[0].compact())
    }
    await timed('writeSeconds', () => play(stayed, COMPACTIONS * hour))
    await mark('last', stayed)
    await awaitMarks('last', stayed, stayed)
  }
  await Promise.all([stay(), play(away, 0)])
  return spent
}

// The rejoin is over when each replica shows every other's last write. No system need
// send that one last, so a sample of the other writes must have arrived too.
async function timeRejoin({ expected }, sides, link, reconnect) {
  const everyone = [...sides.stayed, ...sides.away], [first] = sides.away
  const step = Math.ceil(expected.size / PROBES), probes = new Map([...expected].filter((_, i) => i % step === 0))
  const cpuBefore = new Map(everyone.map(replica => [replica, replica.cpuSeconds()])), peaks = new Map()
  const sample = () => everyone.forEach(replica => peaks.set(replica, Math.max(peaks.get(replica) ?? 0, replica.memoryBytes())))
  const sampler = setInterval(sample, SAMPLE_MS)
  try {
    sample()
    const healed = performance.now(), before = await link.heal()
    await reconnect()
    const counts = [], lacking = new Map(everyone.map(reader => [reader, everyone.filter(writer => writer !== reader && [reader, writer].some(one => sides.away.includes(one)))]))
    await first.until(async () => {
      counts.push({ ...await link.received(), seconds: secondsSince(healed) })
      await all([...lacking], async ([reader, writers]) => {
        while (writers.length > 0 && await reader.read(markOf('last', writers[0]))) writers.shift()
      })
      return [...lacking.values()].flat().length === 0
    })
    let result
    await first.until(async () => {
      const seconds = secondsSince(healed), received = await link.received()
      sample()
      result = {
        seconds, memoryBytes: bySide(sides, replica => peaks.get(replica)),
        firstPacketSeconds: counts.find(({ stayed }) => stayed > before.stayed)?.seconds ?? seconds,
        firstTenthSeconds: counts.find(({ away }) => away - before.away > (received.away - before.away) / 10)?.seconds ?? seconds,
        receivedBytes: bySide(sides, ({ name }) => received[name] - before[name]),
        cpuSeconds: bySide(sides, replica => replica.cpuSeconds() - cpuBefore.get(replica)),
      }
      return (await audit(probes, [], everyone)).diverged === 0
    })
    return result
  } finally {
    clearInterval(sampler)
  }
}
