// A depot's client: 50 reads and 50 writes a second, whether or not earlier ones
// have been answered. A wait counts from when the request was due.
import { setTimeout as sleep } from 'node:timers/promises'

const EVERY_MS = 20

export class Client {
  /** The documents that it has created. They are its own, so the audit of the rest is the same for every system. */
  written = []
  #waits = { read: [], write: [] }
  #requests = []
  #failures = []
  #stopped = false
  #running

  constructor(replica, busyKeys, prefix) { this.#running = this.#run(replica, busyKeys, prefix) }

  async #run(replica, busyKeys, prefix) {
    for (let n = 0, due = performance.now(); !this.#stopped; n++, due += EVERY_MS) {
      this.#time('read', due, replica.read(busyKeys[n % busyKeys.length]))
      this.#time('write', due, replica.put(`${prefix}/${n}`, { n }))
      this.written.push(`${prefix}/${n}`)
      const early = due + EVERY_MS - performance.now()
      if (early > 0) await sleep(Math.ceil(early))
    }
  }

  #time(kind, due, request) {
    this.#requests.push(request.then(() => this.#waits[kind].push(performance.now() - due), error => this.#failures.push(error)))
  }

  /** Returns the waits in milliseconds. Any failed request fails the run. */
  async stop() {
    this.#stopped = true
    await this.#running
    await Promise.all(this.#requests)
    if (this.#failures.length > 0) throw new AggregateError(this.#failures, 'requests failed')
    return { read: spread(this.#waits.read), write: spread(this.#waits.write) }
  }
}

function spread(waits) {
  waits.sort((a, b) => a - b)
  return { count: waits.length, median: waits[waits.length >> 1], longest: waits.at(-1) }
}
