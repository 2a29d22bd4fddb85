// Turns run.js's lines into a Markdown table, with every run's figure in the file's order.
//
//   node table.js FILE
import fs from 'node:fs'

const NAMES = { tideline: 'Tideline', yjs: 'Yjs', pouchdb: 'PouchDB' }

const figure = n => (n >= 100 ? Math.round(n) : Number(n.toPrecision(n >= 10 ? 3 : 2))).toLocaleString('en')
const megabytes = bytes => figure(bytes / 1e6)
const counts = (...numbers) => numbers.map(n => n.toLocaleString('en')).join(' / ')
const fates = ({ shown, listed, gone }) => counts(shown, listed, gone)

const rows = {
  'Rejoin, s': run => figure(run.seconds),
  'of which, before the first connection': run => figure(run.redialSeconds),
  'CPU of both replicas, s': run => figure(run.cpuSeconds.stayed + run.cpuSeconds.away),
  'Received by the returning replica, MB': run => megabytes(run.receivedBytes.away),
  'Sent by it, MB': run => megabytes(run.receivedBytes.stayed),
  'Its peak memory, MB': run => megabytes(run.memoryBytes.away),
  "The other's peak memory, MB": run => megabytes(run.memoryBytes.stayed),
  'Longest wait for a read, ms': run => figure(run.waits.read.longest),
  'Longest wait for a write, ms': run => figure(run.waits.write.longest),
  'Longest wait just before the rejoin, ms': run => figure(Math.max(run.waitsBefore.read.longest, run.waitsBefore.write.longest)),
  "The outage's writes, s": run => figure(run.outage.writeSeconds),
  'Its three compactions, s': run => figure(run.outage.compactSeconds),
  'Disk after them, MB': run => megabytes(run.diskBytes.stayed),
  'Increments: shown / listed / gone': run => fates(run.survival.increments),
  'Uncontested fields: shown / listed / gone': run => fates(run.survival.fields),
  'Losers in contested fields: listed / gone': ({ survival: { contested } }) => counts(contested.listed, contested.gone),
}

const runs = fs.readFileSync(process.argv[2], 'utf8').trim().split('\n').map(line => JSON.parse(line))
const systems = [...new Set(runs.map(run => run.system))]
const print = cells => console.log(`| ${cells.join(' | ')} |`)

print(['', ...systems.map(system => NAMES[system])])
print(['---', ...systems.map(() => '---')])
for (const [name, show] of Object.entries(rows)) {
  print([name, ...systems.map(system => {
    const figures = runs.filter(run => run.system === system).map(show)
    return new Set(figures).size === 1 ? figures[0] : figures.join('; ')
  })])
}
