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
// At this rate 50,000 writes span three hours, and so three sets of busy documents.
const RATE = 5

const text = value => ({ type: 'string', default: value })
const { values: flags } = parseArgs({
  options: {
    documents: text('100000'),
    'away-writes': text('50000'),
    'stayed-writes': text('1000000'),
    link: text('leo'), // or geo, or none
    seed: text('1'),
    repeats: text('1'),
    systems: text(Object.keys(systems).join()),
    cpus: text('0,1,2'), // for the replica that stays, the one that goes away, and this script with the link
    programs: { type: 'string' }, // a folder that ./build has filled; default: build them now
  },
})
const depots = flags.documents / DEPOT_DOCS, cpus = flags.cpus.split(','), names = flags.systems.split(',')
if (!Number.isInteger(depots) || depots < 2) throw new Error(`--documents is a multiple of ${DEPOT_DOCS}, at least twice it`)
if (cpus.length !== 3) throw new Error('--cpus names three processors')
if (!names.every(name => name in systems)) throw new Error(`--systems are among ${Object.keys(systems)}`)

const scratch = fs.mkdtempSync(`${os.tmpdir()}/tideline-peers-`)
const bin = flags.programs ?? `${scratch}/bin`
if (!flags.programs) execFileSync(fileURLToPath(new URL('build', import.meta.url)), [bin], { stdio: 'inherit' })
const programs = Object.fromEntries(fs.readdirSync(bin).map(name => [name, path.resolve(bin, name)]))

function prepare() {
  const spec = ['--seed', flags.seed, '--depots', depots, '--docs', DEPOT_DOCS]
  const documents = `${scratch}/documents.jsonl`
  execFileSync(programs['tideline-lab'], ['bench', 'data', ...spec], { stdio: ['ignore', fs.openSync(documents, 'w'), 'inherit'] })

  // The first depot goes away. The other replica makes the writes of all the rest.
  const writes = (first, count, total) => execFileSync(programs.export, [...spec, '--rate', RATE, '--first', first, '--count', count, '--writes', total],
    { encoding: 'utf8', maxBuffer: Infinity }).trimEnd().split('\n')
  const batches = { away: writes(0, 1, flags['away-writes']), stayed: writes(1, depots - 1, flags['stayed-writes']) }
  const busyKeys = Array.from(editsOf(batches.away), ({ key }) => key).reverse()
  return { documents, batches, busyKeys, expected: expectations(batches) }
}

const work = prepare()
execFileSync('taskset', ['--all-tasks', '--cpu-list', '--pid', cpus[2], process.pid])

const brief = (_, value) => typeof value === 'number' && !Number.isInteger(value) ? Number(value.toPrecision(4)) : value
for (let run = 1; run <= flags.repeats; run++) {
  for (const system of names) {
    console.error(`${system}: run ${run} of ${flags.repeats}`)
    const dir = `${scratch}/${system}`
    const result = await measure(systems[system], work, { programs, linkName: flags.link, dir, cpus })
    console.log(JSON.stringify({ system, link: flags.link, seed: Number(flags.seed), documents: Number(flags.documents), changed: work.expected.size, ...result }, brief))
    if (result.survival.wrong + result.survival.diverged > 0) throw new Error(`${system} failed the audit: see ${dir}`)
    fs.rmSync(dir, { recursive: true })
  }
}
fs.rmSync(scratch, { recursive: true })
