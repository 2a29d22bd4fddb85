// The only way between replicas: satellite links of real packets, which
// the program in sky/ makes. The kernel's TCP runs at both ends.
import { execFileSync, spawn } from 'node:child_process'
import readline from 'node:readline'

/** Each replica has a namespace to itself, so all use the same ports. */
export const API_PORT = 7400, PEER_PORT = 7300

export class Link {
  /** For each replica: its `namespace`, its `address` on the link, and the `clientPort` that leads to its API. */
  ends
  /** The link's speeds, as package link gives them. */
  shape
  #names
  #sky
  #answers

  /** It is given the names of the replicas that stay, and of those that go away. */
  static async open(program, name, { stayed, away }) {
    const link = new Link()
    link.#sky = spawn(program, ['--link', name, '--api', `127.0.0.1:${API_PORT}`, '--stay', stayed.length, '--away', away.length], { stdio: ['pipe', 'pipe', 'inherit'] })
    link.#answers = readline.createInterface({ input: link.#sky.stdout })[Symbol.asyncIterator]()
    link.#names = [...stayed, ...away]
    const { ends, shape } = await link.#answer()
    Object.assign(link, { ends: link.#byName(ends), shape })
    // Tideline asks for BBR by itself. With 1% loss, a system left on CUBIC would be measured on that alone.
    for (const { namespace } of ends) {
      execFileSync('nsenter', [`--net=${namespace}`, 'sh', '-c', 'echo bbr > /proc/sys/net/ipv4/tcp_congestion_control'])
    }
    return link
  }

  #byName(values) { return Object.fromEntries(this.#names.map((name, i) => [name, values[i]])) }

  async #answer() {
    const { value, done } = await this.#answers.next()
    if (done) throw new Error('the link has ended')
    return JSON.parse(value)
  }

  /** Returns what each replica has received so far, in bytes of whole packets. */
  async #tell(command) {
    this.#sky.stdin.write(`${command}\n`)
    return this.#byName(await this.#answer())
  }

  cut() { return this.#tell('cut') }
  heal() { return this.#tell('heal') }
  received() { return this.#tell('count') }
  close() { this.#sky.stdin.end() }
}
