// How each system is started, and what it needs when the link returns. `start`
// leaves the replicas with the same documents; it puts them in `replicas` as they
// are spawned, so that the caller can stop them whatever happens.
import { execFileSync } from 'node:child_process'
import fs from 'node:fs'
import { fileURLToPath } from 'node:url'
import { API_PORT, PEER_PORT } from './link.js'
import { Replica } from './process.js'

const HEAP_MB = 14_000 // a million documents take Yjs over 6 GB, and its collector wants room

const nothing = async () => {}

const tideline = {
  async start({ programs, dir, documents, sites, shape, shapeLinks }, replicas) {
    const run = (...args) => execFileSync(programs.tideline, args, { stdio: 'pipe' })
    const depot = site => ['--data', site.dir, '--credential', `${dir}/swarm/${site.name}.pem`]
    const isPair = Object.keys(sites).length === 2 // of two voters, neither could compact alone
    const roleOf = site => site === sites.stayed ? [] : [...isPair ? ['--no-vote'] : [], '--peer', `${sites.stayed.address}:${PEER_PORT}`]
    async function serve(...more) {
      for (const site of Object.values(sites)) {
        const replica = replicas[site.name] = new Replica(site, [
          programs.tideline, 'serve', ...depot(site), '--compact-every', '0', '--api', `127.0.0.1:${API_PORT}`,
          '--listen', `${site.address}:${PEER_PORT}`, ...roleOf(site), ...more,
        ])
        await replica.serving()
      }
      // An only voter that restarts is not current until the other depot has answered it.
      for (const replica of Object.values(replicas)) {
        await replica.until(async () => (await replica.call('GET', '/v1/status')).state === 'current')
      }
    }
    run('swarm', 'new', `${dir}/swarm`)
    run('swarm', 'enroll', `${dir}/swarm`, ...Object.keys(sites))
    run('init', ...depot(sites.stayed), '--import', documents)
    await serve()
    if (!isPair) await replicas.stayed.compact() // which makes voters of all
    if (shape.up_bytes_per_sec === 0) return
    // Had the nodes known the link's speed from the start, they would have paced the first copy to it.
    await Promise.all(Object.values(replicas).map(replica => replica.stop('SIGTERM')))
    await shapeLinks()
    const kbit = bytesPerSec => `${bytesPerSec * 8 / 1000}kbit`
    await serve('--uplink', kbit(shape.up_bytes_per_sec), '--downlink', kbit(shape.down_bytes_per_sec))
    // All voters have restarted at once. Cut off before they are counted again, those that stay would have no quorum.
    if (!isPair) await replicas.stayed.compact()
  },
  tidy: nothing,
  connect: nothing, // it dials by itself
  playsMany: true,
}

/** A system that is driven by a file in replica/. `servers` gives the commands to run beside that. */
const adapted = (name, servers = () => []) => ({
  async start(setting, replicas) {
    const main = fileURLToPath(new URL('replica/main.js', import.meta.url))
    for (const site of Object.values(setting.sites)) {
      const settings = JSON.stringify({ name: site.name, names: Object.keys(setting.sites), dir: site.dir, documents: setting.documents })
      const adapter = [process.execPath, '--expose-gc', `--max-old-space-size=${HEAP_MB}`, main, name, settings]
      replicas[site.name] = new Replica(site, ...servers(site, setting), adapter)
    }
    await Promise.all(Object.values(replicas).map(replica => replica.serving()))
    await setting.shapeLinks()
  },
  // So that the outage's garbage counts neither as memory nor as a pause.
  tidy: replica => replica.call('POST', '/collect', '{}'),
  connect: (replica, address) => replica.call('POST', '/connect', JSON.stringify({ address })),
})

// The server that goes away is a leaf node of the other, and each has a JetStream domain of its own.
// The default timeouts are shorter than a round trip on geo, and the default pings take minutes to notice a cut.
function natsServer(site, { programs, sites }) {
  const remote = { url: `nats-leaf://${sites.stayed.address}:${PEER_PORT}`, compression: 's2_best', first_info_timeout: '10s' }
  const leafnodes = {
    stayed: { port: PEER_PORT, compression: 's2_best', authorization: { timeout: 10 } },
    away: { remotes: [remote], dial_timeout: '2s', reconnect: '100ms' },
  }
  const config = {
    server_name: site.name, listen: '127.0.0.1:4222', ping_interval: '10s', write_deadline: '5m', max_pending: 1 << 30,
    jetstream: { store_dir: site.dir, domain: site.name }, leafnodes: leafnodes[site.name],
  }
  fs.writeFileSync(`${site.dir}.conf`, JSON.stringify(config))
  return [[programs['nats-server'], '--config', `${site.dir}.conf`]]
}

export const systems = {
  tideline,
  yjs: { ...adapted('yjs'), playsMany: true },
  pouchdb: adapted('pouchdb'),
  crsqlite: { ...adapted('crsqlite'), playsMany: true },
  nats: { ...adapted('nats', natsServer), connect: nothing }, // it dials by itself
}
