// The only way between two replicas: TCP proxies that can be cut, and count bytes.
import { once } from 'node:events'
import net from 'node:net'

export class Link {
  /** What each replica has received since the last heal, in bytes of TCP payload. */
  received = { stayed: 0, away: 0 }
  /** When the first connection since the last heal was made. */
  contactAt
  #up = true
  #sockets = new Set()
  #servers = []

  /** Returns a port through which the replica called `from` reaches `to`, which listens on `port`. */
  async route(from, to, port) {
    const server = net.createServer({ noDelay: true }, caller => {
      if (!this.#up) return caller.destroy()
      this.contactAt ??= performance.now()
      const callee = net.connect({ port, host: '127.0.0.1', noDelay: true })
      this.#carry(caller, callee, to)
      this.#carry(callee, caller, from)
    })
    this.#servers.push(server)
    await once(server.listen(0, '127.0.0.1'), 'listening')
    return server.address().port
  }

  #carry(source, sink, receiver) {
    this.#sockets.add(source)
    source.on('data', chunk => { this.received[receiver] += chunk.length })
    source.on('error', () => sink.destroy())
    source.on('close', () => this.#sockets.delete(source))
    source.pipe(sink)
  }

  cut() {
    this.#up = false
    for (const socket of this.#sockets) socket.destroy()
  }

  heal() {
    this.#up = true
    this.received = { stayed: 0, away: 0 }
    this.contactAt = undefined
  }

  close() {
    this.cut()
    for (const server of this.#servers) server.close()
  }
}

export async function freePort() {
  const server = net.createServer()
  await once(server.listen(0, '127.0.0.1'), 'listening')
  const { port } = server.address()
  await once(server.close(), 'close')
  return port
}
