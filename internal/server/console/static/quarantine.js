// The quarantine: writes that could not land, each beside the document as it is.

import { call, getDoc } from "./api.js";
import { confirm, h, redraw } from "./dom.js";
import { latestFirstByKey, Listing, sideBySide } from "./entries.js";
import { brief, count, moment, plural } from "./format.js";
import { at, leaves, pathOf, stringify } from "./json.js";
import { nodeNames, noteListed } from "./live.js";
import { Task } from "./task.js";

// Listing costs the node a scan. So one listing takes all that the API allows, and
// pages, and a longer prefix of a whole listing, are worked out here. The counts cover every entry.
const PAGE = 20;
const MAX_FIELDS = 30;
const MAX_GROUPS = 8;
const MAX_VALUE_LENGTH = 300;

const reasons = {
  deleted: { tag: "raced a delete", story: (who) => `${who} edited this document while another depot deleted or replaced it. Neither had seen the other’s write.` },
  "lost-claim": { tag: "lost a claim", story: (who) => `${who} claimed this while another depot did too, and the other’s claim stands.` },
  expired: { tag: "came too late", story: (who) => `${who} wrote this, but before it arrived the document had expired, or had been claimed by another depot.` },
  superseded: { tag: "lost to a later write", story: (who) => `${who} wrote this while another depot wrote the same field later. Only ${who} and one other depot keep it, for a limited time.` },
  released: { tag: "lost, and released", story: (who) => `${who} claimed this and released it during an outage, and the claim lost when the depots met again. It is kept for a limited time, as a record.` },
  spent: { tag: "released unseen", story: (who) => `${who} claimed this and released it while cut off, so no other depot judged the claim. It is kept for a limited time, as a record.` },
  lapsed: { tag: "expired in time", story: (who) => `${who} wrote this, and its document’s time to live ran out. It is kept for a limited time, in case a clock was wrong.` },
  recovered: { tag: "was lost", story: (who) => `Damage to a disk took this write, and it was given up. ${who} has found it since. It may have been entered again meanwhile.` },
  orphaned: { tag: "orphaned", story: (who) => `${who} wrote this on top of a creation or delete that no depot in reach has. If that turns up, this lands by itself.` },
};

const actions = {
  retry: {
    path: "retry", verb: "Retry", done: "Retried",
    effect: "The values held back are written afresh on every depot, over those there now, and increments are added. A deleted document comes back with only those values. Of several entries, each field gets its latest value, and those that delete, or would write over a claim, are left listed.",
    effectOfDelete: "This entry is a delete. Retrying it deletes the document as it is now, on every depot.",
    send: (id, inBulk) => call("POST", `v1/quarantine/${id}/retry${inBulk ? "?bulk=true" : ""}`),
  },
  discard: {
    path: "discard", verb: "Discard", done: "Discarded",
    effect: "The values held back are dropped on every depot, for good. The documents stay as they are.",
    send: (id) => call("DELETE", `v1/quarantine/${id}`),
  },
};

const task = new Task();
const filter = { key: "", exact: false, node: "", reason: "" };
const selected = new Set(); // of ids
const current = new Map(); // from a key to its document, or null, once read
let listing = null; // null while the first of it is being read, or if that failed
let offset = 0;
let counts = null; // of all that the listing's filter selects
let listings = 0;
let progress = null; // {done, total, stopped} while entries are being settled

const matching = () => (listing?.entries ?? []).filter((e) => (filter.exact ? e.key === filter.key : e.key.startsWith(filter.key)));
const hasMore = () => listing !== null && !listing.whole;
const isNarrowed = () => Object.values(listing.query).some(Boolean);
const onShow = () => matching().slice(offset, offset + PAGE);
const entriesOf = (n) => plural(n, "entry", "entries");

async function readCurrent() {
  if (offset >= matching().length) offset = 0;
  const unread = new Set(onShow().map((e) => e.key).filter((key) => !current.has(key)));
  await Promise.all(Array.from(unread, async (key) => current.set(key, (await getDoc(key))?.doc ?? null)));
}

function recount() {
  if (listing?.whole && !isNarrowed()) noteListed("quarantine", listing.entries.length);
}

const load = (prefix) => task.run(async () => {
  const mine = ++listings;
  const fresh = new Listing({ prefix, node: filter.node, reason: filter.reason });
  listing = counts = null;
  await fresh.readMore();
  if (mine !== listings) return; // a later listing has taken over
  listing = fresh;
  recount();
  selected.clear();
  current.clear();
  await readCurrent();
  if (fresh.ofEachDepot) return;
  redraw();
  const counted = JSON.parse(await call("GET", `v1/quarantine/counts?${new URLSearchParams(fresh.query)}`));
  if (mine === listings) counts = counted;
});

const listMore = () => task.run(() => listing.readMore().then(recount).then(readCurrent));

function show(from) {
  offset = from;
  task.run(readCurrent);
}

function narrow(to) {
  offset = 0;
  Object.assign(filter, to);
  load(filter.key);
}

