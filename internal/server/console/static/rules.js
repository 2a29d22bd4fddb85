// The rules, and the sites that each waits for.

import { h } from "./dom.js";
import { count } from "./format.js";
import { figure, live } from "./live.js";

const MAX_NAMES = 3;

function progress({ settled, waiting_for: sites }) {
  if (settled) return ["good", "settled"];
  if (!sites) return ["muted", "enforced here"];
  const more = sites.length - MAX_NAMES;
  return ["warn", `waiting for ${sites.slice(0, MAX_NAMES).join(", ")}${more > 0 ? `, and ${count(more)} more` : ""}`];
}

export function rulesCard() {
  const row = (rule) => {
    const [tone, words] = progress(rule);
    const violations = figure("tideline_rule_violations", `rule="${rule.name}"`);
    return h("tr",
      h("td", { title: JSON.stringify(rule.require ?? {}) }, rule.name, rule.create_only && h("span.muted", " (create only)")),
      h("td", h("a", { href: `#documents?${new URLSearchParams({ prefix: rule.prefix })}` }, rule.prefix || "every key")),
      h("td", h(`span.state.${tone}`, words)),
      h("td.number", violations === undefined ? "–" : count(violations)),
    );
  };
  return h("section.card.rules",
    h("div.heading", h("h2", "Rules")),
    h("table",
      h("thead", h("tr", h("th", "Rule"), h("th", "Keys"), h("th", "State"), h("th.number", "Violations"))),
      h("tbody", live.rules.map(row)),
    ),
    h("p.foot", "Violations are as last counted. `tideline rule violations NAME` lists them."),
  );
}
