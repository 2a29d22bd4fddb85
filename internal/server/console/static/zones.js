// The zones, and which of them take writes.

import { h } from "./dom.js";
import { ago, count } from "./format.js";
import { live, zoneList } from "./live.js";

const MAX_ROWS = 12;

const states = {
  closed: ["bad", "Its home has been removed, or has another disk now. It needs `tideline home open`"],
  moving: ["info", "Its new home has yet to take it up"],
  unreachable: ["warn", "Its home is out of touch, and goes on granting to its own clients"],
  open: ["good", "It takes writes"],
};

export function zonesCard() {
  // Trouble comes first, and then this depot's own.
  const rank = (zone) => 2 * Object.keys(states).indexOf(zone.state) + (zone.home === live.status.node ? 0 : 1);
  // What was open some time ago may not be now.
  const age = zoneList.overdue;
  const stateOf = (state) => (age > 0 ? h("span.state.muted", `was ${state}`) : h(`span.state.${states[state][0]}`, state));
  const row = ({ name, home, state }) => h("tr",
    h("td", h("a", { href: `#documents?${new URLSearchParams({ prefix: `@home/${name}/` })}` }, name)),
    h("td", home),
    h("td", { title: states[state][1] }, stateOf(state)),
  );
  const open = live.zones.filter((zone) => zone.state === "open").length;
  return h("section.card.zones",
    h("div.heading", h("h2", "Zones"), age > 0 && h("button", { onclick: () => zoneList.hurry() }, "Ask again")),
    h("table",
      h("thead", h("tr", h("th", "Zone"), h("th", "Home"), h("th", "State"))),
      h("tbody", live.zones.toSorted((a, b) => rank(a) - rank(b)).slice(0, MAX_ROWS).map(row)),
    ),
    h("p.foot", `${count(open)} of ${count(live.zones.length)} ${age > 0 ? `were open ${ago(age)}` : "open"}.`,
      age > 0 && live.status.leaf && " A leaf asks seldom, to spare its link.",
      live.zones.length > MAX_ROWS && " `tideline home list` shows them all."),
  );
}