function typePrefix(key) {
  Object.assign(filter, { key, exact: false });
  if (listing?.whole && key.startsWith(listing.query.prefix)) show(0);
  else narrow({});
}

/** Lists all that the filter selects before it asks, so that no entry which comes later is settled unseen. */
async function settleAll(action) {
  const mine = listing;
  let trial;
  await task.run(async () => {
    while (!mine.whole && mine === listing) await mine.readMore();
    trial = JSON.parse(await call("POST", `v1/quarantine/${action.path}?${new URLSearchParams({ ...mine.query, all: true, limit: 1000, dry_run: true })}`));
  });
  if (!trial || mine !== listing) return;
  const [chosen, staying] = [matching(), trial.refused.length];
  const forecast = staying > 0 ? ` In a dry run of the first ${count(trial.settled + staying)}, ${count(staying)} stay: ${trial.refused[0].detail}` : "";
  await settleIfConfirmed({ ...action, inBulk: true }, chosen, `all ${entriesOf(chosen.length)} that match`, action.effect + forecast);
}

function settle(action, chosen) {
  const what = chosen.length === 1 ? `the entry for ${brief(chosen[0].key, 60)}` : entriesOf(chosen.length);
  return settleIfConfirmed({ ...action, inBulk: chosen.length > 1 }, chosen, what, (chosen.length === 1 && chosen[0].deletes && action.effectOfDelete) || action.effect);
}

async function settleIfConfirmed(action, chosen, what, effect) {
  if (!(await confirm(`${action.verb} ${what}?`, effect, action.verb))) return;
  const settled = new Set();
  progress = { done: 0, total: chosen.length };
  task.run(() => settleEach(action, chosen, settled).finally(() => {
    progress = counts = null;
    if (listing) listing.entries = listing.entries.filter((e) => !settled.has(e.id));
    recount();
    return readCurrent();
  }));
}

/** Adds to a set the id of each entry that has gone. The node refuses those that are retried only by themselves, such as deletes. */
async function settleEach(action, chosen, settled) {
  const { inBulk } = action;
  const refused = [];
  async function settleOne(entry) {
    try {
      await action.send(entry.id, inBulk);
      progress.done++;
    } catch (error) {
      if (error.code === "conflict" && inBulk) return void refused.push(error.message);
      if (error.code !== "not_found") throw new Error(`${action.done} ${count(progress.done)} of ${count(chosen.length)}, then failed at ${entry.key}: ${error.message}`);
    }
    settled.add(entry.id);
    selected.delete(entry.id);
    current.delete(entry.key);
    redraw();
  }
  await sideBySide(latestFirstByKey(chosen), async (entries) => {
    for (const entry of entries) if (!progress.stopped) await settleOne(entry);
  });
  const gone = settled.size - progress.done;
  return `${action.done} ${entriesOf(progress.done)}.${gone > 0 ? ` ${count(gone)} had been settled elsewhere.` : ""}${refused.length > 0 ? ` ${count(refused.length)} stay: ${refused[0]}` : ""}`;
}

function select(chosen, on) {
  for (const { id } of chosen) on ? selected.add(id) : selected.delete(id);
  redraw();
}

const buttons = (chosen, suffix = "") => Object.values(actions).map((action) =>
  h("button", { disabled: task.busy || chosen.length === 0, onclick: () => settle(action, chosen) }, action.verb + suffix));

function comparison(entry) {
  const fields = leaves(entry.doc);
  const doc = current.get(entry.key);
  const added = new Set(entry.increments?.map((pointer) => stringify(pathOf(pointer))));
  const cell = (value, note) => h("td", h("code", brief(stringify(value), MAX_VALUE_LENGTH)), note);
  const now = (path) => {
    if (!doc) return h("td.muted", doc === null ? "no document" : "…");
    return at(doc, path) === undefined ? h("td.muted", "not set") : cell(at(doc, path));
  };
  return h("table.comparison",
    h("thead", h("tr", h("th", "Field"), h("th", "Held back"), h("th", "In the document now"))),
    h("tbody",
      fields.slice(0, MAX_FIELDS).map(([path, value]) => h("tr", h("td", path.join(" › ")), cell(value, added.has(stringify(path)) && " to add"), now(path))),
      fields.length > MAX_FIELDS && h("tr", h("td.muted", { colspan: 3 }, `and ${plural(fields.length - MAX_FIELDS, "more field")}`)),
      entry.ttl && h("tr", h("td.muted", { colspan: 3 }, entry.ttl === "never" ? "It took the document's deadline away, and a retry does so too."
        : `With a time to live of ${entry.ttl}. A retry gives that to a document that it creates, or puts off a nearer deadline.`)),
      fields.length === 0 && h("tr", h("td.muted", { colspan: 3 }, entry.deletes ? "A delete, which a retry would repeat." : "An empty document: only the key was claimed.")),
    ),
  );
}

