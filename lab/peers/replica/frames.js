// Messages on a TCP connection, each deflated and preceded by its length.
import zlib from 'node:zlib'

const LENGTH_BYTES = 4

export function frame(message) {
  const body = zlib.deflateRawSync(message), length = Buffer.alloc(LENGTH_BYTES)
  length.writeUInt32BE(body.length)
  return Buffer.concat([length, body])
}

export async function* frames(socket) {
  let held = Buffer.alloc(0)
  for await (const chunk of socket) {
    held = Buffer.concat([held, chunk])
    for (let end; held.length >= LENGTH_BYTES && held.length >= (end = LENGTH_BYTES + held.readUInt32BE());) {
      yield zlib.inflateRawSync(held.subarray(LENGTH_BYTES, end))
      held = held.subarray(end)
    }
  }
}
