// A replica as the benchmark sees it: one or two processes on one core, in a network
// namespace, and their HTTP API.
import { execFileSync, spawn } from 'node:child_process'
import { once } from 'node:events'
import fs from 'node:fs'
import http from 'node:http'
import { text } from 'node:stream/consumers'
import { setTimeout as sleep } from 'node:timers/promises'

const POLL_MS = 20
const MAX_SOCKETS = 64
const TICKS_PER_SECOND = 100 // of /proc/PID/stat

export class Replica {
  #agent = new http.Agent({ keepAlive: true, maxSockets: MAX_SOCKETS })
  #site
  #children = []

  constructor(site, ...commands) {
    Object.assign(this, { name: site.name, dir: site.dir, log: `${site.dir}.log` })
    this.#site = site
    const log = fs.openSync(this.log, 'a')
    for (const argv of commands) {
      const confined = [`--net=${site.namespace}`, 'taskset', '--cpu-list', site.cpu, 'setpriv', '--pdeathsig', 'KILL', ...argv]
      const child = spawn('nsenter', confined, { stdio: ['ignore', log, log] })
      this.#children.push(Object.assign(child, { exited: once(child, 'exit') }))
    }
    fs.closeSync(log)
  }

  /** Returns the answer's JSON, or undefined for a 404. */
  async call(method, path, body) {
    const request = http.request({ agent: this.#agent, host: '127.0.0.1', port: this.#site.clientPort, method, path })
    const [response] = await once(request.end(body), 'response')
    const answer = await text(response)
    if (response.statusCode === 404) return undefined
    if (response.statusCode >= 300) throw new Error(`${this.name}: ${method} ${path}: ${response.statusCode} ${answer}`)
    return JSON.parse(answer)
  }

  read(key) { return this.call('GET', `/v1/docs/${key}`) }
  write(batch) { return this.call('POST', '/v1/batch', batch) }
  put(key, doc) { return this.write(JSON.stringify({ edits: [{ op: 'put', key, doc }] })) }
  compact() { return this.call('POST', '/v1/epochs', '{}') }

  // Node accepts one connection for each turn of its loop. A client that had to
  // open its pool during a sync would measure that, and not the sync.
  openConnections() { return Promise.all(Array.from({ length: MAX_SOCKETS }, () => this.read('none/none'))) }

  /** Waits until `check` returns something, for as long as the processes live. */
  async until(check) {
    while (!await check()) {
      if (this.#children.some(child => child.exitCode !== null || child.signalCode)) throw new Error(`${this.name} died: see ${this.log}`)
      await sleep(POLL_MS)
    }
  }

  serving() { return this.until(() => this.read('none/none').then(() => true, () => false)) }
  shows(key) { return this.until(() => this.read(key)) }

  /** Leaves out mapped files, which are the kernel's cache and can be dropped. */
  memoryBytes() { return this.#sum('status', status => 1024 * status.match(/RssAnon:\s*(\d+)/)[1]) }

  cpuSeconds() {
    return this.#sum('stat', stat => {
      const [user, system] = stat.split(') ')[1].split(' ').slice(11, 13)
      return (Number(user) + Number(system)) / TICKS_PER_SECOND
    })
  }

  diskBytes() { return fs.existsSync(this.dir) ? parseInt(execFileSync('du', ['-sb', this.dir])) : 0 }

  #sum(file, figure) {
    return this.#children.reduce((sum, { pid }) => sum + figure(fs.readFileSync(`/proc/${pid}/${file}`, 'utf8')), 0)
  }

  async stop(signal = 'SIGKILL') {
    for (const child of this.#children) child.kill(signal)
    await Promise.all(this.#children.map(child => child.exited))
    this.#agent.destroy()
  }
}
