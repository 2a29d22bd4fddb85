// Three thousand sites. The node is real, but its fleet is made up.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { photograph, press, shows, startBrowser, startSwarm } from "./harness.js";

const NOW = Date.UTC(2020, 0, 20); // not the browser's time
const heard = (seconds) => new Date(NOW - 1000 * seconds).toISOString();

function site(i) {
  const bill = (month) => ({ month_bytes: month, forecast_bytes: Math.round(1.55 * month), reported: heard(900) });
  if (i < 130) {
    const depot = { name: `depot-${i + 1}`, kind: "depot", state: "current", stage: "level", last_heard: heard(i % 7), unsent: 0, ...bill(9e10 + i * 1e8) };
    return i === 44 ? { ...depot, state: "rejoining", stage: "fetching", unsent: 48_211, seconds_left: 41 } : depot;
  }
  const leaf = { name: `ship-${i - 129}`, kind: "leaf", upstream: `depot-${(i % 30) + 1}`, last_heard: heard(90), budget_bytes: 1e9, ...bill(4e7 + (i % 97) * 5e6) };
  if (i === 2999) return { name: leaf.name, kind: "leaf", state: "unknown" };
  if (i === 1500) return { ...leaf, state: "away", last_heard: heard(19 * 86400), holds_up: ["rule:manifests"] };
  if (i % 130 === 7) return { ...leaf, state: "away", last_heard: heard(i * 40) };
  if (i === 777) return { ...leaf, state: "rejoining", unsent: 312, seconds_left: 540, alarm_codes: ["lagging"] };
  return { ...leaf, state: i % 5 === 0 ? "paced" : "current", unsent: 0 };
}

const sites = Array.from({ length: 3000 }, (_, i) => site(i));
let swarm, browser, page;

async function open(json, options) {
  const tab = await browser.open(`${swarm.urls[0]}/healthz`, options);
  await tab.route("**/v1/fleet", (route) => route.fulfill({ json: { time: heard(0), cut_off: false, ...json } }));
  await tab.goto(`${swarm.urls[0]}/#fleet`);
  await tab.locator(".sites").waitFor();
  return tab;
}

before(async () => {
  swarm = await startSwarm(1);
  browser = await startBrowser();
  page = await open({ sites });
});
afterEach(() => browser.checkFaults());
after(() => Promise.all([browser.close(), swarm.close()]));

test("the first screen says who is away, who is behind, who holds things up, and the bill", async () => {
  assert.deepEqual(await page.locator(".verdict").allTextContents(), [
    "Away24 of 3,000Longest: ship-1371, 19 days. 1 unknown",
    "Catching up2Longest: ship-648, about 9 min left",
    "Holding things up1ship-1371",
    "This month13 TB of 21 TB forecastLeaves out 1 site with no report",
  ]);
  await shows(page, ".sites tbody tr:first-child", /ship-1371leafawaywas depot-119 days ago–.*holds up rule manifests/);
  assert.ok((await page.locator("*").count()) < 1200, "the page must not grow with the fleet");
  await photograph(page, "fleet-3000");
});

test("any site can be found, and what is not known is a dash", async () => {
  await press(page, "2 rejoining");
  await shows(page, ".sites tbody tr:last-child", /depot-45depotrejoiningfetching.*48,21141 s/);
  await press(page, "2 rejoining");
  await page.getByLabel("Find a site").fill("ship-2870");
  await shows(page, ".sites tbody tr:only-child", /^ship-2870leafunknown––––$/);
  await page.getByLabel("Find a site").fill("lagging");
  await shows(page, ".sites tbody tr:only-child", "ship-648");
  await page.getByLabel("Find a site").fill("");
  await page.getByLabel("Kind").selectOption("depot");
  await press(page, "Forecast");
  await shows(page, ".sites tbody tr:first-child", "depot-130");
  await press(page, "Next");
  await shows(page, ".sites .actions", "51 to 100 of 130");
});

test("a node that is cut off does not say that nobody is away, and it fits a phone", async () => {
  const unknown = sites.map(({ name, kind, last_heard }) => ({ name, kind, last_heard, state: "unknown" }));
  const phone = await open({ sites: unknown, cut_off: true }, { viewport: { width: 390, height: 844 } });
  await shows(phone, ".verdict", "Away–This node is cut off, and cannot tell");
  assert.ok((await phone.evaluate(() => document.documentElement.scrollWidth)) <= 390);
  await photograph(phone, "fleet-phone");
});
