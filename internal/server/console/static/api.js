// Calls to the node that served this page.

import { redraw } from "./dom.js";
import { parse, stringify } from "./json.js";

/** A refusal by the node, with its stable code, or "unanswered". */
export class Problem extends Error {
  constructor({ code, detail }) {
    super(detail);
    this.code = code;
  }
}

// The token lasts as long as the tab, and is only ever sent in a header.
const TOKEN = "tideline-token";

export const session = {
  locked: false, // the node has asked for a token
  get token() {
    return sessionStorage.getItem(TOKEN) ?? "";
  },
  set token(secret) {
    sessionStorage.setItem(TOKEN, secret);
  },
};

/** Returns the text of the answer, or what read makes of that. URLs are relative, so a proxy may add a prefix. */
export async function call(method, url, { body, timeoutMs, read = (response) => response.text() } = {}) {
  const unanswered = (error) => {
    throw new Problem({ code: "unanswered", detail: error.name === "TimeoutError" ? `no answer came in ${timeoutMs / 1000} s` : "the connection failed" });
  };
  const response = await fetch(url, {
    method,
    body,
    headers: session.token ? { Authorization: `Bearer ${session.token}` } : {},
    signal: timeoutMs && AbortSignal.timeout(timeoutMs),
  }).catch(unanswered);
  if (response.ok) return read(response).catch(unanswered);
  if (response.status === 401) {
    session.locked = true;
    redraw();
  }
  throw new Problem(await response.json().catch(() => ({ detail: `the answer was ${response.status}` })));
}

/** Resolves to the time of day by the node, in milliseconds, or to NaN if it does not know. The browser's clock may be wrong. */
export const nodeTime = async () => Date.parse(JSON.parse(await call("GET", "v1/status")).time);

/** Reads one page of docs, conflicts or quarantine, with exact numbers. */
export async function list(what, query) {
  return parse(await call("GET", `v1/${what}?${new URLSearchParams(query)}`));
}

// Keys never travel in a path, where the browser would take ".." for a folder.

/** Resolves to a key's document, or to null. */
export async function getDoc(key) {
  const [first] = (await list("docs", { prefix: key, limit: 1 })).docs;
  return first?.key === key ? first : null;
}

// A home that is out of touch takes ten seconds to refuse. The largest document takes some minutes of a thin link.
const EDIT_TIMEOUT_MS = 20_000;
const LEAST_BYTES_PER_MS = 4;

export function editDoc(edit) {
  const body = stringify({ edits: [edit] });
  return call("POST", "v1/batch", { body, timeoutMs: EDIT_TIMEOUT_MS + 1000 * Math.floor(body.length / LEAST_BYTES_PER_MS / 1000) });
}

/** Counts the quarantine entries of a key, which need have no document. */
export async function countEntries(key) {
  return (await list("quarantine", { prefix: key, limit: 1000 })).entries.filter((entry) => entry.key === key).length;
}

/** Reads one page of the documents that match a selector. */
export async function search(query, limit) {
  return parse(await call("POST", "v1/query", { body: stringify({ ...query, limit }) }));
}
