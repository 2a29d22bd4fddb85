// Leaves: the list that any node has, and what one says of itself.

import { h } from "./dom.js";
import { bytes, count, duration } from "./format.js";
import { live } from "./live.js";

const MAX_ROWS = 12;

// An upstream gives a sign of life every 8 s, and that takes time to come.
const PULSE_SECONDS = 8;
const CROSSING_SECONDS = 2;

/** Reports that a leaf with a short pace has missed that, though it has yet to give up its link. */
export const isOverdue = ({ state, leaf }) =>
  ["current", "paced"].includes(state) && leaf?.pace_seconds <= PULSE_SECONDS && leaf.age_seconds > PULSE_SECONDS + CROSSING_SECONDS;

function condition(leaf) {
  if (leaf.alarm_codes) return [0, "bad", leaf.alarm_codes.join(", ")];
  if (leaf.linked) return [1, "good", "linked here"];
  return leaf.removed ? [3, "muted", "removed"] : [2, "muted", "not linked here"];
}

/** Sums up a partial leaf's prefixes. A leaf with every key has no list. */
function keys(prefixes) {
  if (!prefixes) return "all";
  return prefixes.slice(0, 3).join(", ") + (prefixes.length > 3 ? `, and ${count(prefixes.length - 3)} more` : "");
}

export function leavesCard() {
  const row = (leaf) => {
    const [, tone, words] = condition(leaf);
    return h("tr",
      h("td", leaf.name),
      h("td", { title: leaf.read?.join("\n") ?? "" }, leaf.linked ? keys(leaf.read) : "–"),
      h("td", h(`span.state.${tone}`, words)),
      h("td.number", leaf.linked ? duration(leaf.pace_seconds) : "–"),
      h("td.number", leaf.age_seconds === undefined ? "–" : duration(leaf.age_seconds)),
      h("td.number", leaf.linked ? bytes(leaf.sent_bytes ?? 0) : "–"),
    );
  };
  const worstFirst = (a, b) => condition(a)[0] - condition(b)[0] || (b.age_seconds ?? 0) - (a.age_seconds ?? 0);
  const linked = live.leaves.filter((leaf) => leaf.linked).length;
  return h("section.card.leaves",
    h("div.heading", h("h2", "Leaves")),
    h("table",
      h("thead", h("tr", h("th", "Leaf"), h("th", "Keys"), h("th", "State"), h("th.number", "Pace"), h("th.number", "Age of view"), h("th.number", "Sent"))),
      h("tbody", live.leaves.toSorted(worstFirst).slice(0, MAX_ROWS).map(row)),
    ),
    h("p.foot", `${count(linked)} of ${count(live.leaves.length)} linked to this node. `, h("a", { href: "#fleet?kind=leaf" }, "The fleet"), " shows where the others are."),
  );
}

export function ownLeafCard(leaf) {
  const fact = (name, value) => h("div", h("dt", name), h("dd", value));
  return h("section.card.leaf",
    h("div.heading", h("h2", "This node is a leaf"), leaf.pace_seconds > leaf.least_pace_seconds && h("span.muted", "Its budget has slowed its pace")),
    leaf.budget_bytes > 0 && h("progress", { max: leaf.budget_bytes, value: leaf.month_bytes }),
    h("dl",
      fact("Upstream", leaf.upstream ?? "none"),
      leaf.read && fact("Reads", keys(leaf.read)),
      leaf.read && fact("Writes", leaf.write ? keys(leaf.write) : "nothing"),
      fact("Pace", duration(leaf.pace_seconds)),
      leaf.urgent && fact("Urgent prefixes", leaf.urgent.state),
      fact("This month", bytes(leaf.month_bytes)),
      fact("Forecast", bytes(leaf.forecast_bytes)),
      fact("Budget", leaf.budget_bytes > 0 ? bytes(leaf.budget_bytes) : "none"),
    ),
  );
}
