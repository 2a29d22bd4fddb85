// How each system is started, and what it needs when the link returns. `start`
// leaves two replicas with the same documents; it puts them in `replicas` as they
// are spawned, so that the caller can kill them whatever happens.
import { execFileSync } from 'node:child_process'
import { fileURLToPath } from 'node:url'
import { Replica } from './process.js'

const HEAP_MB = 14_000 // a million documents take Yjs over 6 GB, and its collector wants room
const loopback = port => `127.0.0.1:${port}`

const tideline = {
  async start({ binary, dir, documents, sites }, replicas) {
    const run = (...args) => execFileSync(binary, args, { stdio: 'pipe' })
    const depot = site => ['--data', site.dir, '--credential', `${dir}/swarm/${site.name}.pem`]
    const serve = (site, ...more) => new Replica(site, [
      binary, 'serve', ...depot(site), '--compact-every', '0', '--api', loopback(site.apiPort),
      '--listen', loopback(site.peerPort), '--advertise', loopback(site.linkPort), ...more,
    ])
    run('swarm', 'new', `${dir}/swarm`)
    run('swarm', 'enroll', `${dir}/swarm`, 'stayed', 'away')
    run('init', ...depot(sites.stayed), '--import', documents)
    replicas.stayed = serve(sites.stayed)
    await replicas.stayed.serving()
    // With two voters, neither could compact alone.
    replicas.away = serve(sites.away, '--no-vote', '--peer', loopback(sites.stayed.linkPort))
    await replicas.away.serving()
    await replicas.away.until(async () => (await replicas.away.call('GET', '/v1/status')).state === 'current')
  },
  async tidy() {},
  async reconnect() {}, // it redials by itself
}

const library = name => ({
  async start({ documents, sites }, replicas) {
    const main = fileURLToPath(new URL('replica/main.js', import.meta.url))
    for (const site of Object.values(sites)) {
      replicas[site.name] = new Replica(site, [
        process.execPath, '--expose-gc', `--max-old-space-size=${HEAP_MB}`, main, name, JSON.stringify({ ...site, documents }),
      ])
    }
    await Promise.all(Object.values(replicas).map(replica => replica.serving()))
  },
  // So that the outage's garbage counts neither as memory nor as a pause.
  tidy: replica => replica.call('POST', '/collect', '{}'),
  reconnect: (away, port) => away.call('POST', '/connect', JSON.stringify({ port })),
})

export const systems = { tideline, yjs: library('yjs'), pouchdb: library('pouchdb') }
