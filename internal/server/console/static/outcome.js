// What became of one depot's writes: what it kept, lost and overwrote.

import { call, nodeTime } from "./api.js";
import { confirm, h } from "./dom.js";
import { brief, moment } from "./format.js";
import { parse, stringify } from "./json.js";
import { nodeNames } from "./live.js";
import { Task } from "./task.js";

const PAGE = 100;
const MAX_EMPTY_PAGES = 200; // a search of all documents finds nothing on most of its pages

const outcomes = {
  lost: { title: "Lost", meaning: "Its values that lost to a later write, a delete or a claim." },
  overwrote: { title: "Overwrote", meaning: "Other depots’ values that lost to its writes, which had not seen them." },
  kept: { title: "Kept", meaning: "Its values that show now." },
};
const periods = { 1: "In the past hour", 6: "In the past 6 hours", 24: "In the past day", 168: "In the past week", 720: "In the past 30 days" };

const task = new Task();
const choice = { node: "", outcome: "lost", hours: 24, prefix: "" };
let listing = null; // {values, unreached, next, since}

const readMore = (into) => task.run(async () => {
  const { node, outcome, hours, prefix } = choice;
  into.since ??= new Date(((await nodeTime()) || Date.now()) - hours * 3600_000).toISOString();
  const wanted = into.values.length + PAGE;
  for (let i = 0; into === listing && into.next !== null && into.values.length < wanted && i < MAX_EMPTY_PAGES; i++) {
    const query = new URLSearchParams({ outcome, prefix, since: into.since, after: into.next, limit: PAGE });
    const page = parse(await call("GET", `v1/members/${encodeURIComponent(node)}/writes?${query}`));
    into.values.push(...page.values);
    into.unreached.push(...(page.unreached ?? []));
    into.next = page.next;
  }
});

function choose(changed) {
  Object.assign(choice, changed);
  listing = choice.node ? { values: [], unreached: [], next: "" } : null;
  if (listing) readMore(listing);
}

const withTTL = (value) => `${brief(stringify(value.doc), 200)}${value.ttl ? ` (ttl ${value.ttl})` : ""}`;

const askFirst = (value) => value.deletes
  ? confirm(`Delete ${brief(value.key, 60)}?`, "This write was a delete. Repeating it deletes the document as it is now, on every depot.", "Delete")
  : confirm(`Restore this value of ${brief(value.key, 60)}?`, `${withTTL(value)} is written afresh on every depot, over what is there now.`, "Restore");

async function restore(value) {
  if (!(await askFirst(value))) return;
  task.run(async () => {
    await call("POST", `v1/quarantine/${value.id}/retry`);
    value.restored = true;
    return value.deletes ? "Deleted." : "Restored.";
  });
}

function row(value) {
  return h("tr",
    h("td", h("a", { href: `#documents?${new URLSearchParams({ key: value.key })}` }, h("code", value.key))),
    h("td", value.deletes ? "(deletes the document)" : h("code", withTTL(value))),
    h("td", value.node),
    h("td", moment(value.time)),
    h("td", value.restored ? (value.deletes ? "repeated" : "restored") : value.by ? `lost to ${value.by}` : value.fate),
    h("td.number", value.id && !value.restored && h("button", { disabled: task.busy, onclick: () => restore(value) }, value.deletes ? "Delete again" : "Restore")),
  );
}

const picker = (label, field, options) => h("select", { "aria-label": label, onchange: (e) => choose({ [field]: e.target.value }) },
  options.map(([value, name]) => h("option", { value, selected: value === String(choice[field]) }, name)));

function view() {
  const depots = [["", "Pick a depot"], ...nodeNames(choice.node).map((name) => [name, name])];
  return h("section.card.outcome",
    h("div.heading",
      h("h2", "What became of a depot’s writes"),
      picker("Depot", "node", depots),
      picker("Period", "hours", Object.entries(periods)),
      h("input", { type: "search", placeholder: "Keys that start with…", "aria-label": "Key prefix", value: choice.prefix, oninput: (e) => (choice.prefix = e.target.value), onchange: () => choose({}) }),
    ),
    h("div.heading",
      Object.entries(outcomes).map(([outcome, { title }]) => h("button.chip", { "aria-pressed": String(outcome === choice.outcome), onclick: () => choose({ outcome }) }, title)),
      h("span.muted", outcomes[choice.outcome].meaning)),
    task.notice(),
    listing?.unreached.length > 0 && h("p.notice.warn", `Some values may be missing, since these depots could not be asked: ${listing.unreached.join(", ")}.`),
    listing?.values.length > 0
      ? h("table", h("thead", h("tr", ["Key", "Value", "Written by", "When", "Fate", ""].map((name) => h("th", name)))), h("tbody", listing.values.map(row)))
      : h("p.empty", !listing ? "Pick a depot, such as one that has just come back." : task.busy ? "Reading…" : listing.next === null ? "Nothing." : "Nothing so far."),
    listing && listing.next !== null && h("div.actions", h("button", { disabled: task.busy, onclick: () => readMore(listing) }, "Read more")),
  );
}

export const outcomePage = {
  enter: (parameters) => choose({ node: parameters.get("node") ?? choice.node }),
  view,
};