function entryView(entry) {
  const reason = reasons[entry.reason];
  return h("article.entry",
    h("input", { type: "checkbox", "aria-label": `Select ${entry.key}`, checked: selected.has(entry.id), onchange: (e) => select([entry], e.target.checked) }),
    h("div",
      h("h3", h("a", { href: `#documents?${new URLSearchParams({ key: entry.key })}` }, h("code", entry.key)), h("span.tag.warn", reason.tag)),
      h("p", reason.story(entry.node || "A depot")),
      h("p.muted", moment(entry.time), !entry.final && " · provisional until the next epoch"),
    ),
    comparison(entry),
    h("div.actions", buttons([entry])),
  );
}

function picker(field, label, values, nameOf) {
  return h("select", { "aria-label": label, onchange: (e) => narrow({ [field]: e.target.value }) },
    h("option", { value: "" }, label),
    values.map((value) => h("option", { value, selected: value === filter[field] }, nameOf(value))));
}

/** The largest groups by reason, depot and prefix. Each narrows the list to itself. */
function countsView() {
  const line = (label, groups, field, nameOf = String) => {
    const largest = Object.entries(groups).filter(([name]) => name).sort((a, b) => b[1] - a[1]);
    return largest.length > 0 && h("div", h("span.muted", label),
      largest.slice(0, MAX_GROUPS).map(([name, n]) => h("button.chip", { onclick: () => narrow({ [field]: name, exact: false }) }, brief(nameOf(name), 40), h("b", count(n)))),
      largest.length > MAX_GROUPS && `and ${count(largest.length - MAX_GROUPS)} more`);
  };
  return h("div.counts",
    line("Reason", counts.by_reason, "reason", (reason) => reasons[reason].tag),
    line("Depot", counts.by_node, "node"),
    line("Prefix", counts.by_prefix, "key"));
}

function bulkBar(matches) {
  if (progress) {
    return h("div.bulk", h("progress", { max: progress.total, value: progress.done }),
      `${count(progress.done)} of ${count(progress.total)}`, h("button", { onclick: () => (progress.stopped = true) }, "Stop"));
  }
  // Only what the filter lets through is acted on, whatever was selected before.
  const chosen = matches.filter((e) => selected.has(e.id));
  return h("div.bulk",
    h("label", h("input", { type: "checkbox", checked: chosen.length === matches.length, onchange: (e) => select(matches, e.target.checked) }), `Select all ${count(matches.length)}`),
    h("span.muted", chosen.length > 0 && `${count(chosen.length)} selected`),
    buttons(chosen, " selected"),
    hasMore() && Object.values(actions).map((action) => h("button", { disabled: task.busy, onclick: () => settleAll(action) }, `${action.verb} all that match`)));
}

function whyNone() {
  if (listing === null) return task.busy && "Reading…";
  if (hasMore() || listing.unreached.length > 0) return "None of those listed so far matches.";
  return listing.entries.length > 0 || isNarrowed() ? "No entry matches." : "The quarantine is empty: no write is held back.";
}

function view() {
  const matches = matching();
  return h("section.card.quarantine",
    h("div.heading",
      h("h2", "Quarantine"),
      h("input", { type: "search", placeholder: "Keys that start with…", "aria-label": "Key prefix", value: filter.key, oninput: (e) => typePrefix(e.target.value) }),
      picker("node", "Any depot", nodeNames(filter.node), String),
      picker("reason", "Any reason", Object.keys(reasons), (reason) => reasons[reason].tag),
      h("button", { disabled: task.busy, onclick: () => load(filter.key) }, "Read again"),
    ),
    task.notice(),
    listing?.unreached.length > 0 && h("p.notice.warn", `Some entries may be missing, since these sites’ lists could not be read: ${brief(listing.unreached.join(", "), MAX_VALUE_LENGTH)}.`),
    filter.exact && h("p.foot", "Only this key’s entries are shown, and not those of keys that start with it."),
    counts?.total > 0 && !filter.exact && countsView(),
    (matches.length > 0 || hasMore()) && bulkBar(matches),
    matches.length === 0 && h("p.empty", whyNone()),
    h("div", onShow().map(entryView)),
    (matches.length > PAGE || hasMore()) && h("div.actions",
      h("span.muted", matches.length > 0 && `${count(offset + 1)} to ${count(offset + onShow().length)} of ${count(matches.length)}`),
      h("button", { disabled: offset === 0, onclick: () => show(offset - PAGE) }, "Previous"),
      h("button", { disabled: offset + PAGE >= matches.length, onclick: () => show(offset + PAGE) }, "Next"),
      hasMore() && h("button", { disabled: task.busy, onclick: listMore }, "List more from the node"),
    ),
  );
}

export const quarantinePage = {
  enter(parameters) {
    filter.key = parameters.get("key") ?? "";
    filter.exact = parameters.has("exact");
    filter.node = parameters.get("node") ?? "";
    filter.reason = parameters.get("reason") ?? "";
    load(filter.key);
  },
  view,
};
