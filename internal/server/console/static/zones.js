// The zones, and which of them take writes.

import { h } from "./dom.js";
import { count } from "./format.js";
import { live } from "./live.js";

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
  const row = ({ name, home, state }) => h("tr",
    h("td", h("a", { href: `#documents?${new URLSearchParams({ prefix: `@home/${name}/` })}` }, name)),
    h("td", home),
    h("td", { title: states[state][1] }, h(`span.state.${states[state][0]}`, state)),
  );
  const open = live.zones.filter((zone) => zone.state === "open").length;
  return h("section.card.zones",
    h("div.heading", h("h2", "Zones")),
    h("table",
      h("thead", h("tr", h("th", "Zone"), h("th", "Home"), h("th", "State"))),
      h("tbody", live.zones.toSorted((a, b) => rank(a) - rank(b)).slice(0, MAX_ROWS).map(row)),
    ),
    h("p.foot", `${count(open)} of ${count(live.zones.length)} open.`, live.zones.length > MAX_ROWS && " `tideline home list` shows them all."),
  );
}
