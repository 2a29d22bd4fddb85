// Every depot and leaf, as this node last heard of it: who is away, who holds things up, and the bill.

import { call } from "./api.js";
import { h, redraw } from "./dom.js";
import { ago, bytes, count, duration, moment, plural } from "./format.js";
import { LIST_TIMEOUT_MS, live, repeat } from "./live.js";
import { verdict } from "./swarm.js";

const PAGE = 50;
const LEAST_POLL_MS = 2000;
const POLL_MS_PER_SITE = 3; // word of a large fleet takes longer than that to arrive anyway
const OLD_AFTER_MS = 5000; // beyond the time between polls
const MAX_NAMES = 2;

// Worst first.
const states = {
  away: ["bad", "No word of it reaches a majority of the voters"],
  offline: ["bad", "It is heard, but says that it is cut off from a majority"],
  unknown: ["muted", "This node cannot tell"],
  joining: ["info", "It is filling an empty disk"],
  rejoining: ["info", "It is catching up, and serving its old view"],
  linked: ["muted", "It has an upstream, and its release says no more"],
  paced: ["info", "It keeps to a long pace, or to its budget"],
  current: ["good", "It is in touch, and has missed nothing"],
};
const rank = new Map(Object.keys(states).map((state, i) => [state, i]));
const collator = new Intl.Collator("en", { numeric: true });

const isHeard = (site) => !["away", "unknown"].includes(site.state);
const isReturning = (site) => ["joining", "rejoining"].includes(site.state);
const troubles = (site) => (site.holds_up?.length ?? 0) + (site.alarm_codes?.length ?? 0);
const most = (figure) => (a, b) => (b[figure] ?? -1) - (a[figure] ?? -1);
const longestSilent = (a, b) => b.silence - a.silence || 0;

const orders = {
  Site: () => 0,
  // Silence orders only those that are out of touch. Among the rest it would shuffle the rows at every poll.
  State: (a, b) => rank.get(a.state) - rank.get(b.state) || (isHeard(a) ? most("seconds_left")(a, b) || troubles(b) - troubles(a) : longestSilent(a, b)),
  Upstream: (a, b) => collator.compare(a.upstream ?? "", b.upstream ?? ""),
  "Last heard": longestSilent,
  Unsent: most("unsent"),
  "Time left": most("seconds_left"),
  "This month": most("month_bytes"),
  Forecast: most("forecast_bytes"),
  "Needs attention": (a, b) => troubles(b) - troubles(a),
};
const NUMBERS = ["Last heard", "Unsent", "Time left", "This month", "Forecast"];

let fleet = null; // {sites, cut_off, at}, with the sites in order of name
let failure = null;
let isShown = false;
const choice = { text: "", state: "", kind: "", order: "State", offset: 0 };
let chosen = []; // worked out only when the fleet or the choice changes, and not at every drawing

function choose(to) {
  Object.assign(choice, to);
  const text = choice.text.trim().toLowerCase();
  const matches = (site) => site.words.includes(text) && [site.state, ""].includes(choice.state) && [site.kind, ""].includes(choice.kind);
  chosen = (fleet?.sites ?? []).filter(matches).sort(orders[choice.order]);
  if (choice.offset >= chosen.length) choice.offset = 0;
  redraw();
}

const narrow = (to) => choose({ offset: 0, ...to });
const pollMs = () => Math.max(LEAST_POLL_MS, POLL_MS_PER_SITE * (fleet?.sites.length ?? 0));

async function refresh() {
  try {
    const { time, cut_off, sites } = JSON.parse(await call("GET", "v1/fleet", { timeoutMs: LIST_TIMEOUT_MS }));
    for (const site of sites) {
      // Ages go by the node's clock. The browser's may be wrong.
      site.silence = site.last_heard ? (Date.parse(time) - Date.parse(site.last_heard)) / 1000 : Infinity;
      site.words = [site.name, site.upstream, site.stage, site.holds_up, site.alarm_codes].join(" ").toLowerCase();
    }
    fleet = { cut_off, sites: sites.sort((a, b) => collator.compare(a.name, b.name)), at: Date.now() };
    failure = null;
  } catch (error) {
    failure = error.message;
  }
  choose({});
}

let askedAt = 0;
repeat(async () => {
  if (!isShown || live.status?.leaf || Date.now() - askedAt < pollMs()) return;
  askedAt = Date.now();
  await refresh();
});

function someOf(sites) {
  const more = sites.length - MAX_NAMES;
  return sites.slice(0, MAX_NAMES).map((site) => site.name).join(", ") + (more > 0 ? `, and ${count(more)} more` : "");
}

function absenceVerdict(sites) {
  const away = sites.filter((site) => site.state === "away").sort(longestSilent);
  const unknown = sites.filter((site) => site.state === "unknown").length;
  if (fleet.cut_off) return verdict("div", {}, "Away", "muted", "–", "This node is cut off, and cannot tell");
  const longest = away.find((site) => site.last_heard);
  const notes = [longest && `Longest: ${longest.name}, ${duration(longest.silence)}`, unknown > 0 && `${count(unknown)} unknown`].filter(Boolean);
  return verdict("div", {}, "Away", away.length > 0 ? "warn" : unknown > 0 ? "muted" : "good",
    [count(away.length), h("small", ` of ${count(sites.length)}`)], notes.join(". ") || someOf(away) || "Every site is heard");
}

function returnVerdict(sites) {
  const returning = sites.filter(isReturning).sort(most("seconds_left"));
  const [last] = returning;
  if (fleet.cut_off && !last) return verdict("div", {}, "Catching up", "muted", "–", "None that this node hears");
  return verdict("div", {}, "Catching up", last ? "info" : "good", count(returning.length),
    last?.seconds_left ? `Longest: ${last.name}, about ${duration(last.seconds_left)} left` : someOf(returning) || "None of those in touch");
}

