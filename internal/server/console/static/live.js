// What the console keeps fresh by polling. All of it is cheap for the node: the
// lists that cost it a scan are fetched only when the operator opens them.

import { call, Problem, session } from "./api.js";
import { redraw } from "./dom.js";

const POLL_MS = 1000;
const TIMEOUT_MS = 8000;
const MEMBERS_PER_SECOND = 200; // so a roster of 1,000 is fetched every five seconds
export const HISTORY_MS = 180_000;

export const live = {
  status: null,
  members: [],
  zones: [],
  rules: [],
  leaves: [],
  epochs: [],
  figures: new Map(), // from each metric's name to its series
  history: [], // {at, figures}, oldest first
  answeredAt: 0,
  failure: null, // of the last poll
  forbidden: false, // the node answered it, but not to this token
};

/** Sums the series of a metric whose labels include the text. An absent metric is undefined. */
export function figure(name, labels = "", figures = live.figures) {
  return figures.get(name)?.reduce((sum, series) => sum + (series.labels.includes(labels) ? series.value : 0), 0);
}

/** The depots and leaves to pick from, with the one that is picked, even if the roster has yet to arrive. */
export const nodeNames = (picked) => [...new Set([...live.members, ...live.leaves].map((node) => node.name).concat(picked || []))];

const censusMetrics = { conflicts: "tideline_conflicted_documents", quarantine: "tideline_quarantine_entries" };
const listed = {};

/** Notes the length of a whole list. A large node's own count may be minutes old. */
export function noteListed(what, n) {
  listed[what] = { n, at: Date.now() };
}

/** The newest count of "conflicts" or "quarantine" as {n, at}, if there is one. */
export function waiting(what) {
  const n = figure(censusMetrics[what]);
  const at = live.answeredAt - 1000 * figure("tideline_census_age_seconds");
  return n === undefined || listed[what]?.at > at ? listed[what] : { n, at };
}

function parseMetrics(text) {
  const figures = new Map();
  for (const [, name, labels, value] of text.matchAll(/^(tideline_\w+)(.*) (\S+)$/gm)) {
    figures.set(name, [...(figures.get(name) ?? []), { labels, value: Number(value) }]);
  }
  return figures;
}

const get = (url) => call("GET", url, { timeoutMs: TIMEOUT_MS });
let membersAt = 0;

/** Has the next poll read the roster, however large it is. */
export function refreshMembers() {
  membersAt = 0;
}

async function refresh() {
  const status = JSON.parse(await get("v1/status"));
  const moved = status.epoch.hash !== live.epochs.at(-1)?.hash;
  if (moved || status.state !== live.status?.state || Date.now() - membersAt >= (1000 * (live.members.length + live.leaves.length)) / MEMBERS_PER_SECOND) {
    live.members = JSON.parse(await get("v1/members")).members;
    live.zones = await get("v1/homes").then((text) => JSON.parse(text).homes, () => live.zones); // a node that is joining has none to give
    live.rules = await get("v1/rules").then((text) => JSON.parse(text).rules, () => live.rules); // likewise
    live.leaves = JSON.parse(await get("v1/leaves")).leaves;
    membersAt = Date.now();
  }
  if (moved && status.epoch.number > 0) live.epochs = JSON.parse(await get("v1/epochs")).epochs;
  const figures = parseMetrics(await get("metrics?depots=false"));
  const at = Date.now();
  // A restart sets the counters back, so the plots begin again.
  const history = status.writer === live.status?.writer ? live.history.filter((sample) => at - sample.at < HISTORY_MS) : [];
  Object.assign(live, { status, figures, history: [...history, { at, figures }], answeredAt: at, failure: null, forbidden: false });
}

/** Polls for ever, but not while the tab is hidden or a token is awaited. */
export async function poll() {
  for (;;) {
    if (!document.hidden && !session.locked) {
      await refresh().catch((error) => {
        live.forbidden = error.code === "forbidden";
        live.failure = error instanceof Problem ? error.message : "the connection failed";
      });
      redraw();
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
}
