// Counts and sums of the documents that match, by the value of a field.

import { call } from "./api.js";
import { h } from "./dom.js";
import { parseObject } from "./editor.js";
import { brief, count, plural } from "./format.js";
import { parse, stringify } from "./json.js";
import { Task } from "./task.js";

const MAX_ROWS = 500;

export const PARTIAL = "This leaf's share has only a part of that prefix.";

/** Splits a list of fields at its commas. */
export const fieldsIn = (text) => text.split(",").map((name) => name.trim()).filter(Boolean);

const adding = new Task();
const typed = { prefix: "", selector: "", groupBy: "", sum: "" };
let shown = null; // {query, groups, partial}

function onsubmit(event) {
  event.preventDefault();
  adding.run(async () => {
    shown = null;
    const where = parseObject(typed.selector.trim() || "{}", "The selector");
    const query = { prefix: typed.prefix, where, group_by: typed.groupBy.trim(), sum: fieldsIn(typed.sum) };
    shown = { query, ...parse(await call("POST", "v1/totals", { body: stringify(query) })) };
  });
}

function sumCell(group, field) {
  const without = Number(group.not_numbers?.[field]?.digits ?? 0) + Number(group.missing?.[field]?.digits ?? 0);
  return h("td.number", group.sum[field].digits, without > 0 && h("span.muted", ` (${count(without)} with no number)`));
}

function table({ query, groups, partial }) {
  const row = (group) => h("tr",
    h("td", query.group_by ? h("code", brief(stringify(group.value), 80)) : "All"),
    h("td.number", count(Number(group.count.digits))),
    query.sum.map((field) => sumCell(group, field)));
  return [
    h("table",
      h("thead", h("tr", h("th", query.group_by || "Group"), h("th.number", "Documents"), query.sum.map((field) => h("th.number", field)))),
      h("tbody", groups.slice(0, MAX_ROWS).map(row))),
    h("p.foot", `${plural(groups.length, "group")}.`, groups.length > MAX_ROWS && " `tideline totals` shows them all.", partial && ` ${PARTIAL}`),
  ];
}

const input = (name, label, placeholder) =>
  h("input", { type: "search", "aria-label": label, placeholder, value: typed[name], oninput: (e) => (typed[name] = e.target.value) });

export const totalsPage = {
  view: () => h("section.card.totals",
    h("form.heading", { onsubmit },
      input("prefix", "Key prefix", "Keys that start with…"),
      input("selector", "Selector", 'That match, such as {"state": "waiting"}'),
      input("groupBy", "Group by", "Grouped by a field"),
      input("sum", "Sum of", "Fields to add up, with commas"),
      h("button", { disabled: adding.busy }, adding.busy ? "Counting…" : "Count")),
    adding.notice(),
    shown && table(shown)),
};
