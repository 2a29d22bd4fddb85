// One replica of another system, as a process that answers the part of Tideline's
// HTTP API that the benchmark uses. So one client and one audit serve them all.
//
//   node replica/main.js SYSTEM '{"name", "names", "dir", "documents"}'
import http from 'node:http'
import { json } from 'node:stream/consumers'
import { API_PORT } from '../link.js'

const { open } = await import(`./${process.argv[2]}.js`)
const settings = JSON.parse(process.argv[3])
const store = await open(settings)

const DOCS = '/v1/docs/'
const actions = {
  '/v1/batch': ({ edits }) => store.write(edits),
  '/v1/epochs': () => store.compact(),
  '/connect': ({ address }) => store.connect(address),
  '/collect': () => globalThis.gc(),
}

async function answer(request) {
  if (request.url.startsWith(DOCS)) return store.read(request.url.slice(DOCS.length))
  await actions[request.url](await json(request))
  return {}
}

// No timeouts: a replica that blocks for a minute should be measured, not cut off.
const options = { keepAliveTimeout: 0, requestTimeout: 0, headersTimeout: 0 }
http.createServer(options, async (request, response) => {
  try {
    const body = await answer(request)
    response.writeHead(body ? 200 : 404).end(JSON.stringify(body ?? {}))
  } catch (error) {
    response.writeHead(500).end(JSON.stringify({ detail: error.stack ?? error }))
  }
}).listen(API_PORT, '127.0.0.1')
