// Every depot on one screen: a map for the glance, and a table, worst first,
// for the details.

import { h, redraw } from "./dom.js";
import { ago, bytes, count, duration } from "./format.js";
import { live } from "./live.js";
import { memberPanel } from "./member.js";

const LAGGING_SECONDS = 5;
const MAX_NAMED_TILES = 24; // a larger swarm gets a small square for each depot
const MAX_ROWS = 100;
const FULL_PERCENT = 85;

// Worst first. The marks tell the conditions apart without their colours.
const conditions = {
  offline: { mark: "×", meaning: "This node has lost word of it, or it says that it is cut off from a majority" },
  joining: { mark: "+", meaning: "Is filling an empty disk" },
  rejoining: { mark: "↑", meaning: "Is catching up, and serving its old view" },
  behind: { mark: "‹", meaning: "Was on an older epoch when last heard" },
  lagging: { mark: "~", meaning: `Has waited over ${LAGGING_SECONDS} s for a change` },
  current: { mark: "", meaning: "Is on the newest epoch, and in touch" },
  removed: { mark: "–", meaning: "Has been shut out of the swarm" },
};
const order = Object.keys(conditions);
const collator = new Intl.Collator("en", { numeric: true });

function conditionOf(member, newest) {
  if (member.removed) return "removed";
  if (!member.in_touch) return "offline";
  if (["offline", "joining", "rejoining"].includes(member.state)) return member.state;
  if (member.epoch < newest) return "behind";
  return member.lag_seconds > LAGGING_SECONDS ? "lagging" : "current";
}

/** The roster by name, each member with its condition. */
export function depots() {
  const { members, status } = live;
  const newest = Math.max(status.epoch.number, ...members.map((m) => m.epoch));
  // Ages go by the node's clock, which is when it last heard of itself. The browser's may be wrong.
  const now = Date.parse(members.find((m) => m.name === status.node)?.last_heard) || Date.now();
  return members
    .map((m) => ({ ...m, condition: conditionOf(m, newest), silence: m.last_heard ? (now - Date.parse(m.last_heard)) / 1000 : Infinity }))
    .sort((a, b) => collator.compare(a.name, b.name));
}

const filter = { name: "", condition: "" };

function narrow(to) {
  Object.assign(filter, to);
  redraw();
}

const pick = (d) => narrow({ name: filter.name === d.name ? "" : d.name, condition: "" });
const matches = (d) => d.name.toLowerCase().includes(filter.name.toLowerCase()) && [d.condition, ""].includes(filter.condition);
// Lag is measured against neighbours on the same epoch. With none it reads 0, which would mislead.
const lag = (d) => (d.in_touch && (d.state === "current" || d.lag_seconds > 0) ? duration(d.lag_seconds) : "–");
const heard = (d) => (d.last_heard ? ago(d.silence) : "never");
const alarms = (d) => (d.removed ? "–" : d.alarm_codes ? d.alarm_codes.join(", ") || "none" : "unknown");
const alarmed = (d) => Boolean(d.alarm_codes?.length);

function tile(d, named) {
  const title = `${d.name}: ${d.condition}, epoch ${d.epoch || "unknown"}, lag ${lag(d)}, heard ${heard(d)}, alarms ${alarms(d)}`;
  return h(`div.tile.${d.condition}${matches(d) ? "" : ".dim"}`,
    { title, onclick: () => pick(d) },
    named ? [h("strong", d.name), h("span.state", d.condition)] : conditions[d.condition].mark);
}

function legend(all) {
  return h("div.legend", order.map((condition) => {
    const n = all.filter((d) => d.condition === condition).length;
    const on = filter.condition === condition;
    return (n > 0 || on) && h("button.chip",
      { title: conditions[condition].meaning, "aria-pressed": String(on), onclick: () => narrow({ condition: on ? "" : condition }) },
      h(`span.tile.${condition}`, { "aria-hidden": "true" }, conditions[condition].mark), `${count(n)} ${condition}`);
  }));
}

function row(d, someDialOnly) {
  const notes = [d.name === live.status.node && "this node", d.neighbour && "neighbour", someDialOnly && d.reachable && "hub", !d.voter && !d.removed && "no vote"];
  return h("tr",
    h("td", h("button.name", { onclick: () => pick(d) }, d.name), h("span.aside", notes.filter(Boolean).join(", "))),
    h("td", h(`span.state.${d.condition}`, { title: conditions[d.condition].meaning }, d.condition)),
    h("td.number", d.epoch || "–"),
    h("td.number", lag(d)),
    h("td.number", heard(d)),
    h(alarmed(d) ? "td.bad" : "td.muted", alarms(d)),
    h("td.address", d.release || "–"),
    h(d.disk_used_percent >= FULL_PERCENT ? "td.number.bad" : "td.number", d.disk_bytes ? `${d.disk_used_percent}% of ${bytes(d.disk_bytes)}` : "–"),
    h("td.muted.address", d.addr),
  );
}

// Silence orders only those that are offline. Among the rest it would shuffle the rows at every poll.
const worstFirst = (a, b) => order.indexOf(a.condition) - order.indexOf(b.condition) || (a.condition === "offline" && b.silence - a.silence) || alarmed(b) - alarmed(a);

export function depotsCard(all) {
  const present = all.filter((d) => !d.removed);
  const named = present.length <= MAX_NAMED_TILES;
  const someDialOnly = present.some((d) => d.in_touch && !d.reachable); // otherwise every depot is a hub
  const rows = all.filter(matches).sort(worstFirst);
  const picked = all.find((d) => d.name === filter.name);
  return h("section.card.depots",
    h("div.heading",
      h("h2", "Depots"),
      legend(all),
      h("input", { type: "search", placeholder: "Find a depot", "aria-label": "Find a depot", value: filter.name, oninput: (e) => narrow({ name: e.target.value }) }),
    ),
    h(named ? "div.map.named" : "div.map", { "aria-hidden": "true" }, present.map((d) => tile(d, named))),
    h("div.scroll", { tabindex: 0 }, h("table",
      h("thead", h("tr", h("th", "Depot"), h("th", "State"), h("th.number", "Epoch"), h("th.number", "Lag"), h("th.number", "Last heard"), h("th", "Alarms"), h("th.address", "Version"), h("th.number", "Disk"), h("th.address", "Address"))),
      h("tbody", rows.slice(0, MAX_ROWS).map((d) => row(d, someDialOnly))),
    )),
    picked && memberPanel(picked),
    rows.length > MAX_ROWS && h("p.foot", `The worst ${MAX_ROWS} of ${count(rows.length)}. Pick a square, a state or a name to see others.`),
  );
}
