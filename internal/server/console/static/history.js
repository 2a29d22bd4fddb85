// One key's records: who changed its document, and what that said before and after.

import { call } from "./api.js";
import { confirm, h } from "./dom.js";
import { brief, moment } from "./format.js";
import { Task } from "./task.js";

const task = new Task();
let declared = [];
let shown = null; // {key, records, next, first}, where first is the first page

/** A browser would take the key ".." for a folder, and so name another path. */
function urlOf(key) {
  if (key === "." || key === "..") throw new Error("a browser cannot name this key; use `tideline history`");
  return `v1/history/${encodeURIComponent(key)}`;
}

/** Keeps each number's digits, where the browser can. */
const exactly = (_, value, context) => (typeof value === "number" && context && JSON.rawJSON ? JSON.rawJSON(context.source) : value);

async function readMore(into) {
  const page = JSON.parse(await call("GET", `${urlOf(into.key)}?${new URLSearchParams({ after: into.next })}`), exactly);
  into.records.push(...page.records);
  into.next = page.next;
  into.first ??= page;
}

const readAfresh = (key) => readMore((shown = { key, records: [], next: "", first: null }));

async function erase(key) {
  if (!(await confirm(`Erase the history of ${brief(key, 60)}?`, "All its records until now leave every site. The document stays as it is.", "Erase"))) return;
  task.run(async () => {
    await call("DELETE", urlOf(key));
    await readAfresh(key);
    return "Erased.";
  });
}

const documentCell = (doc) => h("td", doc === null ? h("span.muted", "none") : h("code", { title: JSON.stringify(doc) }, brief(JSON.stringify(doc), 80)));

const row = (record) => h("tr",
  h("td", moment(record.time)),
  h("td", record.node, record.via && h("span.muted", ` via ${record.via}`)),
  h("td", [record.actor, record.token].filter(Boolean).join(", ")),
  h("td", record.op, record.lost && h("span.muted", ` lost: ${[...new Set(record.lost.map((entry) => entry.reason))].join(", ")}`)),
  documentCell(record.before),
  documentCell(record.after));

function completeness({ complete_from: from, complete_until: until, silent, erased }) {
  const sites = Object.keys(until).sort((a, b) => Date.parse(until[a]) - Date.parse(until[b]));
  return [
    erased && h("p.foot", `The records until ${moment(erased.time)} were erased at ${erased.node}.`),
    silent.length > 0 && h("p.foot", `Nothing is known of this key's history at ${silent.join(", ")}.`),
    sites.length > 0 && h("table.complete",
      h("thead", h("tr", h("th", "Site"), h("th", "Complete from"), h("th", "Until"))),
      h("tbody", sites.map((site) => h("tr", h("td", site), h("td", moment(from[site])), h("td", moment(until[site])))))),
  ];
}

function onsubmit(event) {
  event.preventDefault();
  const key = event.target.elements.key.value;
  task.run(() => readAfresh(key));
}

const describe = (history) => `${history.prefix || "every key"} (${history.keep ? `for ${history.keep}` : "for ever"})`;

export const historyPage = {
  enter: () => task.run(async () => {
    declared = JSON.parse(await call("GET", "v1/histories")).histories;
  }),
  view: () => h("section.card.history",
    h("form.heading", { onsubmit },
      h("input", { type: "search", name: "key", required: true, "aria-label": "Key", placeholder: "A document's key" }),
      h("button", { disabled: task.busy }, "Show")),
    task.notice(),
    shown?.records.length > 0 && h("table.records",
      h("thead", h("tr", h("th", "Time"), h("th", "Site"), h("th", "By"), h("th", "Write"), h("th", "Before"), h("th", "After"))),
      h("tbody", shown.records.map(row))),
    shown?.next === null && shown.records.length === 0 && h("p.foot", "No record of this key was found."),
    shown?.first && h("p.foot",
      shown.next && h("button", { disabled: task.busy, onclick: () => task.run(() => readMore(shown)) }, "More"), " ",
      h("button", { disabled: task.busy, onclick: () => erase(shown.key) }, "Erase")),
    shown?.first && completeness(shown.first),
    h("p.foot", declared.length > 0 ? `Writes are recorded under ${declared.map(describe).join(", ")}.` : "No history is declared. See: tideline history set")),
};
