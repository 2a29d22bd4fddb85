// Plays the same rejoin on each system in turn. See docs/comparison.md.
// Prints a line of JSON for each run; table.js turns those into the tables.
import { execFileSync } from 'node:child_process'
import fs from 'node:fs'
import os from 'node:os'
import path from 'node:path'
import { fileURLToPath } from 'node:url'
import { parseArgs } from 'node:util'
import { editsOf, expectations } from './audit.js'
import { measure } from './rejoin.js'
import { systems } from './systems.js'

const DEPOT_DOCS = 5000

const text = value => ({ type: 'string', default: value })
const { values: flags } = parseArgs({
  options: {
    documents: text('100000'),
    stay: text('1'), // how many replicas stay in touch
    away: text('1'),
    'away-writes': text('50000'), // at each such replica
    'stayed-writes': text('1000000'),
    rate: text('5'), // a depot's writes a second. At 5, its 50,000 span three hours, and so three sets of busy documents
    link: text('leo'), // or geo, or none
    seed: text('1'),
    repeats: text('1'),
    systems: text(Object.keys(systems).join()),
    cpus: text('0,1,2'), // one for each replica, with those that stay first, and the rest for this script and the links
    programs: { type: 'string' }, // a folder that ./build has filled; default: build them now
  },
})
const depots = flags.documents / DEPOT_DOCS, cpus = flags.cpus.split(','), names = flags.systems.split(',')
if (!Number.isInteger(depots) || depots < 2) throw new Error(`--documents is a multiple of ${DEPOT_DOCS}, at least twice it`)
const sideOf = (side, count) => Array.from({ length: count }, (_, i) => i ? `${side}${i + 1}` : side)
const sides = { stayed: sideOf('stayed', flags.stay), away: sideOf('away', flags.away) }, replicas = sides.stayed.length + sides.away.length
const depotsEach = (depots - sides.away.length) / sides.stayed.length
if (!Number.isInteger(depotsEach) || depotsEach < 1) throw new Error(`each replica that goes away has ${DEPOT_DOCS} documents, and the others need equal multiples of that`)
if (cpus.length <= replicas) throw new Error(`--cpus names at least ${replicas + 1} processors`)
if (!names.every(name => name in systems)) throw new Error(`--systems are among ${Object.keys(systems)}`)
if (replicas > 2 && !names.every(name => systems[name].playsMany)) throw new Error('some of --systems are set up for only two replicas')

const scratch = fs.mkdtempSync(`${os.tmpdir()}/tideline-peers-`)
const bin = flags.programs ?? `${scratch}/bin`
if (!flags.programs) execFileSync(fileURLToPath(new URL('build', import.meta.url)), [bin], { stdio: 'inherit' })
const programs = Object.fromEntries(fs.readdirSync(bin).map(name => [name, path.resolve(bin, name)]))

function prepare() {
  const spec = ['--seed', flags.seed, '--depots', depots, '--docs', DEPOT_DOCS]
  const documents = `${scratch}/documents.jsonl`
  execFileSync(programs['tideline-lab'], ['bench', 'data', ...spec], { stdio: ['ignore', fs.openSync(documents, 'w'), 'inherit'] })

  // The first depots go away, each with a replica. The other replicas share out the writes of the rest.
  const writes = (first, count, total) => execFileSync(programs.export, [...spec, '--rate', flags.rate, '--first', first, '--count', count, '--writes', total],
    { encoding: 'utf8', maxBuffer: Infinity }).trimEnd().split('\n')
  const batches = Object.fromEntries([
    ...sides.away.map((name, i) => [name, writes(i, 1, flags['away-writes'])]),
    ...sides.stayed.map((name, i) => [name, writes(sides.away.length + i * depotsEach, depotsEach, flags['stayed-writes'])]),
  ])
  const busyKeys = Object.fromEntries(sides.away.map(name => [name, Array.from(editsOf(batches[name]), ({ key }) => key).reverse()]))
  return { sides, documents, batches, busyKeys, expected: expectations(batches) }
}

const work = prepare()
execFileSync('taskset', ['--all-tasks', '--cpu-list', '--pid', cpus.slice(replicas).join(), process.pid])

const brief = (_, value) => typeof value === 'number' && !Number.isInteger(value) ? Number(value.toPrecision(4)) : value
for (let run = 1; run <= flags.repeats; run++) {
  for (const system of names) {
    console.error(`${system}: run ${run} of ${flags.repeats}`)
    const dir = `${scratch}/${system}`
    const result = await measure(systems[system], work, { programs, linkName: flags.link, dir, cpus })
    console.log(JSON.stringify({ system, link: flags.link, seed: Number(flags.seed), replicas, documents: Number(flags.documents), changed: work.expected.size, ...result }, brief))
    if (result.survival.wrong + result.survival.diverged > 0) throw new Error(`${system} failed the audit: see ${dir}`)
    fs.rmSync(dir, { recursive: true })
  }
}
fs.rmSync(scratch, { recursive: true })