function holdUpVerdict(sites) {
  const holding = sites.filter((site) => site.holds_up);
  return verdict("div", {}, "Holding things up", holding.length > 0 ? "warn" : fleet.cut_off ? "muted" : "good", count(holding.length),
    someOf(holding) || "No epoch, format or rule is known to wait");
}

function billVerdict(sites) {
  const billed = sites.filter((site) => site.month_bytes);
  const total = (figure) => bytes(billed.reduce((sum, site) => sum + (site[figure] ?? 0), 0));
  if (billed.length === 0) return verdict("div", {}, "This month", "muted", "–", "No site has reported");
  return verdict("div", {}, "This month", "info", [total("month_bytes"), h("small", ` of ${total("forecast_bytes")} forecast`)],
    billed.length < sites.length ? `Leaves out ${plural(sites.length - billed.length, "site")} with no report` : "All sites together, both ways");
}

const holdUp = (what) => `holds up ${what.startsWith("rule:") ? `rule ${what.slice("rule:".length)}` : `the next ${what}`}`;

function row(site) {
  const [tone, meaning] = states[site.state];
  const known = (value, format, title) => (value === undefined ? h("td.number.muted", { title: "Not known" }, "–") : h("td.number", { title }, format(value)));
  const reported = site.reported && `As of ${moment(site.reported)}`;
  const hasStage = site.stage && ![site.state, "level"].includes(site.stage);
  return h("tr",
    h("td", h("a.name", { href: `#outcome?${new URLSearchParams({ node: site.name })}`, title: "What became of its writes" }, site.name),
      h("span.aside", site.name === live.status?.node ? "this node" : site.kind)),
    h("td", h(`span.state.${tone}`, { title: meaning }, site.state), hasStage && h("span.aside", site.stage)),
    h(isHeard(site) ? "td" : "td.muted", site.upstream && (isHeard(site) ? site.upstream : `was ${site.upstream}`)),
    known(site.last_heard && site.silence, ago, site.last_heard && moment(site.last_heard)),
    known(site.unsent, count),
    isReturning(site) ? known(site.seconds_left, duration) : h("td"),
    known(site.month_bytes, bytes, reported),
    known(site.forecast_bytes, (n) => [bytes(n), site.budget_bytes && h("span.aside", `of ${bytes(site.budget_bytes)}`)], reported),
    h("td.bad", [...(site.holds_up ?? []).map(holdUp), ...(site.alarm_codes ?? [])].join(", ")),
  );
}

function legend(sites) {
  return h("div.legend", Object.entries(states).map(([state, [tone, meaning]]) => {
    const n = sites.filter((site) => site.state === state).length;
    const on = choice.state === state;
    return (n > 0 || on) && h("button.chip", { title: meaning, "aria-pressed": String(on), onclick: () => narrow({ state: on ? "" : state }) },
      h(`span.state.${tone}`, `${count(n)} ${state}`));
  }));
}

const heading = (order) => h(NUMBERS.includes(order) ? "th.number" : "th",
  h("button.order", { "aria-pressed": String(order === choice.order), title: "Sort by this", onclick: () => narrow({ order }) }, order));

function sitesCard(sites) {
  const { offset } = choice;
  const shown = chosen.slice(offset, offset + PAGE);
  return h("section.card.sites",
    h("div.heading",
      h("h2", "Sites"),
      legend(sites),
      h("select", { "aria-label": "Kind", onchange: (e) => narrow({ kind: e.target.value }) },
        Object.entries({ "": "Depots and leaves", depot: "Depots", leaf: "Leaves" }).map(([value, label]) => h("option", { value, selected: value === choice.kind }, label))),
      h("input", { type: "search", placeholder: "Name, upstream or alarm", "aria-label": "Find a site", value: choice.text, oninput: (e) => narrow({ text: e.target.value }) }),
    ),
    h("div.wide", { tabindex: 0 }, h("table", h("thead", h("tr", Object.keys(orders).map(heading))), h("tbody", shown.map(row)))),
    shown.length === 0 && h("p.empty", "No site matches."),
    h("div.actions",
      h("span.muted", "A dash stands for what is not known. A site that is away keeps its last bill."),
      chosen.length > PAGE && [
        `${count(offset + 1)} to ${count(offset + shown.length)} of ${count(chosen.length)}`,
        h("button", { disabled: offset === 0, onclick: () => choose({ offset: offset - PAGE }) }, "Previous"),
        h("button", { disabled: offset + PAGE >= chosen.length, onclick: () => choose({ offset: offset + PAGE }) }, "Next"),
      ]),
  );
}

export const fleetPage = {
  enter(parameters) {
    [isShown, askedAt] = [true, 0];
    narrow({ text: parameters.get("find") ?? "", kind: parameters.get("kind") ?? "", state: "" });
  },
  leave() {
    isShown = false;
  },
  view() {
    if (live.status?.leaf) return h("section.card", h("p.empty", "A leaf is told nothing of the fleet, to spare its link. Open the console of any full node."));
    if (!fleet) return h("section.card", h("p.empty", failure ? `The fleet could not be read: ${failure}.` : "Reading…"));
    const { sites, at } = fleet;
    const isOld = Date.now() - at > pollMs() + OLD_AFTER_MS;
    return h("div.column",
      isOld && h("p.notice.warn", `This list is from ${ago((Date.now() - at) / 1000)}. `, failure ? `A newer one could not be read: ${failure}.` : "A newer one is being read."),
      h("div.verdicts", absenceVerdict(sites), returnVerdict(sites), holdUpVerdict(sites), billVerdict(sites)),
      sitesCard(sites),
    );
  },
};
