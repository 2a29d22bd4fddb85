// What this depot's link has carried, for those who pay by the byte.

import { h, redraw } from "./dom.js";
import { bytes } from "./format.js";
import { live } from "./live.js";

const periods = { today: "Today", yesterday: "Yesterday", last_30_days: "Last 30 days" };

const purposes = {
  sync: ["Live sync", "Changes, as they are traded with neighbours"],
  catch_up: ["Catching up", "What a depot fetches when it joins, returns or repairs its disk"],
  votes: ["Votes", "Agreeing on epochs"],
  membership: ["Membership", "Finding neighbours, heartbeats, and word of other depots"],
  overhead: ["Overhead", "Packet headers, acknowledgements, and packets sent again"],
};

let period = "today";

export function trafficCard() {
  const { traffic, reachable } = live.status;
  const { sent, received } = traffic[period];
  const row = (label, purpose, title) => h("tr", { title }, h("td", label), h("td.number", bytes(sent[purpose])), h("td.number", bytes(received[purpose])));
  const choose = (key) => () => {
    period = key;
    redraw();
  };
  return h("section.card.traffic",
    h("div.heading",
      h("h2", "Traffic"),
      h("div.periods", Object.entries(periods).map(([key, label]) => h("button.chip", { "aria-pressed": String(key === period), onclick: choose(key) }, label))),
    ),
    h("table",
      h("thead", h("tr", h("th", "Purpose"), h("th.number", "Sent"), h("th.number", "Received"))),
      h("tbody", Object.entries(purposes).map(([purpose, [label, meaning]]) => row(label, purpose, meaning)), row(h("strong", "Total"), "total", "")),
    ),
    h("p.foot", reachable ? "This node is a hub: peers can dial it." : "This node only dials out.", " Days begin at midnight UTC."),
  );
}
