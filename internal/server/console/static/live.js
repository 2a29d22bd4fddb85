// What the console keeps fresh by polling. All of it is cheap for the node: the
// lists that cost it a scan are fetched only when the operator opens them.

import { call, session } from "./api.js";
import { redraw } from "./dom.js";

const POLL_MS = 1000;
const TURN_MS = 100;
const DOUBT_MS = 4000;
const TIMEOUT_MS = 8000;
export const LIST_TIMEOUT_MS = 60_000;
const LEAF_ZONES_MS = 120_000;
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

const get = async (url, timeoutMs = LIST_TIMEOUT_MS) => JSON.parse(await call("GET", url, { timeoutMs }));

/** Does some work again and again, but not while the tab is hidden or a token is awaited. Each such job waits only for itself. */
export async function repeat(work) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, TURN_MS));
    if (!document.hidden && !session.locked) await work();
  }
}

async function readStatus() {
  const [status, metrics] = await Promise.all([get("v1/status", TIMEOUT_MS), call("GET", "metrics?depots=false", { timeoutMs: TIMEOUT_MS })]);
  const [figures, at] = [parseMetrics(metrics), Date.now()];
  // A restart sets the counters back, so the plots begin again.
  const history = status.writer === live.status?.writer ? live.history.filter((sample) => at - sample.at < HISTORY_MS) : [];
  Object.assign(live, { status, figures, history: [...history, { at, figures }], answeredAt: at, failure: null, forbidden: false });
}

async function readRoster() {
  const { epoch } = live.status;
  const [{ members }, { leaves }, rules, epochs] = await Promise.all([
    get("v1/members"),
    get("v1/leaves"),
    get("v1/rules").then((answer) => answer.rules, () => live.rules), // a node that is joining has none to give
    epoch.number > 0 && epoch.hash !== live.epochs.at(-1)?.hash ? get("v1/epochs").then((answer) => answer.epochs) : live.epochs,
  ]);
  Object.assign(live, { members, leaves, rules, epochs });
}

/** A list that is read when the node's state or epoch has changed, and otherwise once it is so old. */
class Polled {
  readAt = 0; // when the last answer was asked for
  #triedAt = 0;
  #situation;

  constructor(read, everyMs) {
    Object.assign(this, { read, everyMs });
  }

  /** How many seconds old it is, if that is more than a slow link explains, and otherwise 0. */
  get overdue() {
    const age = Date.now() - this.readAt;
    return this.readAt > 0 && age > rosterMs() + TIMEOUT_MS ? age / 1000 : 0;
  }

  hurry() {
    this.#triedAt = 0;
  }

  async poll() {
    const { status, failure } = live;
    // A leaf that keeps its pace is paced and current by turns.
    const situation = status && [status.epoch.hash, status.state === "paced" ? "current" : status.state].join();
    if (!status || failure || (situation === this.#situation && Date.now() - this.#triedAt < this.everyMs())) return;
    const at = Date.now();
    [this.#triedAt, this.#situation] = [at, situation];
    await this.read().then(() => (this.readAt = at), () => {}); // the page shows how old the last answer is
    redraw();
  }
}

const rosterMs = () => Math.max(POLL_MS, (1000 * (live.members.length + live.leaves.length)) / MEMBERS_PER_SECOND);

export const roster = new Polled(readRoster, rosterMs);

// A leaf asks its upstream which homes are in touch, over a link that is paid for by the byte.
export const zoneList = new Polled(async () => (live.zones = (await get("v1/homes")).homes), () => (live.status.leaf ? LEAF_ZONES_MS : rosterMs()));

let askedAt = 0;
let isAsking = false;

/** For how many seconds the node has left a question unanswered, once that is long enough to doubt what it last said. Otherwise 0. */
export const silence = () => (isAsking && live.status && Date.now() - live.answeredAt > DOUBT_MS ? (Date.now() - live.answeredAt) / 1000 : 0);

/** Polls for ever. */
export function poll() {
  repeat(async () => {
    if (Date.now() - askedAt < POLL_MS) return;
    [askedAt, isAsking] = [Date.now(), true];
    await readStatus().catch((error) => {
      live.forbidden = error.code === "forbidden";
      live.failure = error.message;
    });
    isAsking = false;
    redraw();
  });
  repeat(() => roster.poll());
  repeat(() => zoneList.poll());
  setInterval(() => silence() > 0 && redraw(), POLL_MS / 2);
}
