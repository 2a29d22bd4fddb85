// Plays the same rejoin on each system in turn. See docs/comparison.md.
// Prints a line of JSON for each run; table.js turns those into the tables.
import { execFileSync } from 'node:child_process'
import fs from 'node:fs'
import os from 'node:os'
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
    seed: text('1'),
    repeats: text('3'),
    systems: text(Object.keys(systems).join()),
    cpus: text('0,1,2'), // for the replica that stays, the one that goes away, and this script
    binary: { type: 'string' }, // default: build this checkout
  },
})
const depots = flags.documents / DEPOT_DOCS, cpus = flags.cpus.split(','), names = flags.systems.split(',')
if (!Number.isInteger(depots) || depots < 2) throw new Error(`--documents is a multiple of ${DEPOT_DOCS}, at least twice it`)
if (cpus.length !== 3) throw new Error('--cpus names three processors')
if (!names.every(name => name in systems)) throw new Error(`--systems are among ${Object.keys(systems)}`)

const scratch = fs.mkdtempSync(`${os.tmpdir()}/tideline-peers-`)
const root = fileURLToPath(new URL('../..', import.meta.url))

function build(name, source) {
  execFileSync('go', ['build', '-o', `${scratch}/bin/${name}`, source], { cwd: root, stdio: 'inherit' })
  return `${scratch}/bin/${name}`
}

function prepare(binary) {
  const spec = ['--seed', flags.seed, '--depots', depots, '--docs', DEPOT_DOCS, '--rate', RATE]
  const documents = `${scratch}/documents.jsonl`
  execFileSync(binary, ['bench', 'data', ...spec], { stdio: ['ignore', fs.openSync(documents, 'w'), 'inherit'] })

  // The first depot goes away. The other replica makes the writes of all the rest.
  const exporter = build('export', './lab/peers/export')
  const writes = (first, count, total) => execFileSync(exporter, [...spec, '--first', first, '--count', count, '--writes', total],
    { encoding: 'utf8', maxBuffer: Infinity }).trimEnd().split('\n')
  const batches = { away: writes(0, 1, flags['away-writes']), stayed: writes(1, depots - 1, flags['stayed-writes']) }
  const busyKeys = Array.from(editsOf(batches.away), ({ key }) => key).reverse()
  return { documents, batches, busyKeys, expected: expectations(batches) }
}

const binary = flags.binary ?? build('tideline', './cmd/tideline')
const work = prepare(binary)
execFileSync('taskset', ['--all-tasks', '--cpu-list', '--pid', cpus[2], process.pid])

const brief = (_, value) => typeof value === 'number' && !Number.isInteger(value) ? Number(value.toPrecision(4)) : value
for (let run = 1; run <= flags.repeats; run++) {
  for (const system of names) {
    console.error(`${system}: run ${run} of ${flags.repeats}`)
    const dir = `${scratch}/${system}`
    const result = await measure(systems[system], work, { binary, dir, cpus })
    console.log(JSON.stringify({ system, documents: Number(flags.documents), changed: work.expected.size, ...result }, brief))
    if (result.survival.wrong + result.survival.diverged > 0) throw new Error(`${system} failed the audit: see ${dir}`)
    fs.rmSync(dir, { recursive: true })
  }
}
fs.rmSync(scratch, { recursive: true })
