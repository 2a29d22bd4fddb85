// Turns run.js's lines into a Markdown table for each link and size.
//
//   node table.js FILE...
import fs from 'node:fs'

const NAMES = { tideline: 'Tideline', yjs: 'Yjs', crsqlite: 'cr-sqlite', pouchdb: 'PouchDB', nats: 'NATS' }

const figure = n => (n >= 100 ? Math.round(n) : Number(n.toPrecision(n >= 10 ? 3 : 2))).toLocaleString('en')
const sorted = (runs, of) => runs.map(of).sort((a, b) => a - b)

const every = of => runs => sorted(runs, of).map(figure).join('; ')
const median = of => runs => figure(sorted(runs, of)[runs.length >> 1])
const megabytes = of => median(run => of(run) / 1e6)
const totals = (kind, ...fates) => runs =>
  fates.map(fate => runs.reduce((sum, run) => sum + run.survival[kind][fate], 0).toLocaleString('en')).join(' / ')

const rows = {
  'Rejoin, s (every run)': every(run => run.seconds),
  'Until a tenth of the bytes had come, s': median(run => run.firstTenthSeconds),
  'Received by the returning replica, MB': megabytes(run => run.receivedBytes.away),
  'Sent by it, MB': megabytes(run => run.receivedBytes.stayed),
  'Longest wait for a read, ms': median(run => run.waits.read.longest),
  'Longest wait for a write, ms': median(run => run.waits.write.longest),
  'Processor time of both replicas, s': median(run => run.cpuSeconds.stayed + run.cpuSeconds.away),
  "The returning replica's peak memory, MB": megabytes(run => run.memoryBytes.away),
  "The other's peak memory, MB": megabytes(run => run.memoryBytes.stayed),
  "The outage's writes, s": median(run => run.outage.writeSeconds),
  'Its three compactions, s': median(run => run.outage.compactSeconds),
  'Disk after the outage, MB': megabytes(run => run.diskBytes.stayed),
  'Increments: shown / listed / gone': totals('increments', 'shown', 'listed', 'gone'),
  'Uncontested fields: shown / listed / gone': totals('fields', 'shown', 'listed', 'gone'),
  'Losers in contested fields: listed / gone': totals('contested', 'listed', 'gone'),
}

const all = process.argv.slice(2).flatMap(file => fs.readFileSync(file, 'utf8').trim().split('\n')).map(line => JSON.parse(line))
const caseOf = run => `${run.replicas > 2 ? `${run.replicas} replicas, ` : ''}${run.documents.toLocaleString('en')} documents, \`${run.link}\``
const print = cells => console.log(`| ${cells.join(' | ')} |`)

for (const name of new Set(all.map(caseOf))) {
  const runsOf = system => all.filter(run => caseOf(run) === name && run.system === system)
  const systems = Object.keys(NAMES).filter(system => runsOf(system).length > 0)
  print([name, ...systems.map(system => NAMES[system])])
  print(['---', ...systems.map(() => '--:')])
  for (const [row, show] of Object.entries(rows)) print([row, ...systems.map(system => show(runsOf(system)))])
  console.log()
}
